//! The thread that writes an acceptor's votes.

use std::io;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;

use gridlog_protocol::disk::{DiskEvent, DiskJob};
use gridlog_storage::{RealFs, VoteLog, VoteLogError};

use crate::inbox::{News, Post};

const TEND_PERIOD: Duration = Duration::from_millis(100);

pub struct VoteWriter {
    round: Vec<DiskJob>,
    rounds: Sender<Vec<DiskJob>>,
}

impl VoteWriter {
    pub fn spawn(log: VoteLog<RealFs>, post: Post) -> io::Result<VoteWriter> {
        let (rounds, queue) = mpsc::channel();
        std::thread::Builder::new().name("votes".into()).spawn(move || {
            // After a failed sync nobody knows what the disk holds, so there is no second try.
            if let Err(error) = write(log, &queue, &post) {
                post.send(News::Failed(error.into()));
            }
        })?;
        Ok(VoteWriter { round: Vec::new(), rounds })
    }

    pub fn push(&mut self, job: DiskJob) {
        self.round.push(job);
    }

    /// Hands over a round's jobs together, so that the first does not get a sync to itself.
    pub fn flush(&mut self) {
        if !self.round.is_empty() {
            // If the thread has gone, its reason is in the inbox.
            _ = self.rounds.send(std::mem::take(&mut self.round));
        }
    }
}

fn write(
    mut log: VoteLog<RealFs>,
    queue: &Receiver<Vec<DiskJob>>,
    post: &Post,
) -> Result<(), VoteLogError> {
    let report = |events: Vec<DiskEvent>| events.into_iter().for_each(|e| post.send(News::Disk(e)));
    loop {
        match queue.recv_timeout(TEND_PERIOD) {
            // All that came during the last sync shares the next.
            Ok(first) => report(log.run(first.into_iter().chain(queue.try_iter().flatten()))?),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        }
        report(log.tend()?);
    }
}
