//! The checkpointer's thread, which does the jobs that change the disk and paces checkpoints.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use gridlog_protocol::StateMachine;
use gridlog_storage::Fs;

use super::{Crew, Queues, Task, Work};
use crate::allocator::return_free_memory;
use crate::checkpoint::checkpointer::{Checkpointer, Step};
use crate::checkpoint::plan::Haste;
use crate::job::Job;
use crate::sync::mpsc::{self, Receiver, RecvTimeoutError};
use crate::sync::{Instant, thread};

/// How often the checkpointer checks whether a checkpoint is due.
const CHECKPOINTER_INTERVAL: Duration = Duration::from_millis(250);
/// How often a manifest that waits for a save looks whether that has come.
const SAVE_RETRY: Duration = Duration::from_millis(20);
/// How long to wait before trying a checkpoint again on a disk that was full.
const FULL_DISK_RETRY: Duration = Duration::from_secs(2);
/// The most jobs that are done before a checkpoint step that is due.
const JOBS_BETWEEN_STEPS: usize = 64;
/// A checkpoint that yields works for one part of the time in this many, but is at most so many times
/// slower than usual.
const YIELD: u32 = 6;

impl<S: StateMachine, F: Fs> Crew<S, F> {
    /// Alternates between jobs and checkpointing, so that neither can starve the other. The next
    /// checkpoint step has a deadline of its own, which the arrival of a job does not move.
    pub(super) fn run_checkpointer(
        &self,
        mut checkpointer: Checkpointer<S, F>,
        jobs: Receiver<Job>,
        lanes: &Queues,
    ) -> io::Result<()> {
        let mut next_step = Instant::now() + CHECKPOINTER_INTERVAL;
        loop {
            self.board.is_move_waiting.store(false, Relaxed);
            match jobs.recv_timeout(next_step.saturating_duration_since(Instant::now())) {
                Ok(first) => {
                    let waiting = jobs.try_iter().take(JOBS_BETWEEN_STEPS - 1);
                    for job in std::iter::once(first).chain(waiting) {
                        let is_load = matches!(job, Job::Load);
                        if is_load {
                            release_old_state(lanes);
                            (self.board.place)(Work::Load);
                        }
                        checkpointer.run(job)?.into_iter().for_each(|event| self.emit(event));
                        if is_load {
                            (self.board.place)(Work::Other);
                        }
                        checkpointer.take_alarm().into_iter().for_each(|event| self.emit(event));
                    }
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            }
            if Instant::now() >= next_step {
                if checkpointer.release.take_turn() {
                    release_old_state(lanes);
                }
                let pause = self.checkpoint_step(&mut checkpointer)?;
                checkpointer.take_alarm().into_iter().for_each(|event| self.emit(event));
                next_step = Instant::now() + pause;
            }
        }
    }

    /// Writes one file of a checkpoint, if one is due, and returns the pause before the next step.
    fn checkpoint_step(&self, checkpointer: &mut Checkpointer<S, F>) -> io::Result<Duration> {
        let mut since = Instant::now();
        Ok(
            match checkpointer
                .checkpoint(&mut |bytes, haste| self.pace(bytes, haste, &mut since))?
            {
                Step::Wrote => Duration::ZERO,
                Step::AwaitsSave => SAVE_RETRY,
                Step::Idle => CHECKPOINTER_INTERVAL,
                Step::DiskFull => FULL_DISK_RETRY,
            },
        )
    }

    /// Limits a checkpoint's write rate, by sleeping until `bytes` have taken their share of time.
    /// It does not sleep while a migration, an audit or the lanes are waiting for the checkpoint.
    fn pace(&self, bytes: u64, haste: Haste, since: &mut Instant) -> io::Result<()> {
        if self.board.stopping.load(Relaxed) {
            return Err(io::Error::other("the replica is stopping"));
        }
        let usual = self.journal_writer.tuning.checkpoint_bytes_per_second;
        let journal = self.board.journal_bytes_per_second.load(Relaxed);
        let at = |rate: u64| Duration::from_secs_f64(bytes as f64 / rate as f64);
        let share = match haste {
            Haste::Leading(lead) => Some(at(usual.max(journal * lead))),
            Haste::Yielding if journal < usual => Some(at(usual)),
            Haste::Yielding => Some((since.elapsed() * YIELD).clamp(at(usual), at(usual) * YIELD)),
            Haste::Utmost => None,
        };
        if let Some(share) = share
            && !self.board.is_move_waiting.load(Relaxed)
            && !self.journal_writer.copy_guard.is_tripped()
        {
            thread::sleep(share.saturating_sub(since.elapsed()));
        }
        *since = Instant::now();
        Ok(())
    }
}

/// Returns the memory of state that has been discarded or has left. No other thread can use the pages
/// that the lanes' threads own, so a load would otherwise hold the old state beside the new.
fn release_old_state(lanes: &Queues) {
    let (done, reports) = mpsc::channel();
    let asked = lanes.iter().filter(|lane| lane.send(Task::ReleaseMemory(done.clone())).is_ok());
    (0..asked.count()).for_each(|_| _ = reports.recv());
    return_free_memory();
}
