//! Folders whose writers never wait for the disk.
//!
//! A restore writes thousands of files with the code that a replica uses, which syncs each one. But
//! nothing counts until the whole restore has finished, and scratch files never do.

use std::sync::{Arc, Mutex, mpsc};
use std::{io, thread};

use gridlog_storage::fs::RealFile;
use gridlog_storage::{File, Fs, RealFs};

/// Syncs that run together share the file system's commits.
const SYNCS_AT_ONCE: usize = 16;

/// Where files go to be synced. A file stays open until then, so that no write error is missed.
type Queue = Option<mpsc::SyncSender<Arc<RealFile>>>;

#[derive(Clone)]
pub struct LazyFs {
    real: RealFs,
    queue: Queue,
}

pub struct LazyFile {
    real: Arc<RealFile>,
    queue: Queue,
}

/// Syncs the files of its folders in the background.
pub struct Syncer {
    queue: Queue,
    folders: Vec<RealFs>,
    threads: Vec<thread::JoinHandle<io::Result<()>>>,
}

impl Syncer {
    pub fn start() -> Syncer {
        let (queue, queued) = mpsc::sync_channel::<Arc<RealFile>>(4 * SYNCS_AT_ONCE);
        let queued = Arc::new(Mutex::new(queued));
        let start = |_| {
            let queued = queued.clone();
            let next = move || queued.lock().expect("nothing panics under it").recv().ok();
            thread::spawn(move || std::iter::from_fn(next).try_for_each(|file| file.sync()))
        };
        let threads = (0..SYNCS_AT_ONCE).map(start).collect();
        Syncer { queue: Some(queue), folders: Vec::new(), threads }
    }

    pub fn adopt(&mut self, real: RealFs) -> LazyFs {
        self.folders.push(real.clone());
        LazyFs { real, queue: self.queue.clone() }
    }

    /// Waits until its folders and their files have been dropped, and are durable.
    pub fn finish(self) -> io::Result<()> {
        drop(self.queue);
        self.threads.into_iter().try_for_each(|it| it.join().expect("a sync does not panic"))?;
        self.folders.iter().try_for_each(RealFs::sync_dir)
    }
}

impl LazyFs {
    /// A folder that is never synced.
    pub fn scratch(real: RealFs) -> LazyFs {
        LazyFs { real, queue: None }
    }

    fn adopt(&self, real: RealFile) -> LazyFile {
        LazyFile { real: real.into(), queue: self.queue.clone() }
    }
}

impl Fs for LazyFs {
    type File = LazyFile;

    fn folder(&self, name: &str) -> io::Result<LazyFs> {
        assert!(self.queue.is_none(), "a syncer knows only the folders that it has adopted");
        self.real.folder(name).map(LazyFs::scratch)
    }

    fn create(&self, name: &str) -> io::Result<LazyFile> {
        self.real.create(name).map(|file| self.adopt(file))
    }

    fn open(&self, name: &str) -> io::Result<LazyFile> {
        self.real.open(name).map(|file| self.adopt(file))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.real.rename(from, to)
    }

    fn exchange(&self, one: &str, other: &str) -> io::Result<()> {
        self.real.exchange(one, other)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.real.remove(name)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.real.list()
    }

    fn sync_dir(&self) -> io::Result<()> {
        Ok(())
    }

    fn page_bytes(&self) -> u64 {
        self.real.page_bytes()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.real.free_bytes()
    }
}

impl File for LazyFile {
    fn size(&self) -> io::Result<u64> {
        self.real.size()
    }

    fn page_bytes(&self) -> u64 {
        self.real.page_bytes()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.real.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.real.write_at(offset, bytes)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.real.truncate(size)
    }

    fn pause_before_retry(&self) {
        self.real.pause_before_retry();
    }

    fn sync(&self) -> io::Result<()> {
        // The queue closes only after failures, which `Syncer::finish` reports.
        self.queue.iter().for_each(|queue| _ = queue.send(self.real.clone()));
        Ok(())
    }
}
