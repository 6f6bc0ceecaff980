//! Packs entries into batches that can be in flight together.
//!
//! Batches may be applied in any order, so each one makes every directory that it needs. One that
//! exists already is skipped.

use gridlog_metadata::api::Kind;
use gridlog_metadata::{ImportItem, NewEntry};
use gridlog_protocol::codec;

use super::batch::{Batch, Origin, is_within};
use super::listing::Extent;

pub struct Packer {
    volume: String,
    batch: Batch,
    /// The directories from the volume down to the latest entry.
    trail: Vec<Directory>,
    /// How many of those the batch has.
    packed: usize,
    has_attributes: bool,
}

struct Directory {
    path: String,
    /// Its encoded [`ImportItem`], or `None` if the listing has not just given it.
    listed: Option<Vec<u8>>,
    /// What it is to the next batch that takes it.
    origin: Origin,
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
    pub fn push(&mut self, path: &str, entry: NewEntry<'_>, extent: Extent) -> Vec<Batch> {
        let (parent, name) = split(path);
        let file = (entry.kind != Kind::Directory).then_some(NewEntry { name, ..entry });
        self.walk_to(parent);
        if file.is_none() {
            self.has_attributes |= entry.mode.is_some();
            self.trail.push(Directory {
                path: path.into(),
                listed: Some(codec::encode(&ImportItem::Entry(NewEntry { name, ..entry }))),
                origin: Origin::Listed(extent),
            });
        }
        let mut full = Vec::new();
        while !self.try_push(parent, file, extent) {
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
        while self.trail.pop_if(|step| !is_within(directory, &step.path)).is_some() {}
        self.packed = self.packed.min(self.trail.len());
        let mut end = self.trail.last().map_or(&self.volume, |step| &step.path).len();
        for name in directory[end..].split('/').skip(1) {
            end += 1 + name.len();
            let path = directory[..end].into();
            self.trail.push(Directory { path, listed: None, origin: Origin::Implied });
        }
    }

    fn try_push(&mut self, parent: &str, file: Option<NewEntry<'_>>, extent: Extent) -> bool {
        while let Some(Directory { path, listed, origin }) = self.trail.get_mut(self.packed) {
            let (above, name) = split(path);
            let entry = match listed.as_deref().map(codec::decode) {
                Some(Ok(ImportItem::Entry(listed))) => listed,
                _ => NewEntry::directory(name),
            };
            if !self.batch.push(above, entry, *origin) {
                return false;
            }
            *origin = Origin::Repeated;
            self.batch.must_follow |= listed.is_none() && self.has_attributes;
            self.packed += 1;
        }
        file.is_none_or(|file| self.batch.push(parent, file, Origin::Listed(extent)))
    }
}

fn split(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or_default()
}
