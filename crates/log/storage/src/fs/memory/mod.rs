//! A disk in memory that does everything a real one is allowed to, and some things it is not.

mod inode;

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

pub use self::inode::PageFault;
use self::inode::{Edit, Inode, PAGE_BYTES};
use super::{File, Fs, unreadable};

/// A folder of a simulated disk. The methods that inject faults act on the whole disk.
#[derive(Clone, Debug, Default)]
pub struct MemFs {
    disk: Shared<Disk>,
    /// Empty, or ends with a slash.
    prefix: Arc<str>,
}

#[derive(Debug)]
pub struct MemFile {
    disk: Shared<Disk>,
    inode: Shared<Inode>,
}

/// Every file of a disk at one instant, by path.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Snapshot(pub BTreeMap<String, Vec<u8>>);

type Shared<T> = Arc<Mutex<T>>;
type Names = BTreeMap<String, Shared<Inode>>;

#[derive(Debug, Default)]
struct Disk {
    names: Names,
    durable_names: Names,
    unsynced_names: Vec<Relink>,
    capacity_bytes: Option<u64>,
    /// How many more waits pass until an overwrite finds room.
    waits_for_room: u64,
    /// How many more changes succeed.
    fuse: Option<u64>,
    /// How many more syncs of files succeed before one fails.
    sync_fuse: Option<u64>,
    /// How many of the next reads fail.
    failing_reads: u64,
    /// Decides what failed syncs leave, on a disk that is [harsh](MemFs::make_harsh).
    harsh: Option<SmallRng>,
    syncs: u64,
    folder_syncs: u64,
}

/// An atomic change to a folder: each path comes to name an inode, or nothing.
#[derive(Clone, Debug)]
struct Relink(Vec<(String, Option<Shared<Inode>>)>);

impl MemFs {
    pub fn new() -> MemFs {
        MemFs::default()
    }

    /// From now on the disk is as unkind as a sound one may be. A failed sync leaves its pages
    /// clean and readable, but perhaps not durable, and the same goes for the file's size. A power
    /// cut may garble any dirty page, or make it unreadable, whatever else that page holds.
    pub fn make_harsh(&self, seed: u64) {
        lock(&self.disk).harsh = Some(SmallRng::seed_from_u64(seed));
    }

    /// Cuts the power. Of what was not synced, all, nothing or arbitrary scraps remain.
    pub fn crash(&self, rng: &mut impl Rng) {
        let survival = [0.0, 0.5, 0.9, 1.0][rng.random_range(0..4)];
        let mut disk = lock(&self.disk);
        let harm = match disk.harsh {
            Some(_) => [0.0, 0.1, 0.5, 1.0][rng.random_range(0..4)],
            None => 0.0,
        };
        let mut names = std::mem::take(&mut disk.durable_names);
        for relink in disk.unsynced_names.drain(..).filter(|_| rng.random_bool(survival)) {
            relink.apply(&mut names);
        }
        let remains =
            |(path, inode): (_, Shared<Inode>)| (path, lock(&inode).remains(survival, harm, rng));
        disk.load(names.into_iter().map(remains));
    }

    /// Evicts the pages that failed syncs left clean. They go back to what the medium holds.
    pub fn drop_cache(&self) {
        lock(&self.disk).names.values().for_each(|inode| lock(inode).drop_cache());
    }

    pub fn snapshot(&self) -> Snapshot {
        let disk = lock(&self.disk);
        Snapshot(disk.names.iter().map(|(path, f)| (path.clone(), lock(f).bytes.clone())).collect())
    }

    /// Rolls the disk back. Files that were open are cut off from it.
    pub fn restore(&self, snapshot: Snapshot) {
        let files = snapshot.0.into_iter();
        lock(&self.disk).load(files.map(|(path, bytes)| (path, Inode::holding(bytes))));
    }

    pub fn wipe(&self) {
        self.restore(Snapshot::default());
    }

    /// Inverts one byte of a file in this folder, under whoever has it open.
    pub fn damage(&self, name: &str, offset: u64) -> io::Result<()> {
        lock(&self.open(name)?.inode).invert(offset as usize);
        Ok(())
    }

    /// Harms the whole page that holds one byte of a file, under whoever has it open.
    pub fn damage_page(&self, name: &str, offset: u64, fault: PageFault) -> io::Result<()> {
        let rng = &mut SmallRng::seed_from_u64(offset);
        lock(&self.open(name)?.inode).harm(offset as usize / PAGE_BYTES, fault, rng);
        Ok(())
    }

    /// Durably replaces or removes one file, as a copy from an image or from another node does.
    /// Whoever has the old file open is cut off from it.
    pub fn put_file(&self, name: &str, contents: Option<Vec<u8>>) {
        let (path, mut disk) = (self.path(name), lock(&self.disk));
        let inode = contents.map(|bytes| Arc::new(Inode::holding(bytes).into()));
        for relink in &mut disk.unsynced_names {
            relink.0.retain(|(relinked, _)| *relinked != path);
        }
        disk.unsynced_names.retain(|relink| !relink.0.is_empty());
        let relink = Relink(vec![(path, inode)]);
        relink.clone().apply(&mut disk.durable_names);
        relink.apply(&mut disk.names);
    }

    /// Limits the total size of the files. It may be less than they take already.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        lock(&self.disk).capacity_bytes = bytes;
    }

    /// Makes it a full disk that copies on write: it refuses every write until a writer has waited so often.
    pub fn refuse_overwrites(&self, waits: u64) {
        lock(&self.disk).waits_for_room = waits;
    }

    pub fn used_bytes(&self) -> u64 {
        lock(&self.disk).used_bytes()
    }

    /// Lets this many more writes, syncs and changes of name succeed, and fails the rest until
    /// the next crash.
    pub fn fail_after(&self, changes: Option<u64>) {
        lock(&self.disk).fuse = changes;
    }

    /// Lets this many more syncs of files succeed, and fails the next. The disk then works again.
    pub fn fail_sync_after(&self, syncs: Option<u64>) {
        lock(&self.disk).sync_fuse = syncs;
    }

    /// Fails this many of the next reads with `EIO`, as a passing fault does.
    pub fn fail_reads(&self, reads: u64) {
        lock(&self.disk).failing_reads = reads;
    }

    /// How many files have been synced.
    pub fn syncs(&self) -> u64 {
        lock(&self.disk).syncs
    }

    /// How often a folder has been synced.
    pub fn folder_syncs(&self) -> u64 {
        lock(&self.disk).folder_syncs
    }

    fn path(&self, name: &str) -> String {
        [&*self.prefix, name].concat()
    }

    fn relink<const N: usize>(&self, links: [(&str, Option<Shared<Inode>>); N]) -> io::Result<()> {
        let relink = Relink(links.map(|(name, inode)| (self.path(name), inode)).into());
        let mut disk = lock(&self.disk);
        disk.burn()?;
        disk.unsynced_names.push(relink.clone());
        relink.apply(&mut disk.names);
        Ok(())
    }

    fn name_of<'a>(&self, path: &'a str) -> Option<&'a str> {
        path.strip_prefix(&*self.prefix).filter(|name| !name.contains('/'))
    }
}

impl Fs for MemFs {
    type File = MemFile;

    fn folder(&self, name: &str) -> io::Result<MemFs> {
        Ok(MemFs { disk: self.disk.clone(), prefix: (self.path(name) + "/").into() })
    }

    fn create(&self, name: &str) -> io::Result<MemFile> {
        let inode = Shared::<Inode>::default();
        self.relink([(name, Some(inode.clone()))])?;
        Ok(MemFile { disk: self.disk.clone(), inode })
    }

    fn open(&self, name: &str) -> io::Result<MemFile> {
        let inode = lock(&self.disk).names.get(&self.path(name)).cloned();
        Ok(MemFile { disk: self.disk.clone(), inode: inode.ok_or(io::ErrorKind::NotFound)? })
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.relink([(from, None), (to, Some(self.open(from)?.inode))])
    }

    fn exchange(&self, one: &str, other: &str) -> io::Result<()> {
        self.relink([(one, Some(self.open(other)?.inode)), (other, Some(self.open(one)?.inode))])
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.open(name)?;
        self.relink([(name, None)])
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let disk = lock(&self.disk);
        Ok(disk.names.keys().filter_map(|path| self.name_of(path)).map(String::from).collect())
    }

    fn sync_dir(&self) -> io::Result<()> {
        let mut disk = lock(&self.disk);
        disk.burn()?;
        disk.folder_syncs += 1;
        let Disk { unsynced_names, durable_names, .. } = &mut *disk;
        for relink in unsynced_names.extract_if(.., |relink| self.name_of(&relink.0[0].0).is_some())
        {
            relink.apply(durable_names);
        }
        Ok(())
    }

    /// A harsh disk does them in any order. They count as one sync.
    fn sync_together(&self, files: &[&MemFile], and_folder: bool) -> io::Result<()> {
        let mut order = Vec::from_iter(files.iter().map(Some).chain(and_folder.then_some(None)));
        let (syncs, folder_syncs) = (self.syncs(), self.folder_syncs());
        if let Some(rng) = lock(&self.disk).harsh.as_mut().filter(|_| order.len() > 1) {
            order.shuffle(rng);
        }
        order.into_iter().try_for_each(|it| it.map_or_else(|| self.sync_dir(), |it| it.sync()))?;
        let mut disk = lock(&self.disk);
        (disk.syncs, disk.folder_syncs) = (syncs + 1, folder_syncs);
        Ok(())
    }

    fn page_bytes(&self) -> u64 {
        PAGE_BYTES as u64
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(lock(&self.disk).free_bytes())
    }
}

impl File for MemFile {
    fn size(&self) -> io::Result<u64> {
        Ok(lock(&self.inode).bytes.len() as u64)
    }

    fn page_bytes(&self) -> u64 {
        PAGE_BYTES as u64
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let mut disk = lock(&self.disk);
        if let Some(left) = disk.failing_reads.checked_sub(1) {
            disk.failing_reads = left;
            return Err(unreadable());
        }
        drop(disk);
        lock(&self.inode).read(offset as usize, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut disk = lock(&self.disk);
        disk.burn()?;
        if disk.waits_for_room > 0 {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let room = self.size()?.saturating_add(disk.free_bytes()).saturating_sub(offset);
        let fits = &bytes[..(bytes.len() as u64).min(room) as usize];
        if !fits.is_empty() {
            lock(&self.inode).edit(Edit::Write(offset as usize, fits.to_vec()))?;
        }
        if fits.len() < bytes.len() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        lock(&self.disk).burn()?;
        lock(&self.inode).edit(Edit::Resize(size as usize))
    }

    fn sync(&self) -> io::Result<()> {
        let mut disk = lock(&self.disk);
        let (outcome, mut inode) = (disk.burn().and_then(|()| disk.burn_sync()), lock(&self.inode));
        match (&outcome, &mut disk.harsh) {
            (Ok(()), _) => inode.sync(),
            (Err(_), Some(rng)) => inode.fail_sync(rng),
            (Err(_), None) => {}
        }
        disk.syncs += u64::from(outcome.is_ok());
        outcome
    }

    fn pause_before_retry(&self) {}

    fn wait_for_room(&self) -> bool {
        let waits = &mut lock(&self.disk).waits_for_room;
        waits.checked_sub(1).inspect(|&left| *waits = left).is_some()
    }
}

impl Disk {
    fn burn(&mut self) -> io::Result<()> {
        if let Some(left) = &mut self.fuse {
            *left = left.checked_sub(1).ok_or_else(|| io::Error::other("the disk has failed"))?;
        }
        Ok(())
    }

    fn burn_sync(&mut self) -> io::Result<()> {
        let Some(left) = self.sync_fuse else { return Ok(()) };
        self.sync_fuse = left.checked_sub(1);
        self.sync_fuse.map(drop).ok_or_else(|| io::Error::other("a sync has failed"))
    }

    fn used_bytes(&self) -> u64 {
        self.names.values().map(|inode| lock(inode).bytes.len() as u64).sum()
    }

    fn free_bytes(&self) -> u64 {
        self.capacity_bytes.map_or(1 << 50, |capacity| capacity.saturating_sub(self.used_bytes()))
    }

    fn load(&mut self, files: impl Iterator<Item = (String, Inode)>) {
        self.names = files.map(|(path, inode)| (path, Arc::new(inode.into()))).collect();
        self.durable_names = self.names.clone();
        self.unsynced_names.clear();
        (self.fuse, self.sync_fuse, self.failing_reads) = (None, None, 0);
    }
}

impl Relink {
    fn apply(self, names: &mut Names) {
        for (path, inode) in self.0 {
            match inode {
                Some(inode) => names.insert(path, inode),
                None => names.remove(&path),
            };
        }
    }
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("nothing panics while it holds the simulated disk")
}
