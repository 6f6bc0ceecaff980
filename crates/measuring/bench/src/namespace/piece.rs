//! Cuts the namespace into pieces that can be loaded in any order, side by side, and again.

use std::collections::BTreeSet;
use std::ops::Range;

use gridlog_metadata::api::Op;
use gridlog_metadata::{ImportBatch, NewEntry};
use gridlog_planner::Outline;

use super::{Files, Folder, Model, Names, Volume, quota_limits, text};
use crate::random::hash;

const PIECE_FILES: u64 = 250_000;
/// A volume's outline has one path for so many files, up to a limit.
const FILES_PER_OUTLINE_PATH: u64 = 256;
const MAX_OUTLINE_PATHS: u64 = 16_384;
/// A folder, with its share of the ancestors, takes about as much memory as this many files.
const FOLDER_WEIGHT: u64 = 4;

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

    /// What each volume will hold, so that the large ones can be spread beforehand.
    fn outlines(&self) -> Vec<Outline> {
        Vec::new()
    }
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
        for number in self.folder_at(volume, piece.files.start, 0)..volume.folders {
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
            steps.add_files(directory, files, first..end, &self.names, |owner| self.layout(owner));
        }
        steps.finish()
    }

    fn outlines(&self) -> Vec<Outline> {
        (0..self.shape.volumes).map(|number| self.outline(number)).collect()
    }
}

impl Model {
    /// The sample is even in memory and not in files, since a file in a small folder takes more.
    fn outline(&self, number: u32) -> Outline {
        let (volume, mut path) = (self.volume(number), Vec::new());
        let paths = volume.files.div_ceil(FILES_PER_OUTLINE_PATH).min(MAX_OUTLINE_PATHS);
        let path_of = |index| {
            let weight = index * (volume.files + FOLDER_WEIGHT * volume.folders) / paths;
            let at = self.folder_at(volume, weight, FOLDER_WEIGHT);
            let folder = Folder { volume: number, number: at as u32 };
            let within = weight - self.files_before(volume, at) - FOLDER_WEIGHT * at;
            let files = self.files_in(folder);
            self.file_path(folder, files, within.min(files.count - 1), &mut path);
            text(&path).to_owned()
        };
        let sample = (0..paths).map(path_of).collect();
        Outline { directory: text(&volume.path).into(), entries: volume.files, sample }
    }

    /// The folder in which a running total passes `weight`. It adds one for each file, and
    /// `folder_weight` for each folder.
    fn folder_at(&self, volume: &Volume, weight: u64, folder_weight: u64) -> u64 {
        let (mut low, mut high) = (0, volume.folders);
        while high - low > 1 {
            let middle = low.midpoint(high);
            if self.files_before(volume, middle) + folder_weight * middle <= weight {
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
    /// `layout` gives a file's data, from its owner.
    pub fn add_files<'a>(
        &mut self,
        directory: &str,
        files: Files,
        numbers: Range<u64>,
        names: &Names,
        layout: impl Fn(u32) -> &'a [u8],
    ) {
        let mut name = Vec::new();
        for file in numbers {
            name.clear();
            let seed = files.push_name(file, names, &mut name);
            let (size, owner) = (seed.first_size(), Some(seed.owner()));
            let mode = Some(seed.mode_with(size));
            let data = layout(seed.owner());
            self.add(
                directory,
                NewEntry { mode, owner, data, ..NewEntry::file(text(&name), size) },
            );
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
