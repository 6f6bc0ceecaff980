//! The little that storage asks of a file system.

mod memory;
mod real;
mod stream;

use std::io;

pub use memory::{MemFile, MemFs, Snapshot};
pub use real::{RealFile, RealFs};
pub use stream::{Reader, Writer};

/// One folder. Clones refer to the same one.
///
/// A name that was created, renamed or removed is durable only after [`sync_dir`](Fs::sync_dir).
/// Until then a crash may keep any of those changes without the others.
pub trait Fs: Clone + Send + Sync + 'static {
    type File: File;

    /// A folder inside this one, durably made if it is missing.
    fn folder(&self, name: &str) -> io::Result<Self>;

    /// A new empty file, in place of any of that name.
    fn create(&self, name: &str) -> io::Result<Self::File>;

    /// Opens a file for reading and writing. It stays usable if it is renamed or removed.
    fn open(&self, name: &str) -> io::Result<Self::File>;

    /// Replaces `to`, atomically.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    fn remove(&self, name: &str) -> io::Result<()>;

    /// The names of the files, sorted.
    fn list(&self) -> io::Result<Vec<String>>;

    fn sync_dir(&self) -> io::Result<()>;

    /// How much more the disk can take.
    fn free_bytes(&self) -> io::Result<u64>;

    /// The whole of a small file, if it exists.
    fn read_file(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        match self.open(name) {
            Ok(file) => file.read_all().map(Some),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Durably replaces a small file. A crash leaves the old contents or the new.
    fn replace_file(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        let draft = format!("{name}.draft");
        let file = self.create(&draft)?;
        file.write_at(0, contents)?;
        file.sync()?;
        self.rename(&draft, name)?;
        self.sync_dir()
    }
}

/// An open file.
///
/// Writes are durable only after [`sync`](File::sync). Until then a crash may keep any parts of
/// them, in any order. It never harms bytes that were not written.
pub trait File: Send + Sync + 'static {
    fn size(&self) -> io::Result<u64>;

    /// Fills `buffer`, or as much of it as the file has bytes for, and says how much that was.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize>;

    /// Writes all of `bytes`. On a full disk the error is [`io::ErrorKind::StorageFull`], and some
    /// may have been written.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Cuts the file down to `size`.
    fn truncate(&self, size: u64) -> io::Result<()>;

    /// After an error nothing is known about unsynced writes, and trying again proves nothing.
    fn sync(&self) -> io::Result<()>;

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        self.write_at(self.size()?, bytes)
    }

    fn read_all(&self) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.size()? as usize];
        let read = self.read_at(0, &mut bytes)?;
        bytes.truncate(read);
        Ok(bytes)
    }
}

/// Whether an error means only that there is no room.
pub fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}
