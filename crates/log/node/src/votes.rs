//! The thread that writes an acceptor's votes.

use std::io;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use gridlog_protocol::disk::{DiskEvent, DiskJob, Recovered};
use gridlog_storage::{RealFs, VoteLog, VoteLogError, VoteLogOptions, VoteLogOwner};

use crate::inbox::News;
use crate::neighbours::Neighbours;

const TEND_PERIOD: Duration = Duration::from_millis(100);
const ROOM_PERIOD: Duration = Duration::from_secs(1);

/// Dropping it waits for the last write, so that none outlives the data folder's lock.
pub struct VoteWriter {
    round: Vec<DiskJob>,
    rounds: Option<Sender<Vec<DiskJob>>>,
    thread: Option<JoinHandle<()>>,
}

/// Opens the log. If its last records must be copied and the disk is full, this waits for room, as
/// a running acceptor does.
pub fn open(
    data: &RealFs,
    owner: VoteLogOwner,
) -> Result<(VoteLog<RealFs>, Recovered), VoteLogError> {
    loop {
        match VoteLog::open(data, owner, VoteLogOptions::default(), rand::random()) {
            Err(VoteLogError::NoRoom) => {
                tracing::error!("the disk is full; this acceptor will start once it has some room");
                thread::sleep(ROOM_PERIOD);
            }
            opened => return opened,
        }
    }
}

impl VoteWriter {
    pub fn spawn(
        log: VoteLog<RealFs>,
        data: &RealFs,
        post: impl Fn(News) + Send + 'static,
    ) -> io::Result<VoteWriter> {
        let (rounds, queue) = mpsc::channel();
        let neighbours = Neighbours::watch(data.path().into())?;
        let thread = thread::Builder::new().name("votes".into()).spawn(move || {
            // After a failed sync nobody knows what the disk holds, so there is no second try.
            if let Err(error) = write(log, &neighbours, &queue, &post) {
                post(News::Failed(error.into()));
            }
        })?;
        Ok(VoteWriter { round: Vec::new(), rounds: Some(rounds), thread: Some(thread) })
    }

    pub fn push(&mut self, job: DiskJob) {
        self.round.push(job);
    }

    /// Hands over a round's jobs together, so that the first does not get a sync to itself.
    pub fn flush(&mut self) {
        if let Some(rounds) = self.rounds.as_ref().filter(|_| !self.round.is_empty()) {
            // If the thread has gone, its reason is in the inbox.
            _ = rounds.send(std::mem::take(&mut self.round));
        }
    }
}

impl Drop for VoteWriter {
    fn drop(&mut self) {
        self.rounds = None;
        _ = self.thread.take().map(JoinHandle::join);
    }
}

fn write(
    mut log: VoteLog<RealFs>,
    neighbours: &Neighbours,
    queue: &Receiver<Vec<DiskJob>>,
    post: &impl Fn(News),
) -> Result<(), VoteLogError> {
    let report = |began: Instant, events: Vec<DiskEvent>| {
        if !events.is_empty() {
            post(News::Disk(events, began.elapsed()));
        }
    };
    let mut jobs = Vec::new();
    loop {
        if jobs.is_empty() {
            match queue.recv_timeout(TEND_PERIOD) {
                Ok(round) => jobs = round,
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return log.close(),
            }
        }
        // All that came during the last sync shares the next.
        jobs.extend(queue.try_iter().flatten());
        let (began, commits) = (Instant::now(), jobs.iter().any(DiskJob::is_write));
        let events = log.run_pipelined(jobs.drain(..))?;
        let has_synced = events.iter().any(|event| matches!(event, DiskEvent::Synced(_)));
        if commits && (has_synced || log.has_unmarked_write()) {
            log.observe_commit_time(began.elapsed());
        }
        report(began, events);
        // The commit's mark gets a sync to itself only if no other commit is waiting.
        jobs.extend(queue.try_iter().flatten());
        if !jobs.iter().any(DiskJob::is_write) {
            report(Instant::now(), log.run([])?);
        }
        log.leave_room_for_file(neighbours.needed_bytes());
        report(Instant::now(), log.tend()?);
    }
}

#[cfg(test)]
mod tests {
    use gridlog_protocol::disk::Record;
    use gridlog_protocol::{Ballot, Ticket};

    use super::*;

    #[test]
    fn dropping_the_writer_waits_for_its_last_write() {
        let root = tempfile::tempdir().unwrap();
        let (data, owner) = (RealFs::new(root.path()).unwrap(), VoteLogOwner::default());
        let (post, inbox) = mpsc::channel();
        let mut writer = VoteWriter::spawn(open(&data, owner).unwrap().0, &data, move |news| {
            _ = post.send(news)
        })
        .unwrap();
        let ballot = Ballot { round: 7, ..Ballot::default() };
        writer.push(DiskJob::Write(Ticket(1), vec![Record::Promise(ballot)]));
        writer.flush();
        drop(writer);
        inbox.try_iter().for_each(drop);
        assert!(matches!(inbox.try_recv(), Err(mpsc::TryRecvError::Disconnected)), "it runs on");
        assert_eq!(open(&data, owner).unwrap().1.promised, ballot);
    }
}
