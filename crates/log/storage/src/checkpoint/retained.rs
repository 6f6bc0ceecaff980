//! Retains the versions of files that a peer is copying, after a checkpoint has replaced them.
//!
//! A retained version is no part of the checkpoint, and never holds one up. It stays on the disk while
//! there is room, then moves to memory if it fits there, and is otherwise dropped.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};

use gridlog_protocol::wire::catch_up::{FileId, FileInfo};

use super::{Files, Pace, files, is_damage};
use crate::{File, Fs};

pub(super) const PREFIX: &str = "retained-";
/// A copy keeps the disk this far ahead of it. The system would read further, while others' syncs wait.
const CHUNKS_AHEAD: u64 = 6;

#[derive(Default)]
pub(super) struct Retained {
    versions: Mutex<Versions>,
    memory_bytes: AtomicU64,
}

#[derive(Default)]
struct Versions {
    /// The current versions that are to be retained when they are replaced.
    wanted: BTreeSet<FileInfo>,
    /// The replaced versions, each with its contents if it is in memory.
    replaced: BTreeMap<FileInfo, Option<Vec<u8>>>,
    /// Files are copied in the order of their IDs, so those from here on are needed soonest.
    last_read: Option<FileId>,
}

impl Retained {
    pub fn is_wanted(&self, version: FileInfo) -> bool {
        self.lock().wanted.contains(&version)
    }

    /// The version is now on the disk under its [`name`].
    pub fn on_replaced(&self, version: FileInfo) {
        let mut versions = self.lock();
        versions.wanted.remove(&version);
        versions.replaced.insert(version, None);
    }

    /// The caller removes the files.
    pub fn forget(&self) {
        *self.lock() = Versions::default();
        self.memory_bytes.store(0, Relaxed);
    }

    fn lock(&self) -> MutexGuard<'_, Versions> {
        self.versions.lock().expect("a panic ends the process")
    }
}

impl<F: Fs> Files<F> {
    /// Keeps these versions readable by [`chunk`](Self::chunk) when they are replaced.
    pub fn retain(&self, files: &[FileInfo]) {
        let mut versions = self.retained.lock();
        (versions.wanted, versions.last_read) = (files.iter().copied().collect(), None);
    }

    /// Reads raw bytes of a file, or returns `None` if this version of it is gone.
    pub fn chunk(&self, info: FileInfo, offset: u64, bytes: u32) -> io::Result<Option<Vec<u8>>> {
        let prefetch = |file: &F::File| file.prefetch(offset, CHUNKS_AHEAD * u64::from(bytes));
        let current = self.read_raw(info, offset, bytes, prefetch)?;
        let mut versions = self.retained.lock();
        versions.last_read = Some(info.id);
        let start = offset.min(info.bytes);
        let length = (info.bytes - start).min(bytes.into());
        match versions.replaced.get(&info).filter(|_| current.is_none()) {
            Some(Some(all)) => Ok(Some(all[start as usize..][..length as usize].to_vec())),
            Some(None) => self.read_retained(info, start, length),
            None => Ok(current),
        }
    }

    /// How much memory the retained versions take.
    pub fn retained_memory_bytes(&self) -> u64 {
        self.retained.memory_bytes.load(Relaxed)
    }

    /// Frees all retained versions, and retains no more. Only the thread that writes may call this.
    pub fn release_retained(&self, pace: Pace) -> io::Result<()> {
        let Versions { replaced, .. } = std::mem::take(&mut *self.retained.lock());
        self.retained.memory_bytes.store(0, Relaxed);
        replaced.into_keys().try_for_each(|version| self.free_by_name(&name(version), pace))
    }

    /// Makes the retained versions fit in `memory_bytes`, and in half of the space that would be free
    /// without them. `free_bytes` is free now. Only the thread that writes may call this.
    pub fn fit_retained(&self, free_bytes: u64, memory_bytes: u64, pace: Pace) -> io::Result<()> {
        let all = self.retained_by_urgency();
        let on_disk = all.iter().filter(|(_, is_on_disk)| *is_on_disk).map(|(it, _)| it.bytes);
        // With nothing free, it is not known how much is lacking.
        let mut disk_left = if free_bytes > 0 { free_bytes.midpoint(on_disk.sum()) } else { 0 };
        let (mut memory_left, mut moving) = (memory_bytes, Vec::new());
        for (version, is_on_disk) in all {
            if is_on_disk && version.bytes <= disk_left {
                disk_left -= version.bytes;
            } else if version.bytes <= memory_left {
                memory_left -= version.bytes;
                moving.extend(is_on_disk.then_some(version));
            } else {
                self.retained.lock().replaced.remove(&version);
                self.free_by_name(&name(version), pace)?;
            }
        }
        self.retained.memory_bytes.store(memory_bytes - memory_left, Relaxed);
        for version in moving {
            match self.read_retained(version, 0, version.bytes)? {
                Some(contents) => self.retained.lock().replaced.insert(version, Some(contents)),
                None => self.retained.lock().replaced.remove(&version),
            };
            self.free_by_name(&name(version), pace)?;
        }
        Ok(())
    }

    /// The retained versions in the order in which they will be read, each with whether it is on the disk.
    fn retained_by_urgency(&self) -> Vec<(FileInfo, bool)> {
        let Versions { replaced, last_read, .. } = &*self.retained.lock();
        let mut all = Vec::from_iter(replaced.iter().map(|(&it, bytes)| (it, bytes.is_none())));
        all.sort_by_key(|(it, _)| (it.id != FileId::Manifest, Some(it.id) < *last_read));
        all
    }

    /// Damage costs only the copy, since the checkpoint does not depend on the file.
    fn read_retained(&self, it: FileInfo, offset: u64, bytes: u64) -> io::Result<Option<Vec<u8>>> {
        let mut contents = vec![0; bytes as usize];
        let read = self.fs.open(&name(it)).and_then(|file| {
            file.read_sparingly();
            file.read_at(offset, &mut contents)
        });
        match read {
            Ok(length) => Ok((length == contents.len()).then_some(contents)),
            Err(error) if is_damage(&error) || error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }
}

pub(super) fn name(version: FileInfo) -> String {
    format!("{PREFIX}{}-{:016x}", files::name(version.id), version.hash)
}
