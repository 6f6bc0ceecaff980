//! Cuts the namespace into pieces that can be loaded in any order, side by side, and again.

use std::collections::BTreeSet;
use std::ops::Range;

use gridlog_metadata::api::Op;
use gridlog_metadata::{ImportBatch, NewEntry};

use super::{Folder, Model, quota_limits, text};
use crate::random::hash;

const PIECE_FILES: u64 = 250_000;

/// Some of the files of one volume, with all the directories above them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    volume: u32,
    files: Range<u64>,
}

/// One command of a piece. Each must be answered before the next is sent.
#[derive(Clone, Debug)]
pub enum Step {
    Volume(String),
    Import { batch: ImportBatch, files: u64 },
    Quota(String),
}

impl Step {
    pub fn op(&self) -> Op<'_> {
        match self {
            Step::Volume(path) => Op::Mkdir { path, mode: None, owner: None },
            Step::Import { batch, .. } => batch.op(),
            Step::Quota(path) => {
                let (names, bytes) = quota_limits(0);
                Op::QuotaSet { path, names, bytes }
            }
        }
    }
}

impl Piece {
    pub fn files(&self) -> u64 {
        self.files.end - self.files.start
    }

    /// Unique within the namespace.
    pub fn name(&self) -> String {
        format!("{}.{}", self.volume, self.files.start)
    }
}

impl Model {
    /// Shuffled, so that the pieces that are loaded together are mostly of different volumes.
    pub fn pieces(&self) -> Vec<Piece> {
        let cut = |volume| {
            let files = self.volume(volume).files;
            let starts = (0..files).step_by(PIECE_FILES as usize);
            starts.map(move |start| Piece { volume, files: start..files.min(start + PIECE_FILES) })
        };
        let mut pieces: Vec<Piece> = (0..self.shape.volumes).flat_map(cut).collect();
        pieces.sort_by_key(|piece| hash(piece.files.start, piece.volume.into()));
        pieces
    }

    pub fn steps(&self, piece: &Piece) -> Vec<Step> {
        let volume = self.volume(piece.volume);
        let mut steps = Steps::new(text(&volume.path));
        let (mut path, mut name) = (Vec::new(), Vec::new());
        for number in self.folder_of(piece)..volume.folders {
            let before = self.files_before(volume, number);
            if before >= piece.files.end {
                break;
            }
            let folder = Folder { volume: piece.volume, number: number as u32 };
            self.folder_path(folder, &mut path);
            let directory = text(&path);
            steps.add_directories(directory, self.shape.nested_quotas as usize);

            let files = self.files_in(folder);
            let first = piece.files.start.saturating_sub(before);
            for file in first..files.count.min(piece.files.end - before) {
                name.clear();
                let seed = files.push_name(file, &self.names, &mut name);
                let (size, owner) = (seed.first_size(), Some(seed.owner()));
                let mode = Some(seed.mode_with(size));
                steps.add(directory, NewEntry { mode, owner, ..NewEntry::file(text(&name), size) });
                steps.files += 1;
            }
        }
        steps.finish()
    }

    /// The folder that holds the piece's first file.
    fn folder_of(&self, piece: &Piece) -> u64 {
        let volume = self.volume(piece.volume);
        let (mut low, mut high) = (0, volume.folders);
        while high - low > 1 {
            let middle = low.midpoint(high);
            if self.files_before(volume, middle) <= piece.files.start {
                low = middle;
            } else {
                high = middle;
            }
        }
        low
    }
}

struct Steps {
    done: Vec<Step>,
    batch: ImportBatch,
    /// How many of the batch's entries are files.
    files: u64,
    directories: BTreeSet<String>,
    quotas: Vec<Step>,
}

impl Steps {
    fn new(volume: &str) -> Steps {
        Steps {
            done: vec![Step::Volume(volume.into())],
            batch: ImportBatch::new(volume),
            files: 0,
            directories: BTreeSet::from([volume.into()]),
            quotas: vec![Step::Quota(volume.into())],
        }
    }

    /// Like `mkdir -p`.
    fn add_directories(&mut self, path: &str, quota_levels: usize) {
        if self.directories.contains(path) {
            return;
        }
        let (parent, name) = path.rsplit_once('/').expect("the path is below the volume");
        self.add_directories(parent, quota_levels);
        self.add(parent, NewEntry::directory(name));
        self.directories.insert(path.into());
        if parent.matches('/').count() <= quota_levels {
            self.quotas.push(Step::Quota(path.into()));
        }
    }

    fn add(&mut self, directory: &str, entry: NewEntry<'_>) {
        while !self.batch.push(directory, entry) {
            self.flush();
        }
    }

    fn flush(&mut self) {
        let files = std::mem::take(&mut self.files);
        self.done.push(Step::Import { batch: self.batch.clone(), files });
        self.batch.clear();
    }

    fn finish(mut self) -> Vec<Step> {
        self.flush();
        self.done.append(&mut self.quotas);
        self.done
    }
}
