//! The files that a benchmark starts with, computed when asked for and never stored.
//!
//! A volume's files are dealt over its *folders*, the directories that hold files. Above each
//! folder is a chain of *ancestors*, which folders with nearby numbers share. Runs never move or
//! delete any of these, so every generator knows them, in any run and on any machine.

mod name;
mod piece;

use gridlog_protocol::{PartitionId, codec};

pub use name::{MIN_NAME_BYTES, Names, text};
pub use piece::{Piece, Step};

use crate::random::{SCATTER, Zipf, below, hash};
use crate::workload::Shape;

pub const MAX_FILES: u64 = SCATTER - 1;
/// The volume, the folder and the file.
pub const PARTS_BESIDE_ANCESTORS: u32 = 3;
/// Every file is smaller than `1 << SIZE_BITS` bytes.
pub const SIZE_BITS: u32 = 20;
/// Changes whenever the same shape would give different files.
const REVISION: u64 = 1;

#[derive(Clone, Debug)]
pub struct Model {
    shape: Shape,
    fingerprint: u64,
    volumes: Vec<Volume>,
    folder_sizes: Zipf,
    pub names: Names,
}

#[derive(Clone, Debug)]
pub struct Volume {
    pub path: Vec<u8>,
    pub partition: PartitionId,
    pub files: u64,
    pub folders: u64,
    pub seed: u64,
    /// An ancestor has `1 << fanout_bits` ancestors of the next level below it.
    fanout_bits: u32,
}

/// A directory that holds files. Lower numbers hold more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Folder {
    pub volume: u32,
    pub number: u32,
}

/// The loaded files of one folder, numbered in the order of their names.
#[derive(Clone, Copy, Debug)]
pub struct Files {
    pub seed: u64,
    pub count: u64,
    /// Each file's key lies in its own stretch of this length.
    stride: u64,
}

/// What stands for a loaded file, and decides its attributes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileSeed(pub u64);

impl FileSeed {
    /// Never changes, so it tells this file from the others.
    pub fn owner(self) -> u32 {
        (self.0 >> SIZE_BITS) as u32 & 0xffff
    }

    pub fn first_size(self) -> u64 {
        self.0 & ((1 << SIZE_BITS) - 1)
    }

    /// A size is always written with this mode, which shows if the two have come apart.
    pub fn mode_with(self, size: u64) -> u32 {
        hash(self.0, size) as u32 & 0o777
    }
}

impl Files {
    #[inline]
    pub fn seed_of(&self, file: u64) -> FileSeed {
        FileSeed(hash(self.seed, file))
    }

    #[inline]
    pub fn push_name(&self, file: u64, names: &Names, out: &mut Vec<u8>) -> FileSeed {
        let seed = self.seed_of(file);
        let key = file * self.stride + below(seed.0.rotate_left(24), self.stride);
        names.push(key, seed.0, out);
        seed
    }
}

/// Limits that are never reached. The one follows from the other, so a reader can check the pair.
pub fn quota_limits(nonce: u32) -> (Option<u64>, Option<u64>) {
    let names = (1 << 40) + u64::from(nonce);
    (Some(names), Some(names << 12))
}

impl Model {
    /// The shape must be a valid one.
    pub fn new(shape: &Shape) -> Model {
        let fingerprint = codec::encode(shape).iter().fold(REVISION, |h, &b| hash(h, b.into()));
        let names = Names::new(shape);
        let volume_names = Names::new(&Shape { shared_prefix_bytes: 0, ..shape.clone() });
        let sizes = Zipf::new(shape.volume_skew);
        let before = |volume| sizes.dealt_before(volume, shape.volumes.into(), shape.files);
        let levels = shape.depth[1] - PARTS_BESIDE_ANCESTORS;
        let volume = |number: u64| {
            let seed = hash(fingerprint, number);
            let mut path = Vec::new();
            volume_names.push_part(seed, &mut path);
            let files = before(number + 1) - before(number);
            let folders = files.div_ceil(shape.mean_directory_files);
            let fanout_bits = (folders.ilog2() / (levels + 1)).max(2);
            let partition = gridlog_metadata::api::partition_of(text(&path));
            Volume { path, partition, files, folders, seed, fanout_bits }
        };
        Model {
            shape: shape.clone(),
            fingerprint,
            volumes: (0..shape.volumes.into()).map(volume).collect(),
            folder_sizes: Zipf::new(shape.directory_skew),
            names,
        }
    }

    pub fn shape(&self) -> &Shape {
        &self.shape
    }

    /// Tells namespaces apart. Different ones have different volumes, and can share a cluster.
    pub fn fingerprint(&self) -> u64 {
        self.fingerprint
    }

    #[inline]
    pub fn volume(&self, number: u32) -> &Volume {
        &self.volumes[number as usize]
    }

    /// How many of a volume's files are in the folders before this one.
    #[inline]
    fn files_before(&self, volume: &Volume, folder: u64) -> u64 {
        self.folder_sizes.dealt_before(folder.min(volume.folders), volume.folders, volume.files)
    }

    #[inline]
    pub fn files_in(&self, folder: Folder) -> Files {
        let (volume, number) = (self.volume(folder.volume), u64::from(folder.number));
        let count = self.files_before(volume, number + 1) - self.files_before(volume, number);
        Files { seed: hash(volume.seed, number), count, stride: (1 << name::KEY_BITS) / count }
    }

    /// Folders whose numbers agree above this bit have the same ancestor at `level`, from 1.
    #[inline]
    fn shift(&self, volume: &Volume, level: u32) -> u32 {
        let levels = self.shape.depth[1] - PARTS_BESIDE_ANCESTORS;
        (volume.fanout_bits * (levels + 1 - level)).min(u32::BITS)
    }

    /// Writes the path of the folder's ancestor at `level` over `path`. Level 0 is the volume.
    #[inline]
    pub fn ancestor_path(&self, folder: Folder, level: u32, path: &mut Vec<u8>) {
        let volume = self.volume(folder.volume);
        path.clone_from(&volume.path);
        for level in 1..=level {
            let number = u64::from(folder.number) >> self.shift(volume, level);
            self.names.push_part(hash(volume.seed, u64::from(level) << 32 | number), path);
        }
    }

    /// Writes the folder's path over `path`.
    #[inline]
    pub fn folder_path(&self, folder: Folder, path: &mut Vec<u8>) {
        let seed = hash(self.volume(folder.volume).seed, folder.number.into());
        let [least, most] = self.shape.depth.map(|parts| parts - PARTS_BESIDE_ANCESTORS);
        let ancestors = least + below(seed.rotate_left(16), (most - least + 1).into()) as u32;
        self.ancestor_path(folder, ancestors, path);
        self.names.push_part(seed, path);
    }

    /// Writes the path of one of the folder's `files` over `path`.
    #[inline]
    pub fn file_path(
        &self,
        folder: Folder,
        files: Files,
        file: u64,
        path: &mut Vec<u8>,
    ) -> FileSeed {
        self.folder_path(folder, path);
        path.push(b'/');
        files.push_name(file, &self.names, path)
    }

    /// How many loaded files are below the folder's ancestor at a level that has a quota.
    pub fn files_below(&self, folder: Folder, level: u32) -> u64 {
        let volume = self.volume(folder.volume);
        if level == 0 {
            return volume.files;
        }
        let shift = self.shift(volume, level);
        let first = u64::from(folder.number) >> shift << shift;
        self.files_before(volume, first + (1 << shift)) - self.files_before(volume, first)
    }
}
