//! An executor with no threads, clock or randomness, for a simulator to step.

use std::io;

use gridlog_protocol::StateMachine;
use gridlog_protocol::replica::{Event, Job};
use gridlog_storage::Fs;

use crate::Setup;
use crate::keeper::{Keeper, Step};

/// After any error the process must stop: drop this, and make another.
pub struct Inline<S, F: Fs> {
    keeper: Keeper<S, F>,
}

impl<S: StateMachine, F: Fs> Inline<S, F> {
    pub fn new(fs: F, setup: Setup) -> Self {
        Inline { keeper: Keeper::new(fs, &setup, false) }
    }

    pub fn run(&mut self, job: Job) -> io::Result<Vec<Event>> {
        Ok(self.keeper.run(job)?.into_iter().collect())
    }

    /// Writes and syncs the journal. A node does this several times a second.
    pub fn save(&mut self) -> io::Result<Vec<Event>> {
        Ok(self.keeper.scribe.save()?.map(Event::Saved).into_iter().collect())
    }

    /// Writes one file of a compaction, if one is under way or due, and says whether it did.
    pub fn compact(&mut self) -> io::Result<bool> {
        Ok(self.keeper.compact(&mut |_, _| Ok(()))? == Step::Wrote)
    }
}
