//! The files that a benchmark starts with, computed when asked for and never stored.
//!
//! A volume's files are dealt over its *folders*, the directories that hold files. Above each
//! folder is a chain of *ancestors*, which folders with nearby numbers share. Runs never move or
//! delete any of these, so every generator knows them, in any run and on any machine. The
//! directories that runs do rename are loaded beside them: see [`LargeDirectory`].

mod large;
mod name;
mod piece;

use std::sync::Arc;

use gridlog_protocol::{PartitionId, codec};

pub use large::LargeDirectory;
pub use name::{MIN_NAME_BYTES, Names, text};
pub use piece::{Import, Piece, Step};

use crate::random::{SCATTER, Zipf, below, hash};
use crate::workload::{Shape, Workload};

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
    /// Random bytes, of which each layout is a slice.
    layouts: Vec<u8>,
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

/// A hash that identifies a loaded file, and from which its attributes are computed.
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
    fn new(seed: u64, count: u64) -> Files {
        Files { seed, count, stride: (1 << name::KEY_BITS) / count }
    }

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

/// All that must be loaded before a valid workload runs, in order.
pub fn imports(workload: &Workload) -> Vec<Arc<dyn Import>> {
    let model = Model::new(&workload.namespace);
    let large = workload.large_directories.as_ref().map(|large| LargeDirectory::all(&model, large));
    let mut imports: Vec<Arc<dyn Import>> = vec![Arc::new(model)];
    imports.extend(large.map(|large| Arc::new(large) as _));
    imports
}

/// Limits on names and bytes that are never reached. The limit on bytes is a function of that on
/// names, so a reader can check that the two were set together.
pub fn quota_limits(nonce: u32) -> (Option<u64>, Option<u64>) {
    let names = (1 << 40) + u64::from(nonce);
    (Some(names), Some(names << 12))
}

impl Model {
    /// The shape must be a valid one.
    pub fn new(shape: &Shape) -> Model {
        // A shape without layouts has the files that it had before there was such a setting.
        let encoded = codec::encode(shape);
        let encoded = encoded.strip_suffix(&[0]).unwrap_or(&encoded);
        let fingerprint = encoded.iter().fold(REVISION, |h, &b| hash(h, b.into()));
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
            layouts: (0..u64::from(u8::MAX) + u64::from(shape.layout_bytes))
                .map(|at| hash(fingerprint, at) as u8)
                .collect(),
            fingerprint,
            volumes: (0..shape.volumes.into()).map(volume).collect(),
            folder_sizes: Zipf::new(shape.directory_skew),
            names,
        }
    }

    /// The data of every file that has this owner.
    #[inline]
    pub fn layout(&self, owner: u32) -> &[u8] {
        &self.layouts[usize::from(owner as u8)..][..self.shape.layout_bytes as usize]
    }

    pub fn shape(&self) -> &Shape {
        &self.shape
    }

    /// A path directly in a volume that no loaded name can have. Numbers wrap round the volumes.
    pub fn top_level_path(&self, number: u32, seed: u64) -> String {
        let mut path = self.volume(number % self.shape.volumes).path.clone();
        self.names.push_made(seed, &mut path);
        text(&path).into()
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
        Files::new(hash(volume.seed, number), count)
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
