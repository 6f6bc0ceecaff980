//! The threads of a process that wait for a slow or stalled disk.
//!
//! Their work is done at once, as in any world. What they report is held back for as long as the
//! syncs of that work take. A replica's lanes do not wait for the disk.

use std::collections::VecDeque;

use gridlog_protocol::Time;
use gridlog_replica::Event;

use super::process::{Exit, Input, Process};
use super::{Disk, Task};
use crate::env::Env;

#[derive(Clone, Copy)]
pub enum Thread {
    VoteLog,
    Checkpointer,
}

/// What one thread has yet to report, and when.
#[derive(Default)]
pub struct Reports {
    free_at: Time,
    held: VecDeque<(Time, Input)>,
}

impl Process {
    pub(super) fn free_at(&self, thread: Thread) -> Time {
        self.reports[thread as usize].free_at
    }

    /// Does some work, and holds back what that adds to the inbox.
    pub(super) fn work_on(
        &mut self,
        thread: Thread,
        disk: &mut Disk,
        env: &mut Env,
        work: impl FnOnce(&mut Process, &mut Disk, &mut Env) -> Result<(), Exit>,
    ) -> Result<(), Exit> {
        self.release_reports(env.now);
        let count = |disk: &Disk| disk.fs.syncs() + disk.fs.folder_syncs();
        let (syncs, earlier) = (count(disk), self.inbox.len());
        work(self, disk, env)?;
        let Some(lasting) = &env.lasting else { return Ok(()) };
        let (start, syncs) = (env.now.max(self.free_at(thread)), count(disk) - syncs);
        let done = lasting.hardware.synced_at(self.me(), start, syncs);
        if done <= env.now {
            return Ok(());
        }
        let reports = &mut self.reports[thread as usize];
        for input in self.inbox.split_off(earlier) {
            match &input {
                Input::Replica(event) if matches!(**event, Event::Ran(_) | Event::Replied(_)) => {
                    self.inbox.push_back(input);
                }
                _ => reports.held.push_back((done, input)),
            }
        }
        if std::mem::replace(&mut reports.free_at, done) < done {
            self.schedule(done, Task::Report, env);
        }
        Ok(())
    }

    pub(super) fn release_reports(&mut self, now: Time) {
        for reports in &mut self.reports {
            while let Some((_, input)) = reports.held.pop_front_if(|(at, _)| *at <= now) {
                self.inbox.push_back(input);
            }
        }
    }
}
