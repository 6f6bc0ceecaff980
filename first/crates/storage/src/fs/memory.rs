//! A disk in memory that does everything a real one is allowed to, and some things it is not.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use rand::Rng;

use super::{File, Fs};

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
    /// How many more changes succeed.
    fuse: Option<u64>,
    syncs: u64,
}

/// An atomic change to a folder: `path` comes to name `inode`, and `from` to name nothing.
#[derive(Clone, Debug)]
struct Relink {
    path: String,
    inode: Option<Shared<Inode>>,
    from: Option<String>,
}

#[derive(Debug, Default)]
struct Inode {
    bytes: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<Edit>,
}

#[derive(Debug)]
enum Edit {
    Write(usize, Vec<u8>),
    Resize(usize),
}

impl MemFs {
    pub fn new() -> MemFs {
        MemFs::default()
    }

    /// Cuts the power. Of what was not synced, all, nothing or arbitrary scraps remain.
    pub fn crash(&self, rng: &mut impl Rng) {
        let survival = [0.0, 0.5, 0.9, 1.0][rng.random_range(0..4)];
        let mut disk = lock(&self.disk);
        let mut names = std::mem::take(&mut disk.durable_names);
        for relink in disk.unsynced_names.drain(..).filter(|_| rng.random_bool(survival)) {
            relink.apply(&mut names);
        }
        let remains =
            |(path, inode): (_, Shared<Inode>)| (path, lock(&inode).remains(survival, rng));
        disk.load(Snapshot(names.into_iter().map(remains).collect()));
    }

    pub fn snapshot(&self) -> Snapshot {
        let disk = lock(&self.disk);
        Snapshot(disk.names.iter().map(|(path, f)| (path.clone(), lock(f).bytes.clone())).collect())
    }

    /// Rolls the disk back. Files that were open are cut off from it.
    pub fn restore(&self, snapshot: Snapshot) {
        lock(&self.disk).load(snapshot);
    }

    pub fn wipe(&self) {
        self.restore(Snapshot::default());
    }

    /// Inverts one byte of a file in this folder, under whoever has it open.
    pub fn damage(&self, name: &str, offset: u64) -> io::Result<()> {
        let inode = self.open(name)?.inode;
        let Inode { bytes, durable, .. } = &mut *lock(&inode);
        for byte in [bytes, durable].into_iter().filter_map(|copy| copy.get_mut(offset as usize)) {
            *byte = !*byte;
        }
        Ok(())
    }

    /// Limits the total size of the files. It may be less than they take already.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        lock(&self.disk).capacity_bytes = bytes;
    }

    pub fn used_bytes(&self) -> u64 {
        lock(&self.disk).used_bytes()
    }

    /// Lets this many more writes, syncs and changes of name succeed, and fails the rest until
    /// the next crash.
    pub fn fail_after(&self, changes: Option<u64>) {
        lock(&self.disk).fuse = changes;
    }

    /// How many files have been synced.
    pub fn syncs(&self) -> u64 {
        lock(&self.disk).syncs
    }

    fn path(&self, name: &str) -> String {
        [&*self.prefix, name].concat()
    }

    fn relink(&self, relink: Relink) -> io::Result<()> {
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
        self.relink(Relink { path: self.path(name), inode: Some(inode.clone()), from: None })?;
        Ok(MemFile { disk: self.disk.clone(), inode })
    }

    fn open(&self, name: &str) -> io::Result<MemFile> {
        let inode = lock(&self.disk).names.get(&self.path(name)).cloned();
        Ok(MemFile { disk: self.disk.clone(), inode: inode.ok_or(io::ErrorKind::NotFound)? })
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let inode = Some(self.open(from)?.inode);
        self.relink(Relink { path: self.path(to), inode, from: Some(self.path(from)) })
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.open(name)?;
        self.relink(Relink { path: self.path(name), inode: None, from: None })
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let disk = lock(&self.disk);
        Ok(disk.names.keys().filter_map(|path| self.name_of(path)).map(String::from).collect())
    }

    fn sync_dir(&self) -> io::Result<()> {
        let mut disk = lock(&self.disk);
        disk.burn()?;
        let Disk { unsynced_names, durable_names, .. } = &mut *disk;
        for relink in unsynced_names.extract_if(.., |relink| self.name_of(&relink.path).is_some()) {
            relink.apply(durable_names);
        }
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(lock(&self.disk).free_bytes())
    }
}

impl File for MemFile {
    fn size(&self) -> io::Result<u64> {
        Ok(lock(&self.inode).bytes.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        io::Read::read(&mut lock(&self.inode).bytes.get(offset as usize..).unwrap_or(&[]), buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut disk = lock(&self.disk);
        disk.burn()?;
        let room = self.size()?.saturating_add(disk.free_bytes()).saturating_sub(offset);
        let fits = &bytes[..(bytes.len() as u64).min(room) as usize];
        if !fits.is_empty() {
            lock(&self.inode).edit(Edit::Write(offset as usize, fits.to_vec()));
        }
        if fits.len() < bytes.len() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        lock(&self.disk).burn()?;
        lock(&self.inode).edit(Edit::Resize(size as usize));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut disk = lock(&self.disk);
        disk.burn()?;
        disk.syncs += 1;
        let Inode { durable, unsynced, .. } = &mut *lock(&self.inode);
        unsynced.drain(..).for_each(|edit| edit.apply(durable));
        Ok(())
    }
}

impl Disk {
    fn burn(&mut self) -> io::Result<()> {
        if let Some(left) = &mut self.fuse {
            *left = left.checked_sub(1).ok_or_else(|| io::Error::other("the disk has failed"))?;
        }
        Ok(())
    }

    fn used_bytes(&self) -> u64 {
        self.names.values().map(|inode| lock(inode).bytes.len() as u64).sum()
    }

    fn free_bytes(&self) -> u64 {
        self.capacity_bytes.map_or(1 << 50, |capacity| capacity.saturating_sub(self.used_bytes()))
    }

    fn load(&mut self, snapshot: Snapshot) {
        let inode = |bytes: Vec<u8>| Inode { durable: bytes.clone(), bytes, unsynced: Vec::new() };
        let files = snapshot.0.into_iter();
        self.names = files.map(|(path, bytes)| (path, Arc::new(inode(bytes).into()))).collect();
        self.durable_names = self.names.clone();
        self.unsynced_names.clear();
        self.fuse = None;
    }
}

impl Relink {
    fn apply(self, names: &mut Names) {
        if let Some(from) = self.from {
            names.remove(&from);
        }
        match self.inode {
            Some(inode) => names.insert(self.path, inode),
            None => names.remove(&self.path),
        };
    }
}

impl Inode {
    fn edit(&mut self, edit: Edit) {
        edit.apply(&mut self.bytes);
        self.unsynced.push(edit);
    }

    /// What a power cut leaves, if each scrap of each write lands with this chance.
    fn remains(&self, survival: f64, rng: &mut impl Rng) -> Vec<u8> {
        let mut file = self.durable.clone();
        for edit in &self.unsynced {
            match edit {
                Edit::Write(offset, bytes) => {
                    let scrap_bytes = rng.random_range(bytes.len().div_ceil(8)..=bytes.len());
                    let scraps = (*offset..).step_by(scrap_bytes).zip(bytes.chunks(scrap_bytes));
                    for (offset, scrap) in scraps.filter(|_| rng.random_bool(survival)) {
                        overwrite(&mut file, offset, scrap);
                    }
                }
                Edit::Resize(_) if rng.random_bool(survival) => edit.apply(&mut file),
                Edit::Resize(_) => {}
            }
        }
        file
    }
}

impl Edit {
    fn apply(&self, file: &mut Vec<u8>) {
        match self {
            Edit::Write(offset, bytes) => overwrite(file, *offset, bytes),
            Edit::Resize(size) => file.resize(*size, 0),
        }
    }
}

fn overwrite(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    file.resize(file.len().max(offset + bytes.len()), 0);
    file[offset..][..bytes.len()].copy_from_slice(bytes);
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("nothing panics while it holds the simulated disk")
}
