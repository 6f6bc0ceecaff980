//! A disk in memory that lets other threads run between its operations.

use std::io;

use gridlog_storage::Fs;
use gridlog_storage::fs::File;

/// The storage crate holds a standard mutex around `create`, `open`, `rename` and `exchange`.
/// Shuttle cannot see that lock, so those four must not switch threads.
#[derive(Clone)]
pub struct Interleaved<T>(pub T);

impl<T> Interleaved<T> {
    fn after_switch(&self) -> &T {
        // In shuttle a sleep is only a point at which another thread may run.
        shuttle::thread::sleep(std::time::Duration::ZERO);
        &self.0
    }
}

impl<F: Fs> Fs for Interleaved<F> {
    type File = Interleaved<F::File>;

    fn folder(&self, name: &str) -> io::Result<Self> {
        self.0.folder(name).map(Interleaved)
    }

    fn create(&self, name: &str) -> io::Result<Self::File> {
        self.0.create(name).map(Interleaved)
    }

    fn open(&self, name: &str) -> io::Result<Self::File> {
        self.0.open(name).map(Interleaved)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn exchange(&self, one: &str, other: &str) -> io::Result<()> {
        self.0.exchange(one, other)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.after_switch().remove(name)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.after_switch().list()
    }

    fn sync_dir(&self) -> io::Result<()> {
        self.after_switch().sync_dir()
    }

    fn page_bytes(&self) -> u64 {
        self.0.page_bytes()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.after_switch().free_bytes()
    }
}

impl<F: File> File for Interleaved<F> {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn page_bytes(&self) -> u64 {
        self.0.page_bytes()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.after_switch().read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.after_switch().write_at(offset, bytes)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.after_switch().truncate(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.after_switch().sync()
    }

    fn pause_before_retry(&self) {}
}
