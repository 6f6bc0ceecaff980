//! The little that storage asks of a file system.

mod memory;
mod reader;
mod real;
mod retry;

use std::{io, thread};

pub use memory::{MemFile, MemFs, PageFault, Snapshot};
pub use reader::Reader;
pub use real::{RealFile, RealFs, make_folder};
pub use retry::{RetryingReader, read_around_errors, read_with_retries};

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

    /// Swaps the names of two files, atomically. Not every file system can.
    fn exchange(&self, one: &str, other: &str) -> io::Result<()>;

    fn remove(&self, name: &str) -> io::Result<()>;

    /// The names of the files, sorted.
    fn list(&self) -> io::Result<Vec<String>>;

    fn sync_dir(&self) -> io::Result<()>;

    /// Syncs these files, and the folder too if `and_folder`, all at once and in no order. It takes
    /// about as long as one sync. After an error, any of them may have failed.
    fn sync_together(&self, files: &[&Self::File], and_folder: bool) -> io::Result<()> {
        let sync = |file: Option<&Self::File>| file.map_or_else(|| self.sync_dir(), File::sync);
        let mut all = files.iter().copied().map(Some).chain(and_folder.then_some(None));
        let Some(first) = all.next() else { return Ok(()) };
        thread::scope(|scope| {
            let spawn = |it| (it, thread::Builder::new().spawn_scoped(scope, move || sync(it)));
            let others = Vec::from_iter(all.map(spawn));
            sync(first)?;
            others.into_iter().try_for_each(|(it, thread)| match thread {
                Ok(thread) => thread.join().expect("a sync does not panic"),
                Err(_) => sync(it),
            })
        })
    }

    /// The unit in which files are written to the disk. See [`File`].
    fn page_bytes(&self) -> u64;

    /// How much more the disk can take.
    fn free_bytes(&self) -> io::Result<u64>;

    /// Asks that the files which are made here from now on be overwritten in place, and so need no
    /// more room for that. Most file systems do so anyway, and some cannot.
    fn overwrite_in_place(&self) {}

    /// Whether this file was made before that took effect, so that a new one would do better.
    fn is_copied_on_write(&self, _name: &str) -> bool {
        false
    }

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
        self.replace_files(&[(name, contents)])
    }

    /// The same for several, in the time that one takes. A crash may replace any without the others.
    fn replace_files(&self, files: &[(&str, &[u8])]) -> io::Result<()> {
        let mut drafts = Vec::new();
        for (name, contents) in files {
            let draft = self.create(&format!("{name}.draft"))?;
            draft.write_at(0, contents)?;
            drafts.push(draft);
        }
        self.sync_together(&Vec::from_iter(&drafts), false)?;
        files.iter().try_for_each(|(name, _)| self.rename(&format!("{name}.draft"), name))?;
        self.sync_dir()
    }
}

/// An open file.
///
/// Writes are durable only after [`sync`](File::sync). Until then a crash may keep any parts of
/// them, in any order. It may also garble each page that was written to, or make it unreadable,
/// with all that the page held before. It never harms other pages. So a page that holds something
/// synced must not be written again.
pub trait File: Send + Sync + 'static {
    fn size(&self) -> io::Result<u64>;

    /// As [`Fs::page_bytes`].
    fn page_bytes(&self) -> u64;

    /// Fills `buffer`, or as much of it as the file has bytes for, and says how much that was.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize>;

    /// Writes all of `bytes`. On a full disk the error is [`io::ErrorKind::StorageFull`], and some
    /// may have been written.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Cuts the file down to `size`.
    fn truncate(&self, size: u64) -> io::Result<()>;

    /// After an error nothing is known about unsynced writes, and trying again proves nothing.
    /// They may stay readable for a time, even to the next process, and yet never become durable.
    /// The same goes for the size that they gave the file, until its last page is written again.
    fn sync(&self) -> io::Result<()>;

    /// Waits for a passing fault to end, before a read that failed is tried again.
    fn pause_before_retry(&self);

    /// Waits a while after a write has found no room. Says whether to try again.
    fn wait_for_room(&self) -> bool {
        false
    }

    /// Writes over bytes that the file already has. That needs room only where blocks are copied on
    /// write, and then waits for it. Unlike a sync, a write that was refused can be repeated.
    fn overwrite(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        loop {
            match self.write_at(offset, bytes) {
                Err(error) if is_out_of_space(&error) && self.wait_for_room() => {}
                outcome => return outcome,
            }
        }
    }

    /// Hints that what has been synced will not be read soon, and need not stay in memory.
    fn evict(&self) {}

    /// The same for the bytes before `offset` only, which leaves what the system has read ahead.
    fn evict_before(&self, _offset: u64) {}

    /// Hints that no more should be read than is asked for. The system may otherwise read many
    /// megabytes ahead, while others' syncs wait.
    fn read_sparingly(&self) {}

    /// Hints that these bytes will soon be read, so that the disk can fetch them meanwhile.
    fn prefetch(&self, _offset: u64, _bytes: u64) {}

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

/// Whether an error is `EIO`, which a read gives for a page that the medium has lost.
pub fn is_unreadable(error: &io::Error) -> bool {
    error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error())
}

fn unreadable() -> io::Error {
    rustix::io::Errno::IO.into()
}
