//! The operating system's files.

use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fs, io};

use rustix::fs::{CWD, IFlags, RenameFlags, ioctl_getflags, ioctl_setflags, renameat_with};
use rustix::io::Errno;

use super::{File, Fs};

/// The block of common file systems, and the sector of common drives. Files are laid out by it, so
/// it does not depend on the machine.
const PAGE_BYTES: u64 = 4096;
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// The files of one folder share this many pauses in each period. A fault that has outlasted them is
/// unlikely to pass, and a wait for each of hundreds of files would take minutes.
const PAUSES_PER_PERIOD: u32 = 20;
const PAUSE_PERIOD: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
pub struct RealFs {
    path: Arc<Path>,
    pauses: Arc<Mutex<Pauses>>,
}

#[derive(Debug)]
pub struct RealFile {
    file: fs::File,
    pauses: Arc<Mutex<Pauses>>,
}

/// When the present period began, and how much of it has been taken.
#[derive(Debug, Default)]
struct Pauses {
    since: Option<Instant>,
    taken: u32,
    /// When the last that was taken ends.
    until: Option<Instant>,
}

impl Pauses {
    /// How long to pause. Threads that pause at the same time count once.
    fn take(&mut self, now: Instant) -> Duration {
        if self.since.is_none_or(|since| now >= since + PAUSE_PERIOD) {
            (self.since, self.taken) = (Some(now), 0);
        }
        let overlaps = self.until.is_some_and(|until| now < until);
        if !overlaps {
            if self.taken == PAUSES_PER_PERIOD {
                return Duration::ZERO;
            }
            (self.taken, self.until) = (self.taken + 1, Some(now + RETRY_PAUSE));
        }
        RETRY_PAUSE
    }
}

/// Makes a folder and those above it, with the usual permissions.
pub fn make_folder(path: &Path) -> io::Result<()> {
    create_folders(&mut fs::DirBuilder::new(), path)
}

/// A link to a disk that is not mounted fails as "File exists", so this names the link's target.
fn create_folders(builder: &mut fs::DirBuilder, path: &Path) -> io::Result<()> {
    builder.recursive(true).create(path).map_err(|error| {
        let missing =
            path.ancestors().map(|it| it.components().as_path()).filter(|it| !it.exists());
        match missing.filter_map(|link| Some((link, link.read_link().ok()?))).next() {
            None => match path.ancestors().find(|it| it.is_file()) {
                Some(file) => {
                    io::Error::other(format!("{} is a file, and not a folder", file.display()))
                }
                None => error,
            },
            Some((link, target)) => io::Error::other(format!(
                "{} is a link to {}, which does not exist; mount that disk, or make that folder",
                link.display(),
                target.display()
            )),
        }
    })
}

impl RealFs {
    /// The folder at `path`, durably made for its owner alone if it is missing.
    pub fn new(path: impl AsRef<Path>) -> io::Result<RealFs> {
        let path = std::path::absolute(path)?;
        let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
        create_folders(fs::DirBuilder::new().mode(0o700), &path)?;
        for parent in path.ancestors().skip(1).take(missing) {
            fs::File::open(parent)?.sync_all()?;
        }
        Ok(RealFs::existing(path))
    }

    /// The folder at `path`, which is not made if it is missing.
    pub fn existing(path: impl AsRef<Path>) -> RealFs {
        RealFs { path: path.as_ref().into(), pauses: Arc::default() }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    fn adopt(&self, file: fs::File) -> RealFile {
        RealFile { file, pauses: self.pauses.clone() }
    }
}

impl Fs for RealFs {
    type File = RealFile;

    fn folder(&self, name: &str) -> io::Result<RealFs> {
        RealFs::new(self.path.join(name))
    }

    fn create(&self, name: &str) -> io::Result<RealFile> {
        // Unlinked rather than truncated, since somebody may still be reading the old one.
        match self.remove(name) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => fs::File::create_new(self.path.join(name)).map(|file| self.adopt(file)),
        }
    }

    fn open(&self, name: &str) -> io::Result<RealFile> {
        Ok(self.adopt(fs::File::options().read(true).write(true).open(self.path.join(name))?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn exchange(&self, one: &str, other: &str) -> io::Result<()> {
        let (one, other) = (self.path.join(one), self.path.join(other));
        match renameat_with(CWD, one, CWD, other, RenameFlags::EXCHANGE) {
            Err(Errno::INVAL | Errno::NOSYS) => Err(io::ErrorKind::Unsupported.into()),
            exchanged => Ok(exchanged?),
        }
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            if !entry.file_type()?.is_dir() {
                names.push(entry.file_name().to_string_lossy().into_owned());
            }
        }
        names.sort();
        Ok(names)
    }

    fn sync_dir(&self) -> io::Result<()> {
        fs::File::open(&self.path)?.sync_all()
    }

    fn page_bytes(&self) -> u64 {
        PAGE_BYTES
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let disk = rustix::fs::statvfs(&*self.path)?;
        Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    /// Only btrfs has this flag, which new files inherit.
    fn overwrite_in_place(&self) {
        if let Ok(folder) = fs::File::open(&self.path)
            && let Ok(flags) = ioctl_getflags(&folder)
            && !flags.contains(IFlags::NOCOW)
        {
            _ = ioctl_setflags(&folder, flags | IFlags::NOCOW);
        }
    }

    fn is_copied_on_write(&self, name: &str) -> bool {
        let has_flag = |path: &Path| {
            Some(ioctl_getflags(fs::File::open(path).ok()?).ok()?.contains(IFlags::NOCOW))
        };
        has_flag(&self.path) == Some(true) && has_flag(&self.path.join(name)) == Some(false)
    }
}

impl File for RealFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn page_bytes(&self) -> u64 {
        PAGE_BYTES
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let mut filled = 0;
        while filled < buffer.len() {
            match self.file.read_at(&mut buffer[filled..], offset + filled as u64) {
                Ok(0) => break,
                Ok(read) => filled += read,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(filled)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.file.set_len(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn pause_before_retry(&self) {
        let pause = self.pauses.lock().expect("nothing panics under it").take(Instant::now());
        std::thread::sleep(pause);
    }

    fn wait_for_room(&self) -> bool {
        tracing::error!(
            "the disk is full, and copies blocks on write; waiting until it has some room"
        );
        std::thread::sleep(RETRY_PAUSE);
        true
    }

    #[cfg(target_os = "linux")]
    fn evict(&self) {
        _ = rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed);
    }

    #[cfg(target_os = "linux")]
    fn evict_before(&self, offset: u64) {
        if let bytes @ Some(_) = std::num::NonZero::new(offset) {
            _ = rustix::fs::fadvise(&self.file, 0, bytes, rustix::fs::Advice::DontNeed);
        }
    }

    #[cfg(target_os = "linux")]
    fn read_sparingly(&self) {
        _ = rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::Random);
    }

    #[cfg(target_os = "linux")]
    fn prefetch(&self, offset: u64, bytes: u64) {
        if let bytes @ Some(_) = std::num::NonZero::new(bytes) {
            _ = rustix::fs::fadvise(&self.file, offset, bytes, rustix::fs::Advice::WillNeed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_files_of_a_folder_wait_ten_seconds_in_a_minute_however_many_threads_read_them() {
        let (mut pauses, start) = (Pauses::default(), Instant::now());
        for minute in [start, start + PAUSE_PERIOD] {
            let mut now = minute;
            for _ in 0..1000 {
                let [one, other] = [pauses.take(now), pauses.take(now)];
                assert_eq!(one, other);
                now += one;
            }
            assert_eq!(now - minute, Duration::from_secs(10));
        }
    }
}
