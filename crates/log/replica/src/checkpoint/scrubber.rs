//! Reads the checkpoint and the journal back from the disk, slowly and past the page cache.
//!
//! The log is trimmed on the strength of these files, and a running replica has no other reason to
//! read them. Without this, damage would lie unnoticed until a restart, by when the other copies
//! might be damaged too. The state in memory is sound, so a new checkpoint repairs what is found.

use std::io;

use gridlog_protocol::Slot;
use gridlog_protocol::wire::catch_up::FileInfo;
use gridlog_storage::Fs;
use gridlog_storage::checkpoint::{FileScrub, is_damage};

use super::journal_writer::JournalWriter;

/// A file costs a seek however small it is, so a step takes no more than this many.
const FILES_PER_STEP: usize = 16;

/// A step reads about [`Tuning::scrub_bytes`](crate::Tuning::scrub_bytes). The checkpointer takes one
/// whenever it has nothing to write.
pub(crate) enum Scrubber {
    /// How many steps have been left out since the last pass.
    Resting { steps: u32 },
    /// The files that are left of this pass, with the next at the end.
    Files { current: Option<FileScrub>, left: Vec<FileInfo> },
    /// The slots that are left of this pass.
    Journal { after: Slot, through: Slot },
}

impl Default for Scrubber {
    fn default() -> Scrubber {
        Scrubber::Resting { steps: 0 }
    }
}

impl Scrubber {
    pub fn step<F: Fs>(&mut self, disk: &JournalWriter<F>) -> io::Result<()> {
        let Some(durable) = disk.durable_unless_damaged() else {
            *self = Scrubber::default();
            return Ok(());
        };
        match self {
            Scrubber::Resting { steps } if *steps < disk.tuning.scrub_rest_steps => *steps += 1,
            Scrubber::Resting { .. } => {
                *self = Scrubber::Files { current: None, left: disk.files.list() };
            }
            Scrubber::Files { current, left } => match read_files(current, left, disk) {
                Ok(true) => {}
                Ok(false) => *self = Scrubber::Journal { after: Slot::default(), through: durable },
                Err(error) if is_damage(&error) => disk.on_spoiled(&error),
                Err(error) => return Err(error),
            },
            Scrubber::Journal { after, through } => match disk.verify_journal_after(*after)? {
                Some(reached) if reached < *through => *after = reached,
                _ => {
                    disk.on_scrubbed();
                    *self = Scrubber::default();
                }
            },
        }
        Ok(())
    }
}

/// Reads one step's share of the files, and says whether any are left.
fn read_files<F: Fs>(
    current: &mut Option<FileScrub>,
    left: &mut Vec<FileInfo>,
    disk: &JournalWriter<F>,
) -> io::Result<bool> {
    let mut budget = disk.tuning.scrub_bytes;
    for _ in 0..FILES_PER_STEP {
        let next = current.take().or_else(|| left.pop().map(FileScrub::new));
        let Some(mut file) = next else { return Ok(false) };
        if file.step(&disk.files, budget)? {
            *current = Some(file);
            break;
        }
        match u64::from(budget).checked_sub(file.info.bytes) {
            Some(rest @ 1..) => budget = rest as u32,
            _ => break,
        }
    }
    Ok(true)
}
