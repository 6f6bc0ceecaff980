//! An executor with no threads, clock or randomness, for a simulator to step.

use std::io;

use gridlog_protocol::StateMachine;
use gridlog_storage::Fs;

use crate::Setup;
use crate::checkpoint::checkpointer::{Checkpointer, Step};
use crate::job::{Event, Job};

/// An executor that does each job on the calling thread. An error is fatal: drop the executor and
/// create another, as a restart would.
pub struct Inline<S, F: Fs> {
    checkpointer: Checkpointer<S, F>,
}

impl<S: StateMachine, F: Fs> Inline<S, F> {
    pub fn new(fs: F, setup: Setup) -> Self {
        Inline { checkpointer: Checkpointer::new(fs, &setup, false) }
    }

    pub fn run(&mut self, job: Job) -> io::Result<Vec<Event>> {
        Ok(self.checkpointer.run(job)?.into_iter().chain(self.checkpointer.take_alarm()).collect())
    }

    /// Writes and syncs the journal, and balances the lanes. A node does both several times a
    /// second.
    pub fn save(&mut self) -> io::Result<Vec<Event>> {
        self.checkpointer.lanes.balance();
        let saved = self.checkpointer.journal_writer.save()?.map(Event::Saved);
        Ok(self.checkpointer.take_alarm().into_iter().chain(saved).collect())
    }

    /// Writes one file of a checkpoint, if one is under way or due, and returns whether it did.
    /// If it finds the state altered, the next job or save reports that.
    pub fn checkpoint(&mut self) -> io::Result<bool> {
        Ok(self.checkpointer.checkpoint(&mut |_, _| Ok(()))? == Step::Wrote)
    }
}
