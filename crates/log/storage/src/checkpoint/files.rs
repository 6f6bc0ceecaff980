//! Writes and reads the manifest, snapshots and bundles, and copies them between replicas.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, Write};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Mutex, MutexGuard};

use gridlog_protocol::wire::catch_up::{FileId, FileInfo};
use gridlog_protocol::{LogId, PartitionId, Slot};

use super::retained::{self, Retained};
use super::stream::{Draft, FileMeter, FileReader, FileWriter, Header, Pace, Stride, shrink};
use super::{
    Floors, Origin, Owner, Unreadable, Verdict, fatal, is_damage, journal, label, never_damage,
    packed_away, spool,
};
use crate::frame::BadFrame;
use crate::fs::{is_out_of_space, is_unreadable, read_around_errors};
use crate::{File, Fs};

const PARTITIONS_PER_BUNDLE: u16 = 512;
/// The name prefix of a *spare*: a file's previous version, kept so that the next version can
/// overwrite it and no blocks need to be freed.
pub(super) const SPARE: &str = "spare-";
/// The temporary name of the file being written, unless a spare is being overwritten.
pub(super) const DRAFT: &str = "draft";
/// The temporary name of the file being received. It outlasts the writing of a manifest.
pub(super) const INCOMING: &str = "incoming";

/// The bundle that holds a partition, unless the partition has a file of its own.
pub fn bundle_of(partition: PartitionId) -> FileId {
    FileId::Bundle(partition.0 / PARTITIONS_PER_BUNDLE)
}

/// The files of a checkpoint. Any number of threads may read them, while one writes.
///
/// A file is replaced atomically: its new version is synced under another name and then renamed.
pub struct Files<F> {
    pub(super) fs: F,
    pub(super) owner: Owner,
    pub(super) accepts_format_2: bool,
    /// The files that have been written, received or read in full since [`scan`](Self::scan).
    catalog: Mutex<BTreeMap<FileId, FileInfo>>,
    /// Those of the manifest that was last read or written.
    pub(super) floors: Mutex<Floors>,
    /// The size of each file's spare.
    spares: Mutex<BTreeMap<FileId, u64>>,
    pub(super) retained: Retained,
    recycles: AtomicBool,
    stride_bytes: AtomicU64,
    surplus_bytes: AtomicU64,
}

/// The files that a state transfer has yet to receive, in order.
pub struct Incoming<F: Fs> {
    files: VecDeque<FileInfo>,
    /// What has arrived of the first.
    draft: Option<Draft<F::File>>,
    has_begun: bool,
}

impl<F: Fs> Incoming<F> {
    pub fn files(&self) -> Vec<FileInfo> {
        self.files.iter().copied().collect()
    }

    /// How much of the first file has arrived.
    pub fn offset(&self) -> u64 {
        self.draft.as_ref().map_or(0, |draft| draft.bytes)
    }
}

impl<F: Fs> Files<F> {
    pub fn new(fs: F, owner: Owner) -> Self {
        Files {
            fs,
            owner,
            accepts_format_2: false,
            catalog: Mutex::default(),
            floors: Mutex::default(),
            spares: Mutex::default(),
            retained: Retained::default(),
            recycles: AtomicBool::new(false),
            stride_bytes: AtomicU64::new(Stride::SHORT.0),
            surplus_bytes: AtomicU64::new(0),
        }
    }

    /// Also reads the files of older backups, which do not say whose they are.
    pub fn for_restore(self) -> Self {
        Files { accepts_format_2: true, ..self }
    }

    /// Forgets what was known of the disk, removes any unfinished draft, and lists the snapshots
    /// and bundles.
    pub fn scan(&self) -> io::Result<Vec<FileId>> {
        self.try_scan().map_err(never_damage)
    }

    fn try_scan(&self) -> io::Result<Vec<FileId>> {
        self.catalog().clear();
        self.set_floors(Floors::new());
        self.remove_if_present(DRAFT)?;
        self.remove_if_present(INCOMING)?;
        // The last process may have died between a rename and its sync.
        self.fs.sync_dir().map_err(fatal)?;
        let names = self.fs.list()?;
        self.retained.forget();
        let mut retained = names.iter().filter(|name| name.starts_with(retained::PREFIX));
        retained.try_for_each(|name| self.fs.remove(name))?;
        let spares =
            names.iter().filter_map(|name| Some((parse(name.strip_prefix(SPARE)?)?, name)));
        let sizes = spares.map(|(id, name)| Ok((id, self.fs.open(name)?.size()?)));
        *self.spares() = sizes.collect::<io::Result<_>>()?;
        Ok(names
            .iter()
            .filter_map(|name| parse(name))
            .filter(|&id| id != FileId::Manifest)
            .collect())
    }

    pub fn size_on_disk(&self, id: FileId) -> io::Result<u64> {
        self.fs.open(&name(id))?.size()
    }

    /// Reads a whole file. `parse` returns the latest slot that the contents reflect, and the
    /// contents.
    pub fn read<T>(
        &self,
        id: FileId,
        parse: impl FnOnce(&mut FileReader<F::File>) -> io::Result<(Slot, T)>,
    ) -> io::Result<T> {
        self.read_with_origin(id, |reader, _| parse(reader))
    }

    /// Counts a file as read, since it was read in full before the last [`scan`](Self::scan) and has not changed.
    pub fn recall(&self, file: FileInfo) {
        self.catalog().insert(file.id, file);
    }

    /// As [`read`](Self::read), but `parse` is also given the origin, unless the file is of format 2.
    pub(super) fn read_with_origin<T>(
        &self,
        id: FileId,
        parse: impl FnOnce(&mut FileReader<F::File>, Option<Origin>) -> io::Result<(Slot, T)>,
    ) -> io::Result<T> {
        let mut met_unreadable = false;
        let read = || {
            let file = self.fs.open(&name(id))?;
            let (mut reader, header) = FileReader::new(file, self.accepts_format_2)?;
            if let Some(header) = header {
                self.owner.check(header.origin.owner, &name(id))?;
                if header.id != id {
                    return Err(BadFrame::WrongKind.into());
                }
            }
            let parsed = parse(&mut reader, header.map(|header| header.origin))
                .and_then(|(slot, contents)| Ok((reader.finish(id, slot)?, contents)));
            met_unreadable = reader.met_unreadable();
            parsed
        };
        let (info, contents) = read().map_err(|error: io::Error| {
            let complaint = format!("cannot read the file {}: {error}", name(id));
            match error.kind() {
                _ if met_unreadable || is_unreadable(&error) => Unreadable(complaint).into(),
                _ if is_damage(&error) => io::Error::new(io::ErrorKind::InvalidData, complaint),
                io::ErrorKind::InvalidData => io::Error::new(io::ErrorKind::Unsupported, complaint),
                kind => io::Error::new(kind, complaint),
            }
        })?;
        self.catalog().insert(id, info);
        Ok(contents)
    }

    /// Durably replaces a file with what `fill` writes. `fill` returns the latest slot of `log`
    /// that it reflects.
    pub fn write(
        &self,
        id: FileId,
        log: Option<LogId>,
        pace: Pace,
        fill: impl FnOnce(&mut dyn Write) -> io::Result<Slot>,
    ) -> io::Result<()> {
        let header = Header { origin: Origin { owner: self.owner, log }, id };
        let written = self.try_write(header, pace, fill).map_err(never_damage);
        self.surplus_bytes.store(0, Relaxed);
        written
    }

    /// The size of the file that [`write`](Self::write) would make.
    pub fn measure(
        &self,
        id: FileId,
        log: Option<LogId>,
        fill: impl FnOnce(&mut dyn Write) -> io::Result<Slot>,
    ) -> io::Result<u64> {
        let mut meter = FileMeter::new(Header { origin: Origin { owner: self.owner, log }, id });
        fill(&mut meter).map(|_| meter.file_bytes())
    }

    /// The extra disk space that a [`write`](Self::write) in progress is using: first for its
    /// draft, and then for the replaced file until that is freed.
    pub fn surplus_bytes(&self) -> u64 {
        self.surplus_bytes.load(Relaxed)
    }

    fn try_write(
        &self,
        header @ Header { id, .. }: Header,
        pace: Pace,
        fill: impl FnOnce(&mut dyn Write) -> io::Result<Slot>,
    ) -> io::Result<()> {
        let counted: Pace = &mut |bytes| {
            self.surplus_bytes.fetch_add(bytes, Relaxed);
            pace(bytes)
        };
        let draft = if self.recycles.load(Relaxed) { &spare_name(id) } else { DRAFT };
        let file = match self.spares().remove(&id) {
            Some(_) => self.fs.open(draft).or_else(|_| self.fs.create(draft))?,
            None => self.fs.create(draft)?,
        };
        let mut writer = FileWriter::new(file, header, self.stride(), counted);
        let info = fill(&mut writer)
            .and_then(|slot| writer.finish(id, slot))
            .or_else(|error| self.remove_if_present(draft).and(Err(error)))?;
        let is_large = self.get(id).is_some_and(|old| old.bytes > 2 * self.stride().0);
        let replaced = is_large.then(|| self.fs.open(&name(id)).ok()).flatten();
        let is_kept = self.install(draft, info)?;
        replaced.filter(|_| !is_kept).map_or(Ok(()), |file| self.free(&file, pace))
    }

    fn free(&self, file: &F::File, pace: Pace) -> io::Result<()> {
        shrink(file, 0, self.stride(), &mut |left| {
            self.surplus_bytes.store(left, Relaxed);
            pace(self.stride().0)
        })
    }

    /// Sets how often the files written from now on are synced.
    pub fn set_stride(&self, stride: Stride) {
        self.stride_bytes.store(stride.0, Relaxed);
    }

    fn stride(&self) -> Stride {
        Stride(self.stride_bytes.load(Relaxed))
    }

    /// The disk space that spares take.
    pub fn spare_bytes(&self) -> u64 {
        self.spares().values().sum()
    }

    /// Sets whether the disk has room to keep a spare of every file. If not, the spares are freed
    /// now. Only the thread that writes may call this.
    pub fn set_recycling(&self, has_room: bool, pace: Pace) -> io::Result<()> {
        self.recycles.store(has_room, Relaxed);
        let surplus = if has_room { BTreeMap::new() } else { std::mem::take(&mut *self.spares()) };
        surplus.into_keys().try_for_each(|id| self.free_by_name(&spare_name(id), pace))
    }

    /// Removes a file a little at a time, if it exists.
    pub(super) fn free_by_name(&self, name: &str, pace: Pace) -> io::Result<()> {
        if let Ok(file) = self.fs.open(name) {
            shrink(&file, 0, Stride::SHORT, &mut |_| pace(Stride::SHORT.0))?;
        }
        self.remove_if_present(name)
    }

    pub fn get(&self, id: FileId) -> Option<FileInfo> {
        self.catalog().get(&id).copied()
    }

    /// The current files. They form a loadable checkpoint even while a new one is being written.
    pub fn list(&self) -> Vec<FileInfo> {
        self.catalog().values().copied().collect()
    }

    /// As [`chunk`](Self::chunk), but from the disk itself, whatever is in the cache.
    pub(super) fn chunk_from_disk(
        &self,
        info: FileInfo,
        offset: u64,
        bytes: u32,
    ) -> io::Result<Option<Vec<u8>>> {
        self.read_raw(info, offset, bytes, File::evict)
    }

    pub(super) fn read_raw(
        &self,
        info: FileInfo,
        offset: u64,
        bytes: u32,
        prepare: impl FnOnce(&F::File),
    ) -> io::Result<Option<Vec<u8>>> {
        let file = match self.catalog() {
            catalog if catalog.get(&info.id) == Some(&info) => self.fs.open(&name(info.id)),
            _ => return Ok(None),
        };
        let file = file.map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => missing(info.id),
            _ => error,
        })?;
        // A file that has been cut short is padded, and so fails its hash like any other damage.
        let mut chunk = vec![0; info.bytes.saturating_sub(offset).min(bytes.into()) as usize];
        file.read_sparingly();
        prepare(&file);
        let (_, bad_pages) = read_around_errors(&file, offset, &mut chunk)?;
        // If the file was replaced during the read, it may have been truncated or overwritten.
        match self.get(info.id) == Some(info) {
            true if !bad_pages.is_empty() => {
                Err(Unreadable(format!("a page of the file {} is unreadable", name(info.id)))
                    .into())
            }
            is_current => Ok(is_current.then_some(chunk)),
        }
    }

    /// Prepares to receive those of a peer's files that are needed. Call
    /// [`lower_floors_for`](Self::lower_floors_for) first, if this disk may have a manifest.
    ///
    /// None is needed if this disk has a later manifest, as it may after a transfer that was given
    /// up just as it finished. Files are replaced one by one, so a crash could otherwise leave that
    /// manifest beside bundles that lack the commands before it.
    pub fn expect(&self, mut files: Vec<FileInfo>) -> Incoming<F> {
        let theirs = files.iter().find(|file| file.id == FileId::Manifest).map(|file| file.slot);
        if self.get(FileId::Manifest).is_some_and(|ours| theirs.is_some_and(|it| it < ours.slot)) {
            files.clear();
        }
        files.sort_by_key(|file| file.id);
        files.retain(|theirs| match (theirs.id, self.get(theirs.id)) {
            (FileId::Snapshot(_), Some(ours)) => ours.slot < theirs.slot,
            // Replicas may disagree on which partitions are small, so even a later bundle of ours
            // may lack some that the peer's has.
            (_, ours) => ours != Some(*theirs),
        });
        Incoming { files: files.into(), draft: None, has_begun: false }
    }

    /// Goes on with the file that an `earlier` transfer left unfinished, if that very version is
    /// still expected and may come first. Otherwise it frees that file.
    pub fn resume(
        &self,
        incoming: &mut Incoming<F>,
        earlier: Option<Incoming<F>>,
    ) -> io::Result<()> {
        // A wipe may have removed it.
        let earlier = earlier.filter(|_| self.fs.open(INCOMING).is_ok());
        if let Some(Incoming { files, draft: Some(draft), .. }) = earlier
            && let Some(index) = incoming.files.iter().position(|&file| file == files[0])
            && (index == 0 || matches!(files[0].id, FileId::Snapshot(_)))
        {
            incoming.files.make_contiguous()[..=index].rotate_right(1);
            incoming.draft = Some(draft);
            return Ok(());
        }
        self.remove_if_present(INCOMING).map_err(never_damage)
    }

    /// Takes the next chunk of the expected files, and installs each file once it is complete. It then
    /// returns that file. Any error ends the transfer. A file that does not match its hash gives one for which
    /// [`is_damage`] holds.
    ///
    /// Nothing is written if the files cannot fit, since the attempt would take the room of an
    /// acceptor on the same disk.
    pub fn receive(
        &self,
        incoming: &mut Incoming<F>,
        chunk: &[u8],
    ) -> io::Result<Option<FileInfo>> {
        self.try_receive(incoming, chunk)
            .or_else(|error| {
                (incoming.files, incoming.draft) = Default::default();
                self.remove_if_present(INCOMING).and(Err(error))
            })
            .map_err(never_damage)
    }

    fn try_receive(
        &self,
        incoming: &mut Incoming<F>,
        chunk: &[u8],
    ) -> io::Result<Option<FileInfo>> {
        let &expected = incoming.files.front().ok_or(BadFrame::Damaged)?;
        if !std::mem::replace(&mut incoming.has_begun, true) {
            self.check_room_for(incoming)?;
        }
        let mut draft = match incoming.draft.take() {
            Some(draft) => draft,
            None => Draft::for_loading(self.fs.create(INCOMING)?),
        };
        draft.append(chunk, &mut |_| Ok(()))?;
        if draft.bytes < expected.bytes {
            incoming.draft = Some(draft);
            return Ok(None);
        }
        if draft.finish(expected.id, expected.slot, &mut |_| Ok(()))? != expected {
            return Err(BadFrame::Damaged.into());
        }
        incoming.files.pop_front();
        self.install(INCOMING, expected).map(|_| Some(expected))
    }

    /// Each file needs room beside the version that it replaces.
    fn check_room_for(&self, incoming: &Incoming<F>) -> io::Result<()> {
        let mut free = self.fs.free_bytes()?.saturating_add(incoming.offset());
        for file in &incoming.files {
            let left = free.checked_sub(file.bytes).ok_or(io::ErrorKind::StorageFull)?;
            free = left.saturating_add(self.get(file.id).map_or(0, |old| old.bytes));
        }
        Ok(())
    }

    /// Removes all data, including the journal. The manifest goes first, so that a crash cannot
    /// leave one that names missing files.
    pub fn wipe(&self) -> io::Result<()> {
        self.remove_all_but(|_| false)
    }

    /// Removes all data but the journal. The next load replays the journal if it continues from the
    /// manifest that is there by then.
    pub fn wipe_snapshots(&self) -> io::Result<()> {
        self.remove_all_but(|name| name.starts_with(journal::PREFIX) || name == packed_away::NAME)
    }

    fn remove_all_but(&self, stays: impl Fn(&str) -> bool) -> io::Result<()> {
        self.catalog().clear();
        self.spares().clear();
        self.retained.forget();
        self.remove_if_present(&name(FileId::Manifest))?;
        self.fs.sync_dir().map_err(fatal)?;
        self.fs
            .list()?
            .iter()
            .filter(|&name| name != label::NAME && !name.starts_with(spool::PREFIX) && !stays(name))
            .filter(|name| Verdict::from_file_name(name).is_none())
            .try_for_each(|name| self.fs.remove(name))?;
        self.fs.sync_dir().map_err(fatal)
    }

    /// Makes a draft the current version, and returns whether the old version is kept. If the file
    /// system can exchange two names, that is [`retained`] for a peer that wants it. Otherwise it becomes
    /// the next spare, if the draft is one.
    fn install(&self, draft: &str, info: FileInfo) -> io::Result<bool> {
        let mut catalog = self.catalog();
        let old = catalog.get(&info.id).copied();
        let is_wanted = old.is_some_and(|old| old != info && self.retained.is_wanted(old));
        let old = old.filter(|_| is_wanted || draft.starts_with(SPARE));
        let cannot = [io::ErrorKind::Unsupported, io::ErrorKind::NotFound];
        let exchanged = old.map(|old| self.fs.exchange(draft, &name(info.id)).map(|()| old));
        let is_kept = matches!(exchanged, Some(Ok(_)));
        match exchanged {
            Some(Ok(old)) if is_wanted => match self.fs.rename(draft, &retained::name(old)) {
                Ok(()) => self.retained.on_replaced(old),
                Err(error) if is_out_of_space(&error) => self.fs.remove(draft).map_err(fatal)?,
                Err(error) => return Err(error),
            },
            Some(Ok(old)) => _ = self.spares().insert(info.id, old.bytes),
            Some(Err(error)) if !cannot.contains(&error.kind()) => return Err(error),
            _ => self.fs.rename(draft, &name(info.id))?,
        }
        catalog.insert(info.id, info);
        drop(catalog);
        self.fs.sync_dir().map(|()| is_kept).map_err(fatal)
    }

    fn remove_if_present(&self, name: &str) -> io::Result<()> {
        match self.fs.remove(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            other => other,
        }
    }

    fn spares(&self) -> MutexGuard<'_, BTreeMap<FileId, u64>> {
        self.spares.lock().expect("a panic ends the process")
    }

    fn catalog(&self) -> MutexGuard<'_, BTreeMap<FileId, FileInfo>> {
        self.catalog.lock().expect("a panic ends the process")
    }
}

/// The file names of snapshots and bundles sort in the same order as their IDs.
pub(super) fn name(id: FileId) -> String {
    match id {
        FileId::Snapshot(partition) => format!("image-{:05}", partition.0),
        FileId::Bundle(range) => format!("pack-{range:03}"),
        FileId::Manifest => "base".to_owned(),
    }
}

pub(super) fn missing(id: FileId) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the file {} is missing", name(id)))
}

fn spare_name(id: FileId) -> String {
    format!("{SPARE}{}", name(id))
}

pub(super) fn parse(name: &str) -> Option<FileId> {
    match name.split_once('-').unwrap_or((name, "")) {
        ("base", "") => Some(FileId::Manifest),
        ("image", partition) => partition.parse().ok().map(PartitionId).map(FileId::Snapshot),
        ("pack", range) => range.parse().ok().map(FileId::Bundle),
        _ => None,
    }
}
