//! The base, the images and the packs: writing and reading them, and copying them between disks.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, Read, Write};
use std::sync::{Mutex, MutexGuard};

use gridlog_protocol::replica::{FileId, FileInfo};
use gridlog_protocol::{PartitionId, Slot, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::stream::{Draft, FileReader, FileWriter, Pace};
use super::{fatal, is_damage};
use crate::frame::BadFrame;
use crate::{File, Fs};

const PARTITIONS_PER_PACK: u16 = 512;
/// The one file that is being written.
const DRAFT: &str = "draft";

/// Where a partition is kept unless it has a file of its own.
pub fn pack_of(partition: PartitionId) -> FileId {
    FileId::Pack(partition.0 / PARTITIONS_PER_PACK)
}

/// Any number of threads may read, while one writes.
pub struct Files<F> {
    fs: F,
    /// The files that have been written, received or read in full since [`scan`](Self::scan).
    catalog: Mutex<BTreeMap<FileId, FileInfo>>,
}

/// A peer's files, on their way in.
pub struct Incoming<F: Fs> {
    files: VecDeque<FileInfo>,
    draft: Option<Draft<F::File>>,
}

impl<F: Fs> Incoming<F> {
    pub fn files(&self) -> Vec<FileInfo> {
        self.files.iter().copied().collect()
    }
}

impl<F: Fs> Files<F> {
    pub fn new(fs: F) -> Self {
        Files { fs, catalog: Mutex::default() }
    }

    /// Starts afresh from the disk, and names its images and packs.
    pub fn scan(&self) -> io::Result<Vec<FileId>> {
        self.catalog().clear();
        self.discard_draft()?;
        // The last process may have died between a rename and its sync.
        self.fs.sync_dir().map_err(fatal)?;
        Ok(self.fs.list()?.iter().filter_map(|name| parse(name)).collect())
    }

    pub fn size_on_disk(&self, id: FileId) -> io::Result<u64> {
        self.fs.open(&name(id))?.size()
    }

    /// Reads a whole file. `parse` gives the slot that the contents are as of, and the contents.
    pub fn read<T>(
        &self,
        id: FileId,
        parse: impl FnOnce(&mut FileReader<F::File>) -> io::Result<(Slot, T)>,
    ) -> io::Result<T> {
        let read = || {
            let mut reader = FileReader::new(self.fs.open(&name(id))?)?;
            let (slot, contents) = parse(&mut reader)?;
            let info = reader.finish(id, slot)?;
            self.catalog().insert(id, info);
            Ok(contents)
        };
        read().map_err(|error: io::Error| {
            let kind = match error.kind() {
                _ if is_damage(&error) => io::ErrorKind::InvalidData,
                io::ErrorKind::InvalidData => io::ErrorKind::Unsupported,
                kind => kind,
            };
            io::Error::new(kind, format!("cannot read the file {}: {error}", name(id)))
        })
    }

    /// Reads the common state, and checks that the files that it rests on are all `present`.
    pub fn read_base<T: DeserializeOwned>(&self, present: &[FileId]) -> io::Result<Option<T>> {
        let read = self.read(FileId::Base, |reader| {
            let mut bytes = Vec::new();
            reader.read_to_end(&mut bytes)?;
            let (slot, needed, common): (Slot, Vec<FileId>, T) =
                codec::decode(&bytes).map_err(|_| BadFrame::Damaged)?;
            Ok((slot, (needed, common)))
        });
        let (needed, common) = match read {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            other => other?,
        };
        match needed.into_iter().find(|id| present.binary_search(id).is_err()) {
            None => Ok(Some(common)),
            Some(id) => {
                let complaint = format!("the file {} is missing", name(id));
                Err(io::Error::new(io::ErrorKind::InvalidData, complaint))
            }
        }
    }

    /// Durably replaces a file with what `fill` writes, which is as of the slot that it gives.
    pub fn write(
        &self,
        id: FileId,
        pace: Pace,
        fill: impl FnOnce(&mut dyn Write) -> io::Result<Slot>,
    ) -> io::Result<()> {
        let mut writer = FileWriter::new(self.fs.create(DRAFT)?, pace);
        match fill(&mut writer).and_then(|slot| writer.finish(id, slot)) {
            Ok(info) => self.install(info),
            Err(error) => self.discard_draft().and(Err(error)),
        }
    }

    /// Moves the base on. Every change up to `slot` must be in the images and packs by now.
    pub fn write_base<T: Serialize>(&self, slot: Slot, common: &T, pace: Pace) -> io::Result<()> {
        let needed: Vec<_> =
            self.catalog().keys().copied().filter(|&id| id != FileId::Base).collect();
        let bytes = codec::encode(&(slot, needed, common));
        self.write(FileId::Base, pace, |to| to.write_all(&bytes).map(|()| slot))
    }

    pub fn get(&self, id: FileId) -> Option<FileInfo> {
        self.catalog().get(&id).copied()
    }

    /// A consistent checkpoint, even in the middle of a compaction.
    pub fn list(&self) -> Vec<FileInfo> {
        self.catalog().values().copied().collect()
    }

    /// Part of a file as it lies on the disk, or `None` if this version has been replaced.
    pub fn chunk(&self, info: FileInfo, offset: u64, bytes: u32) -> io::Result<Option<Vec<u8>>> {
        let file = match self.catalog() {
            catalog if catalog.get(&info.id) == Some(&info) => self.fs.open(&name(info.id))?,
            _ => return Ok(None),
        };
        // A file that has been cut short is padded, and so fails its hash like any other damage.
        let mut chunk = vec![0; info.bytes.saturating_sub(offset).min(bytes.into()) as usize];
        file.read_at(offset, &mut chunk)?;
        Ok(Some(chunk))
    }

    /// Prepares to take over a peer's checkpoint, whose base must be later than this disk's journal.
    pub fn expect(&self, mut files: Vec<FileInfo>) -> Incoming<F> {
        files.sort_by_key(|file| file.id);
        files.retain(|theirs| match (theirs.id, self.get(theirs.id)) {
            (FileId::Image(_), Some(ours)) => ours.slot < theirs.slot,
            // Two replicas need not agree on which partitions are small, so a later pack may lack some.
            (_, ours) => ours != Some(*theirs),
        });
        Incoming { files: files.into(), draft: None }
    }

    /// Takes the next chunk of the expected files, and installs each once it is complete. After an
    /// error, which [`is_damage`] if a file did not match its hash, it takes no more.
    pub fn receive(&self, incoming: &mut Incoming<F>, chunk: &[u8]) -> io::Result<()> {
        self.try_receive(incoming, chunk).or_else(|error| {
            *incoming = Incoming { files: VecDeque::new(), draft: None };
            self.discard_draft().and(Err(error))
        })
    }

    fn try_receive(&self, incoming: &mut Incoming<F>, chunk: &[u8]) -> io::Result<()> {
        let &expected = incoming.files.front().ok_or(BadFrame::Damaged)?;
        let mut draft = match incoming.draft.take() {
            Some(draft) => draft,
            None => Draft::new(self.fs.create(DRAFT)?),
        };
        draft.append(chunk, &mut |_| Ok(()))?;
        if draft.bytes < expected.bytes {
            incoming.draft = Some(draft);
            return Ok(());
        }
        if draft.finish(expected.id, expected.slot, &mut |_| Ok(()))? != expected {
            return Err(BadFrame::Damaged.into());
        }
        incoming.files.pop_front();
        self.install(expected)
    }

    /// Removes everything, the journal too. The base goes first: without it, nothing is needed.
    pub fn wipe(&self) -> io::Result<()> {
        self.catalog().clear();
        self.remove_if_present(&name(FileId::Base))?;
        self.fs.sync_dir().map_err(fatal)?;
        self.fs.list()?.iter().try_for_each(|name| self.fs.remove(name))?;
        self.fs.sync_dir().map_err(fatal)
    }

    fn install(&self, info: FileInfo) -> io::Result<()> {
        let mut catalog = self.catalog();
        self.fs.rename(DRAFT, &name(info.id))?;
        catalog.insert(info.id, info);
        drop(catalog);
        self.fs.sync_dir().map_err(fatal)
    }

    fn discard_draft(&self) -> io::Result<()> {
        self.remove_if_present(DRAFT)
    }

    fn remove_if_present(&self, name: &str) -> io::Result<()> {
        match self.fs.remove(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            other => other,
        }
    }

    fn catalog(&self) -> MutexGuard<'_, BTreeMap<FileId, FileInfo>> {
        self.catalog.lock().expect("a panic ends the process")
    }
}

/// The names of images and packs sort as their IDs do.
fn name(id: FileId) -> String {
    match id {
        FileId::Image(partition) => format!("image-{:05}", partition.0),
        FileId::Pack(range) => format!("pack-{range:03}"),
        FileId::Base => "base".to_owned(),
    }
}

fn parse(name: &str) -> Option<FileId> {
    match name.split_once('-')? {
        ("image", partition) => partition.parse().ok().map(PartitionId).map(FileId::Image),
        ("pack", range) => range.parse().ok().map(FileId::Pack),
        _ => None,
    }
}
