//! Cuts the namespace into pieces that can be loaded in any order, side by side, and again.

use std::collections::BTreeSet;
use std::ops::Range;

use gridlog_metadata::api::Op;
use gridlog_metadata::{ImportBatch, NewEntry};

use super::{Files, Folder, Model, Names, quota_limits, text};
use crate::random::hash;

const PIECE_FILES: u64 = 250_000;
/// How many paths outline a volume. One with fewer files than a piece has no outline.
const OUTLINE_PATHS: u64 = 16_384;

/// A set of files that is loaded before a run.
pub trait Import: Send + Sync {
    /// Identifies the set. Different sets have different paths, and can share a cluster.
    fn fingerprint(&self) -> u64;

    fn pieces(&self) -> Vec<Piece>;

    fn steps(&self, piece: &Piece) -> Vec<Step>;

    /// The steps to take once every piece is loaded.
    fn last_steps(&self) -> Vec<Step> {
        Vec::new()
    }

    /// The volumes that may be too large for a partition.
    fn outlines(&self) -> Vec<Outline> {
        Vec::new()
    }
}

/// A volume's size, and a uniform sample of its files' paths.
pub struct Outline {
    pub volume: String,
    pub files: u64,
    pub sample: Vec<String>,
}

/// Some of the files of one tree, with all the directories above them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    /// The number of a volume, or of a large directory.
    pub(super) tree: u32,
    pub(super) files: Range<u64>,
}

/// One command of a piece. Each must be answered before the next is sent.
#[derive(Clone, Debug)]
pub enum Step {
    Volume(String),
    Import {
        batch: ImportBatch,
        files: u64,
    },
    Quota(String),
    /// Renames a finished tree into place.
    Publish {
        from: String,
        to: String,
    },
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
            Step::Publish { from, to } => {
                Op::Rename { from, to, replace: false, token: None, to_token: None }
            }
        }
    }
}

impl Piece {
    /// The pieces of a tree with this many files.
    pub(super) fn cut(tree: u32, files: u64) -> impl Iterator<Item = Piece> {
        let starts = (0..files).step_by(PIECE_FILES as usize);
        starts.map(move |start| Piece { tree, files: start..files.min(start + PIECE_FILES) })
    }

    pub fn files(&self) -> u64 {
        self.files.end - self.files.start
    }

    /// Unique within the namespace.
    pub fn name(&self) -> String {
        format!("{}.{}", self.tree, self.files.start)
    }
}

impl Import for Model {
    fn fingerprint(&self) -> u64 {
        self.fingerprint
    }

    /// Shuffled, so that the pieces that are loaded together are mostly of different volumes.
    fn pieces(&self) -> Vec<Piece> {
        let cut = |volume| Piece::cut(volume, self.volume(volume).files);
        let mut pieces: Vec<Piece> = (0..self.shape.volumes).flat_map(cut).collect();
        pieces.sort_by_key(|piece| hash(piece.files.start, piece.tree.into()));
        pieces
    }

    fn steps(&self, piece: &Piece) -> Vec<Step> {
        let volume = self.volume(piece.tree);
        let mut steps = Steps::new(text(&volume.path));
        let mut path = Vec::new();
        for number in self.folder_of(piece.tree, piece.files.start)..volume.folders {
            let before = self.files_before(volume, number);
            if before >= piece.files.end {
                break;
            }
            let folder = Folder { volume: piece.tree, number: number as u32 };
            self.folder_path(folder, &mut path);
            let directory = text(&path);
            steps.add_directories(directory, self.shape.nested_quotas as usize);

            let files = self.files_in(folder);
            let first = piece.files.start.saturating_sub(before);
            let end = files.count.min(piece.files.end - before);
            steps.add_files(directory, files, first..end, &self.names);
        }
        steps.finish()
    }

    fn outlines(&self) -> Vec<Outline> {
        let large = (0..self.shape.volumes).filter(|&it| self.volume(it).files > PIECE_FILES);
        large.map(|number| self.outline(number)).collect()
    }
}

impl Model {
    fn outline(&self, number: u32) -> Outline {
        let (volume, mut path) = (self.volume(number), Vec::new());
        let path_of = |index| {
            let file = index * volume.files / OUTLINE_PATHS;
            let folder = Folder { volume: number, number: self.folder_of(number, file) as u32 };
            let within = file - self.files_before(volume, folder.number.into());
            self.file_path(folder, self.files_in(folder), within, &mut path);
            text(&path).to_owned()
        };
        let sample = (0..OUTLINE_PATHS).map(path_of).collect();
        Outline { volume: text(&volume.path).into(), files: volume.files, sample }
    }

    /// The folder that holds a volume's file with this number.
    fn folder_of(&self, volume: u32, file: u64) -> u64 {
        let volume = self.volume(volume);
        let (mut low, mut high) = (0, volume.folders);
        while high - low > 1 {
            let middle = low.midpoint(high);
            if self.files_before(volume, middle) <= file {
                low = middle;
            } else {
                high = middle;
            }
        }
        low
    }
}

/// Collects the steps of one piece.
pub(super) struct Steps {
    done: Vec<Step>,
    batch: ImportBatch,
    /// How many of the batch's entries are files.
    files: u64,
    directories: BTreeSet<String>,
    quotas: Vec<Step>,
}

impl Step {
    /// The steps that make some directories of a volume.
    pub fn making<'a>(volume: &str, directories: impl Iterator<Item = &'a str>) -> Vec<Step> {
        let mut steps = Steps::new(volume);
        directories.for_each(|directory| steps.add_directories(directory, 0));
        steps.finish()
    }
}

impl Steps {
    pub fn new(volume: &str) -> Steps {
        Steps {
            done: vec![Step::Volume(volume.into())],
            batch: ImportBatch::new(volume),
            files: 0,
            directories: BTreeSet::from([volume.into()]),
            quotas: vec![Step::Quota(volume.into())],
        }
    }

    /// Like `mkdir -p`.
    pub fn add_directories(&mut self, path: &str, quota_levels: usize) {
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

    /// Adds those of a directory's `files` that have these numbers.
    pub fn add_files(&mut self, directory: &str, files: Files, numbers: Range<u64>, names: &Names) {
        let mut name = Vec::new();
        for file in numbers {
            name.clear();
            let seed = files.push_name(file, names, &mut name);
            let (size, owner) = (seed.first_size(), Some(seed.owner()));
            let mode = Some(seed.mode_with(size));
            self.add(directory, NewEntry { mode, owner, ..NewEntry::file(text(&name), size) });
            self.files += 1;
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

    pub fn finish(mut self) -> Vec<Step> {
        self.flush();
        self.done.append(&mut self.quotas);
        self.done
    }
}
