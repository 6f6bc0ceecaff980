//! Keeps an acceptor's [`ResumeRecord`] in the machine's memory, where it outlives the process.
//!
//! The record must never come back after it has been replaced. So it counts only on a file system
//! that is in memory, in a file that no other user can write, and where and when it was written: see
//! [`Stamp`]. A process keeps the file locked for as long as it lives, and replaces what it has
//! found before it answers anybody.

use std::fs::{self, File, Metadata, OpenOptions};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use gridlog_cluster::resume_records;
use gridlog_protocol::disk::ResumeRecord;
use gridlog_protocol::{Incarnation, codec};
use gridlog_storage::VoteLogOwner;
use rustix::fs::OFlags;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

const TMPFS_MAGIC: u64 = 0x0102_1994;
/// Every write lies within one page, so a killed process leaves no part of one.
const FILE_BYTES: usize = 4096;
/// How long the process may be held up between reading the clocks and writing a record.
const CLOCK_SLACK_MS: i64 = 250;

pub struct ResumeFile {
    file: File,
    place: Place,
}

/// One file in one boot of one machine.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Place {
    boot_id: String,
    device: u64,
    inode: u64,
}

/// Where and when a record was written.
#[derive(Serialize, Deserialize)]
struct Stamp {
    place: Place,
    wall_ms: i64,
    uptime_ms: i64,
}

impl Stamp {
    fn now(place: &Place) -> Stamp {
        let read = |clock| {
            let time = clock_gettime(clock);
            time.tv_sec * 1000 + time.tv_nsec / 1_000_000
        };
        Stamp {
            place: place.clone(),
            wall_ms: read(ClockId::Realtime),
            uptime_ms: read(ClockId::Monotonic),
        }
    }

    /// Whether `file` is no copy, and its machine shows no sign of having gone back in time.
    fn is_original(&self, file: &Metadata, now: &Stamp) -> bool {
        // No program can set this time, so a copy that is put back shows when that was done.
        let changed_ms = file.ctime() * 1000 + file.ctime_nsec() / 1_000_000;
        // A machine that was restored from a snapshot finds its wall clock behind, and steps it.
        let booted_ms = |stamp: &Stamp| stamp.wall_ms - stamp.uptime_ms;
        self.place == now.place
            && changed_ms - self.wall_ms <= CLOCK_SLACK_MS
            && (booted_ms(now) - booted_ms(self)).abs() <= CLOCK_SLACK_MS
    }
}

impl ResumeFile {
    /// Returns the file, and the record that the last process left in it. An acceptor can do without.
    pub fn claim(owner: VoteLogOwner) -> (Option<ResumeFile>, Option<ResumeRecord>) {
        let path = resume_records::path(owner.cluster, owner.node);
        let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id");
        match boot_id.and_then(|boot_id| ResumeFile::open(&path, boot_id)) {
            Ok((file, record)) => (Some(file), record),
            Err(error) => {
                let path = path.display();
                tracing::warn!(
                    "cannot use {path}: {error}; after a restart, this acceptor will need an election"
                );
                (None, None)
            }
        }
    }

    fn open(path: &Path, boot_id: String) -> io::Result<(ResumeFile, Option<ResumeRecord>)> {
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).mode(0o600);
        // Another user's lease on a file of this name must not hold up the start.
        let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK;
        let file = options.custom_flags(flags.bits() as i32).open(path)?;
        let (found, user) = (file.metadata()?, rustix::process::geteuid().as_raw());
        if !found.is_file()
            || found.uid() != user
            || found.mode() & 0o077 != 0
            || found.nlink() != 1
        {
            return Err(io::Error::other("it is not a private file of this user"));
        }
        if rustix::fs::fstatfs(&file)?.f_type as u64 != TMPFS_MAGIC {
            return Err(io::Error::other("it is not in memory"));
        }
        file.try_lock().map_err(|_| io::Error::other("another process of this node holds it"))?;
        let mut bytes = Vec::new();
        (&file).take(FILE_BYTES as u64).read_to_end(&mut bytes)?;
        let place = Place { boot_id, device: found.dev(), inode: found.ino() };
        let (found, now) = (file.metadata()?, Stamp::now(&place));
        let record = decode(&bytes).filter(|it| it.0.is_original(&found, &now)).map(|it| it.1);
        let file = ResumeFile { file, place };
        if record.is_none() {
            file.keep(None)?;
        }
        Ok((file, record))
    }

    pub fn keep(&self, record: Option<ResumeRecord>) -> io::Result<()> {
        let mut bytes = Vec::new();
        let stamp = Stamp::now(&self.place);
        let trailer = record.as_ref().and_then(|it| Some((stamp.uptime_ms, it.first_writer?)));
        codec::append(&(stamp, record, trailer), &mut bytes);
        assert!(bytes.len() <= FILE_BYTES, "a record fits its file");
        self.file.write_all_at(&bytes, 0)
    }
}

/// Release 0.2.0 writes no trailer, and leaves the end of a longer record. So a trailer repeats its record's time.
fn decode(mut bytes: &[u8]) -> Option<(Stamp, ResumeRecord)> {
    let (stamp, record) = codec::take::<(Stamp, Option<ResumeRecord>)>(&mut bytes).ok()?;
    let trailer = codec::take::<Option<(i64, Incarnation)>>(&mut bytes).ok().flatten();
    let first_writer = trailer.filter(|it| it.0 == stamp.uptime_ms).map(|it| it.1);
    Some((stamp, ResumeRecord { first_writer, ..record? }))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;
    use std::path::PathBuf;
    use std::thread::sleep;
    use std::time::Duration;

    use gridlog_protocol::disk::WriteId;
    use gridlog_protocol::{Ballot, Epoch, NodeId, Ticket};
    use tempfile::TempDir;

    use super::*;

    fn record() -> Option<ResumeRecord> {
        let synced = WriteId { incarnation: Incarnation(u64::MAX), ticket: Ticket(u64::MAX) };
        let (epoch, leader) = (Epoch(u32::MAX), NodeId(u32::MAX));
        let ballot = Ballot { epoch, round: u64::MAX, leader, incarnation: synced.incarnation };
        Some(ResumeRecord {
            name: ballot,
            ballots: vec![ballot; 32],
            epoch,
            synced,
            first_writer: Some(Incarnation(7)),
        })
    }

    fn take(path: &Path, boot_id: &str) -> io::Result<Option<ResumeRecord>> {
        ResumeFile::open(path, boot_id.into()).map(|(_, record)| record)
    }

    /// A file with a record, and the process's handle on it.
    fn written() -> (TempDir, PathBuf, ResumeFile) {
        let folder = tempfile::tempdir_in(resume_records::FOLDER).unwrap();
        let path = folder.path().join("record");
        let (file, found) = ResumeFile::open(&path, "boot".into()).unwrap();
        assert_eq!(found, None);
        file.keep(record()).unwrap();
        (folder, path, file)
    }

    #[test]
    fn a_record_is_given_only_once_its_writer_has_ended_and_until_it_is_replaced() {
        let (_folder, path, file) = written();
        assert!(take(&path, "boot").is_err());
        drop(file);
        assert_eq!(take(&path, "boot").unwrap(), record());
        let (file, found) = ResumeFile::open(&path, "boot".into()).unwrap();
        assert_eq!(found, record());
        file.keep(None).unwrap();
        drop(file);
        assert_eq!(take(&path, "boot").unwrap(), None);
    }

    #[test]
    fn a_record_from_another_boot_counts_for_nothing() {
        let (_folder, path, file) = written();
        drop(file);
        assert_eq!(take(&path, "another").unwrap(), None);
    }

    #[test]
    fn a_copy_of_a_record_counts_for_nothing_in_another_file_or_put_back_in_its_own() {
        let (folder, path, file) = written();
        let (copy, bytes) = (folder.path().join("copy"), fs::read(&path).unwrap());
        fs::copy(&path, &copy).unwrap();
        assert_eq!(take(&copy, "boot").unwrap(), None);

        drop(file);
        sleep(Duration::from_millis(2 * CLOCK_SLACK_MS as u64));
        fs::write(&path, bytes).unwrap();
        assert_eq!(take(&path, "boot").unwrap(), None);
    }

    #[test]
    fn a_record_counts_for_nothing_once_the_wall_clock_has_run_ahead_of_the_machine() {
        let (_folder, path, file) = written();
        let stamp = codec::take::<Stamp>(&mut &fs::read(&path).unwrap()[..]).unwrap();
        let (found, now) = (fs::metadata(&path).unwrap(), Stamp::now(&file.place));
        let later = Stamp { wall_ms: now.wall_ms + 9000, uptime_ms: now.uptime_ms + 9000, ..now };
        assert!(stamp.is_original(&found, &later));
        let restored = Stamp { wall_ms: later.wall_ms + 1000, ..later };
        assert!(!stamp.is_original(&found, &restored));
    }

    #[test]
    fn a_file_that_others_could_have_written_or_linked_to_is_refused() {
        let (folder, path, file) = written();
        drop(file);
        let link = folder.path().join("link");
        std::os::unix::fs::symlink(&path, &link).unwrap();
        assert!(take(&link, "boot").is_err());
        fs::set_permissions(&path, fs::Permissions::from_mode(0o666)).unwrap();
        assert!(take(&path, "boot").is_err());
    }
}
