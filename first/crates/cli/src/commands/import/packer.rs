//! Packs entries into batches that can be in flight together.
//!
//! Batches may be applied in any order, so each one makes every directory that it needs. One that
//! exists already is skipped.

use gridlog_metadata::api::Kind;
use gridlog_metadata::{ImportBatch, NewEntry};

pub struct Packer {
    volume: String,
    batch: Batch,
    /// The directories from the volume down to the latest entry.
    trail: Vec<Directory>,
    /// How many of those the batch has.
    packed: usize,
    has_attributes: bool,
}

pub struct Batch {
    pub entries: ImportBatch,
    /// It makes a directory with default attributes, which an earlier batch may have the real
    /// ones for. That happens only when a listing leaves a directory and comes back to it.
    pub must_follow: bool,
}

struct Directory {
    path: String,
    /// Without its name. `None` if the listing has not just given it.
    listed: Option<NewEntry<'static>>,
}

impl Packer {
    pub fn new(volume: &str) -> Packer {
        let (batch, trail) = (Batch::new(volume), Vec::new());
        Packer { volume: volume.into(), batch, trail, packed: 0, has_attributes: false }
    }

    pub fn volume(&self) -> &str {
        &self.volume
    }

    /// Adds the entry at `path`, which is valid and below the volume. Returns the batches that
    /// this has filled.
    pub fn push(&mut self, path: &str, entry: NewEntry<'_>) -> Vec<Batch> {
        let (parent, name) = split(path);
        let file = (entry.kind == Kind::File).then_some(NewEntry { name, ..entry });
        self.walk_to(parent);
        if file.is_none() {
            self.has_attributes |= entry.mode.is_some();
            self.trail.push(Directory {
                path: path.into(),
                listed: Some(NewEntry { name: "", ..entry }),
            });
        }
        let mut full = Vec::new();
        while !self.try_push(parent, file) {
            let packed = self.packed;
            full.push(self.take());
            // The trail alone overflows a batch, so the next one must go on from this one.
            if full.len() > 1 {
                (self.packed, self.batch.must_follow) = (packed, true);
            }
        }
        full
    }

    /// Returns the unfinished batch of the volume before.
    pub fn switch_to(&mut self, volume: &str) -> Batch {
        volume.clone_into(&mut self.volume);
        self.trail.clear();
        self.take()
    }

    pub fn take(&mut self) -> Batch {
        self.packed = 0;
        std::mem::replace(&mut self.batch, Batch::new(&self.volume))
    }

    fn walk_to(&mut self, directory: &str) {
        let is_on_the_way = |step: &Directory| {
            directory
                .strip_prefix(&step.path)
                .is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
        };
        while self.trail.pop_if(|step| !is_on_the_way(step)).is_some() {}
        self.packed = self.packed.min(self.trail.len());
        let mut end = self.trail.last().map_or(&self.volume, |step| &step.path).len();
        for name in directory[end..].split('/').skip(1) {
            end += 1 + name.len();
            self.trail.push(Directory { path: directory[..end].into(), listed: None });
        }
    }

    fn try_push(&mut self, parent: &str, file: Option<NewEntry<'_>>) -> bool {
        while let Some(Directory { path, listed }) = self.trail.get(self.packed) {
            let (above, name) = split(path);
            let entry =
                listed.map_or(NewEntry::directory(name), |listed| NewEntry { name, ..listed });
            if !self.batch.entries.push(above, entry) {
                return false;
            }
            self.batch.must_follow |= listed.is_none() && self.has_attributes;
            self.packed += 1;
        }
        file.is_none_or(|file| self.batch.entries.push(parent, file))
    }
}

impl Batch {
    fn new(volume: &str) -> Batch {
        Batch { entries: ImportBatch::new(volume), must_follow: false }
    }
}

fn split(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or_default()
}
