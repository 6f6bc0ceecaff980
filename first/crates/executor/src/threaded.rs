//! An executor with a thread for each lane, one for the scribe and one for the keeper.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use gridlog_protocol::replica::{Event, Job, Outcome, Question, Round};
use gridlog_protocol::{NodeId, StateMachine, Ticket};
use gridlog_storage::Fs;
use parking_lot::Mutex;

use crate::Setup;
use crate::keeper::{Keeper, Step};
use crate::lanes::{Lanes, merge};
use crate::scribe::{Need, Scribe};

const SAVE_INTERVAL: Duration = Duration::from_millis(100);
/// How often the keeper looks whether a compaction is due.
const KEEPER_INTERVAL: Duration = Duration::from_millis(250);
/// Doing a round this small takes less time than waking the lanes for it.
const SMALL_ROUND_BYTES: usize = 2 << 10;

/// The role bounds the jobs that it has outstanding, so the queues here need no bounds of their own.
pub struct Threaded {
    /// Owns the queues: dropping it ends the threads.
    route: Option<Box<dyn Fn(Job) + Send>>,
    board: Arc<Board>,
    threads: Vec<JoinHandle<()>>,
}

/// What all the threads see.
struct Board {
    sink: Box<dyn Fn(io::Result<Event>) + Send + Sync>,
    unfinished_rounds: AtomicUsize,
    busy_nanos: Vec<AtomicU64>,
    stopping: AtomicBool,
}

/// A round on its way through the lanes. The last to finish reports for all.
struct Running {
    round: Arc<Round>,
    parts: Mutex<Vec<Outcome>>,
}

struct Crew<S, F: Fs> {
    lanes: Arc<Lanes<S>>,
    scribe: Arc<Scribe<F>>,
    board: Arc<Board>,
}

impl Threaded {
    /// `sink` is called from any thread, even within [`submit`](Self::submit), and must not block.
    /// After an error the process must stop.
    pub fn spawn<S: StateMachine, F: Fs>(
        fs: F,
        setup: Setup,
        sink: impl Fn(io::Result<Event>) + Send + Sync + 'static,
    ) -> io::Result<Threaded> {
        let keeper = Keeper::<S, F>::new(fs, &setup, true);
        let board = Arc::new(Board {
            sink: Box::new(sink),
            unfinished_rounds: AtomicUsize::new(0),
            busy_nanos: (0..setup.lanes).map(|_| AtomicU64::new(0)).collect(),
            stopping: AtomicBool::new(false),
        });
        let (lanes, scribe) = (keeper.lanes.clone(), keeper.scribe.clone());
        let crew = Arc::new(Crew { lanes, scribe, board: board.clone() });

        let mut threads = Vec::new();
        let mut lanes = Vec::new();
        for index in 0..setup.lanes {
            let work = move |crew: &Crew<S, F>, rounds| crew.run_lane(index, rounds);
            lanes.push(crew.hire(format!("lane-{index}"), &mut threads, work)?);
        }
        let scribe = crew.hire("journal".to_owned(), &mut threads, Crew::run_scribe)?;
        let work = move |crew: &Crew<S, F>, jobs| crew.run_keeper(keeper, jobs);
        let keeper = crew.hire("compaction".to_owned(), &mut threads, work)?;

        // A send fails only if its thread has ended with an error, which the sink has been given.
        let route = move |job| match job {
            Job::Run(round) => crew.start(round, &lanes),
            Job::Answer { to, ticket, question } => _ = scribe.send((to, ticket, question)),
            Job::Hold(held) => crew.scribe.held.store(held, Relaxed),
            Job::Load | Job::Wipe | Job::Plan { .. } | Job::Store { .. } => _ = keeper.send(job),
        };
        Ok(Threaded { route: Some(Box::new(route)), board, threads })
    }

    /// Never waits for the disk or for another thread's work.
    pub fn submit(&self, job: Job) {
        if let Some(route) = &self.route {
            route(job);
        }
    }

    /// How long each lane's thread has worked so far.
    pub fn busy(&self) -> Vec<Duration> {
        self.board.busy_nanos.iter().map(|it| Duration::from_nanos(it.load(Relaxed))).collect()
    }
}

impl Drop for Threaded {
    fn drop(&mut self) {
        self.board.stopping.store(true, Relaxed);
        self.route = None;
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}

impl<S: StateMachine, F: Fs> Crew<S, F> {
    /// Starts a thread, and gives its queue.
    fn hire<T: Send + 'static>(
        self: &Arc<Self>,
        name: String,
        threads: &mut Vec<JoinHandle<()>>,
        work: impl FnOnce(&Self, Receiver<T>) -> io::Result<()> + Send + 'static,
    ) -> io::Result<Sender<T>> {
        let (sender, receiver) = mpsc::channel();
        let crew = self.clone();
        threads.push(thread::Builder::new().name(name).spawn(move || {
            if let Err(error) = work(&crew, receiver)
                && !crew.board.stopping.load(Relaxed)
            {
                (crew.board.sink)(Err(error));
            }
        })?);
        Ok(sender)
    }

    fn start(&self, round: Arc<Round>, lanes: &[Sender<Arc<Running>>]) {
        let alone = self.board.unfinished_rounds.fetch_add(1, AcqRel) == 0;
        if alone && !round.repeat_halves && round.size_bytes() <= SMALL_ROUND_BYTES {
            return self.finish(&round, self.lanes.run_all(&round));
        }
        let parts = Mutex::new(Vec::with_capacity(lanes.len()));
        let running = Arc::new(Running { round, parts });
        lanes.iter().for_each(|lane| _ = lane.send(running.clone()));
    }

    /// Rounds get here in order, because whoever finishes one has its part of the next still to do.
    fn finish(&self, round: &Round, outcome: Outcome) {
        self.scribe.offer(&round.slots);
        self.emit(Event::Ran(outcome));
        self.board.unfinished_rounds.fetch_sub(1, AcqRel);
    }

    fn run_lane(&self, index: usize, rounds: Receiver<Arc<Running>>) -> io::Result<()> {
        for running in rounds {
            let start = Instant::now();
            let part = self.lanes.run(index, &running.round);
            let mut parts = running.parts.lock();
            parts.push(part);
            if parts.len() == self.lanes.count() {
                self.finish(&running.round, merge(std::mem::take(&mut parts)));
            }
            self.board.busy_nanos[index].fetch_add(start.elapsed().as_nanos() as u64, Relaxed);
        }
        Ok(())
    }

    fn run_scribe(&self, questions: Receiver<(NodeId, Ticket, Question)>) -> io::Result<()> {
        let mut next_save = Instant::now();
        loop {
            if Instant::now() >= next_save {
                next_save = Instant::now() + SAVE_INTERVAL;
                self.scribe.save()?.into_iter().for_each(|saved| self.emit(Event::Saved(saved)));
            }
            match questions.recv_timeout(next_save.saturating_duration_since(Instant::now())) {
                Ok((to, ticket, question)) => {
                    let answer = self.scribe.answer(question)?;
                    self.emit(Event::Answered { to, ticket, answer });
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return self.scribe.save().map(drop),
            }
        }
    }

    fn run_keeper(&self, mut keeper: Keeper<S, F>, jobs: Receiver<Job>) -> io::Result<()> {
        let mut wait = KEEPER_INTERVAL;
        loop {
            match jobs.recv_timeout(wait) {
                Ok(job) => keeper.run(job)?.into_iter().for_each(|event| self.emit(event)),
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
                Err(RecvTimeoutError::Timeout) => {
                    let mut since = Instant::now();
                    let step =
                        keeper.compact(&mut |bytes, need| self.pace(bytes, need, &mut since));
                    wait = match step? {
                        Step::Wrote => Duration::ZERO,
                        Step::Idle => KEEPER_INTERVAL,
                        Step::DiskFull => KEEPER_INTERVAL * 8,
                    };
                }
            }
        }
    }

    /// Waits until `bytes`, written `since` then, have taken as long as they should.
    fn pace(&self, bytes: u64, need: Need, since: &mut Instant) -> io::Result<()> {
        if self.board.stopping.load(Relaxed) {
            return Err(io::Error::other("the replica is stopping"));
        }
        if need != Need::Urgent {
            let rate = self.scribe.tuning.compaction_bytes_per_second as f64;
            let share = Duration::from_secs_f64(bytes as f64 / rate);
            thread::sleep(share.saturating_sub(since.elapsed()));
        }
        *since = Instant::now();
        Ok(())
    }

    fn emit(&self, event: Event) {
        (self.board.sink)(Ok(event));
    }
}
