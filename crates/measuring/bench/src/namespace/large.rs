//! The large directories that a workload renames, computed like the rest of the namespace.
//!
//! Each lives at `/VOLUME/HOLDER/PARENT/GENERATION`. Its *generation* is how often it has been
//! renamed, and its parent is `0` or `1` as that is even or odd. So every rename changes its parent,
//! no path is ever used twice, and any generator can find it by listing the two parents.
//!
//! If the renames cross volumes, parent `1` has a holder of its own, in the next volume.

use super::piece::{Import, Piece, Step, Steps};
use super::{Files, Model, Names, text};
use crate::random::hash;
use crate::workload::LargeDirectories;

/// The holder and the two parents have quotas, so a rename moves usage from one to another.
const LEVELS_WITH_QUOTAS: usize = 2;

pub struct LargeDirectory {
    pub files: u64,
    /// The directory above each parent. They are the same unless the renames cross volumes.
    pub holders: [String; 2],
    files_per_subdirectory: u64,
    seed: u64,
    names: Names,
}

impl LargeDirectory {
    /// Those of a workload. They are dealt over the volumes, from the busiest on.
    pub fn all(model: &Model, section: &LargeDirectories) -> Vec<LargeDirectory> {
        let files_per_subdirectory = section.files_per_subdirectory;
        let sizes = || section.files.iter().map(|&files| files.min(model.shape.files));
        let seed = sizes().fold(hash(model.fingerprint, files_per_subdirectory), hash);
        let seed = if section.across_volumes { hash(seed, 1) } else { seed };
        let directory = |(number, files): (u32, u64)| {
            let seed = hash(seed, number.into());
            let volumes = [number, number + u32::from(section.across_volumes)];
            let holders = volumes.map(|volume| model.top_level_path(volume, seed));
            let names = model.names.clone();
            LargeDirectory { files, holders, files_per_subdirectory, seed, names }
        };
        (0..).zip(sizes()).map(directory).collect()
    }

    pub fn crosses_volumes(&self) -> bool {
        self.holders[0] != self.holders[1]
    }

    pub fn parent_path(&self, parent: u64) -> String {
        format!("{}/{parent}", self.holders[parent as usize])
    }

    pub fn path(&self, generation: u64) -> String {
        format!("{}/{generation}", self.parent_path(generation % 2))
    }

    /// For one of the directory's files: the path of its subdirectory, relative and with a leading
    /// slash, that subdirectory's files, and its number among them.
    pub fn locate(&self, file: u64) -> (String, Files, u64) {
        let (files, within) = self.neighbours(file);
        let mut path = Vec::new();
        self.names.push_part(files.seed, &mut path);
        (text(&path).into(), files, within)
    }

    fn neighbours(&self, file: u64) -> (Files, u64) {
        let within = file % self.files_per_subdirectory;
        let first = file - within;
        let count = self.files_per_subdirectory.min(self.files - first);
        (Files::new(hash(self.seed, first), count), within)
    }

    /// The sum of the sizes of its files. No request changes it.
    pub fn bytes(&self) -> u64 {
        let files = (0..self.files).map(|file| self.neighbours(file));
        files.map(|(files, within)| files.seed_of(within).first_size()).sum()
    }

    /// The first holder's name until it is wholly loaded. If pieces were imported in place, one that a
    /// slow generator repeated after the first rename would make generation 0 a second time.
    fn staging_path(&self) -> String {
        format!("{}.loading", self.holders[0])
    }

    /// The steps that make the second parent, if it is in a volume of its own.
    fn steps_in_other_volume(&self) -> Vec<Step> {
        if !self.crosses_volumes() {
            return Vec::new();
        }
        let (volume, _) = self.holders[1].rsplit_once('/').expect("the holder is in a volume");
        let mut steps = Steps::new(volume);
        steps.add_directories(&self.parent_path(1), LEVELS_WITH_QUOTAS);
        steps.finish()
    }
}

impl Import for Vec<LargeDirectory> {
    fn fingerprint(&self) -> u64 {
        self.iter().map(|directory| directory.seed).fold(0, hash)
    }

    fn pieces(&self) -> Vec<Piece> {
        (0..)
            .zip(self)
            .flat_map(|(number, directory)| Piece::cut(number, directory.files))
            .collect()
    }

    fn steps(&self, piece: &Piece) -> Vec<Step> {
        let directory = &self[piece.tree as usize];
        let staging = directory.staging_path();
        let (volume, _) = staging.rsplit_once('/').expect("the holder is in a volume");
        let mut steps = Steps::new(volume);
        steps.add_directories(&format!("{staging}/1"), LEVELS_WITH_QUOTAS);
        let mut next = piece.files.start;
        while next < piece.files.end {
            let (subdirectory, files, first) = directory.locate(next);
            let path = format!("{staging}/0/0{subdirectory}");
            let count = (files.count - first).min(piece.files.end - next);
            steps.add_directories(&path, LEVELS_WITH_QUOTAS);
            steps.add_files(&path, files, first..first + count, &directory.names, |_| &[]);
            next += count;
        }
        steps.finish()
    }

    fn last_steps(&self) -> Vec<Step> {
        let publish = |directory: &LargeDirectory| Step::Publish {
            from: directory.staging_path(),
            to: directory.holders[0].clone(),
        };
        let other_volumes = self.iter().flat_map(LargeDirectory::steps_in_other_volume);
        other_volumes.chain(self.iter().map(publish)).collect()
    }
}
