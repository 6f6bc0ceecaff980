//! The threads that run the lanes, of which only as many are awake as the work needs.
//!
//! Waking a thread costs about as much as a dozen operations do, and a round often has no more than
//! that for each lane. So one thread runs a small round's lanes in turn. Another is woken when much
//! work is queued, or when some has waited for [`Tuning::lane_wait`](crate::Tuning::lane_wait).
//!
//! A round's size does not show how long it will take. So while rounds are coming, one sleeping
//! thread is the *standby*. It looks at the queue on a timer, and takes over work and replies that
//! are stuck behind a slow lane.

use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;

use super::work_queue::{Balancing, Work, WorkQueue};
use crate::Tuning;
use crate::allocator::collect_own_pages;
use crate::lanes::shared_reads::SharedReads;
use crate::sync::mpsc::{self, Receiver, Sender};
use crate::sync::{Instant, Mutex};

/// One thread is awake for each this many bytes of unfinished slots and reads.
const BYTES_PER_THREAD: usize = 48 << 10;
/// The standby's period, as a multiple of the time for which work may wait.
const STANDBY_PERIOD_IN_WAITS: u32 = 2;

/// It has as many threads as there are lanes. `R` is a round.
pub(super) struct Pool<R> {
    state: Mutex<State<R>>,
    signals: Vec<Sender<Signal>>,
    reply_wait: Duration,
    lane_wait: Duration,
}

/// A thread's end of the pool.
pub(super) struct Worker {
    pub number: usize,
    signals: Receiver<Signal>,
}

enum Signal {
    /// Look at the state. It may not have changed.
    Look,
    /// Release the memory of a state that has been discarded, and then report on this channel.
    ReleaseMemory(Sender<()>),
}

pub(super) enum Task<R> {
    Work(Work<R>),
    Help(Arc<SharedReads>),
    /// Send the replies of the lanes that have finished this round.
    Reply(R),
}

/// Invariant: whenever a task can start, some thread is awake. A thread goes to sleep only if it
/// finds none, and whoever adds one wakes a thread if all sleep.
struct State<R> {
    queue: WorkQueue<R>,
    /// An entry for each helper that a lane has asked for.
    wanted_help: Vec<Arc<SharedReads>>,
    /// Threads that sleep until they are woken. The last has the warmest cache, and is woken first.
    asleep: Vec<usize>,
    standby: Option<usize>,
    /// How many of the threads that are awake have a task. The others are about to look for one.
    working: usize,
    /// Whether a round has come since the standby last looked.
    has_new_round: bool,
    is_stopping: bool,
}

/// The threads that must be signalled once the lock has been released.
type Woken = SmallVec<[usize; 8]>;

enum Next<R> {
    Do(Task<R>),
    Sleep,
    StandBy,
    Stop,
}

impl<R: Clone> Pool<R> {
    pub fn new(lanes: usize, tuning: &Tuning) -> (Pool<R>, Vec<Worker>) {
        let (signals, receivers): (_, Vec<_>) = (0..lanes).map(|_| mpsc::channel()).unzip();
        let state = Mutex::new(State {
            queue: WorkQueue::new(lanes),
            wanted_help: Vec::new(),
            asleep: Vec::new(),
            standby: None,
            working: 0,
            has_new_round: false,
            is_stopping: false,
        });
        let Tuning { reply_wait, lane_wait, .. } = *tuning;
        let workers = (0..).zip(receivers).map(|(number, signals)| Worker { number, signals });
        (Pool { state, signals, reply_wait, lane_wait }, workers.collect())
    }

    pub fn submit(&self, round: R, bytes: usize, balancing: Balancing) {
        self.update(|state, now| {
            state.queue.push(round, bytes, balancing, now);
            state.has_new_round = true;
        });
    }

    /// How many threads have no work that they could start.
    pub fn spare_threads(&self) -> usize {
        self.state.lock().spare_threads(self.signals.len())
    }

    /// Has spare threads help with `reads`, at most one for each piece beyond the owner's first.
    pub fn ask_for_help(&self, reads: &Arc<SharedReads>) {
        let most = reads.pieces_left() - 1;
        self.update(|state, _| {
            let helpers = state.spare_threads(self.signals.len()).min(most);
            state.wanted_help.extend(std::iter::repeat_n(reads, helpers).cloned());
        });
    }

    /// Waits for the next task, after reporting that `finished` has been done. Returns `None` once
    /// the pool is stopping and nothing can start.
    pub fn next(&self, worker: &Worker, mut finished: Option<Task<R>>) -> Option<Task<R>> {
        loop {
            let next = self.update(|state, now| {
                finished.iter().for_each(|task| state.on_finished(task, now));
                self.choose(state, worker.number, now)
            });
            // A round may take long to free, so that is not done under the lock.
            finished = None;
            let signal = match next {
                Next::Do(task) => return Some(task),
                Next::Stop => return None,
                Next::Sleep => worker.signals.recv().ok(),
                Next::StandBy => {
                    worker.signals.recv_timeout(self.lane_wait * STANDBY_PERIOD_IN_WAITS).ok()
                }
            };
            if let Some(Signal::ReleaseMemory(done)) = signal {
                collect_own_pages();
                _ = done.send(());
            }
        }
    }

    /// For a thread that is blocked in a task, since the others may all be blocked too.
    pub fn take_held_replies(&self) -> Option<R> {
        self.state.lock().queue.take_overdue_replies(|_| true)
    }

    /// Has every thread give up its empty pages, and waits for that. No round may be unfinished.
    pub fn release_memory(&self) {
        let (done, reports) = mpsc::channel();
        let ask = |to: &&Sender<Signal>| to.send(Signal::ReleaseMemory(done.clone())).is_ok();
        (0..self.signals.iter().filter(ask).count()).for_each(|_| _ = reports.recv());
    }

    /// The threads end once they have finished the rounds that are queued.
    pub fn stop(&self) {
        self.update(|state, _| {
            (state.asleep, state.standby, state.is_stopping) = (Vec::new(), None, true);
        });
        self.signals.iter().for_each(|to| _ = to.send(Signal::Look));
    }

    /// Changes the state, and then wakes the threads that it calls for.
    fn update<T>(&self, change: impl FnOnce(&mut State<R>, Instant) -> T) -> T {
        let (now, mut state) = (Instant::now(), self.state.lock());
        let result = change(&mut state, now);
        let wanted = state.wanted_threads(self.lane_wait, now);
        let woken = state.wake(wanted, self.signals.len());
        drop(state);
        woken.into_iter().for_each(|thread| _ = self.signals[thread].send(Signal::Look));
        result
    }

    fn choose(&self, state: &mut State<R>, me: usize, now: Instant) -> Next<R> {
        if state.asleep.contains(&me) {
            return Next::Sleep;
        }
        let is_standby = state.standby.take_if(|standby| *standby == me).is_some();
        let others_awake = state.awake(self.signals.len()) - 1;
        let may_work = !is_standby || others_awake < state.wanted_threads(self.lane_wait, now);
        let is_overdue = |since| now.saturating_duration_since(since) >= self.reply_wait;
        let replies = state.queue.take_overdue_replies(is_overdue).map(Task::Reply);
        if let Some(task) = replies.or_else(|| may_work.then(|| state.take_work(me))?) {
            state.working += 1;
            return Next::Do(task);
        }
        if state.is_stopping {
            return Next::Stop;
        }
        let is_active = !state.queue.is_empty() || is_standby && state.has_new_round;
        if state.standby.is_none() && is_active {
            (state.standby, state.has_new_round) = (Some(me), false);
            return Next::StandBy;
        }
        state.asleep.push(me);
        Next::Sleep
    }
}

impl<R: Clone> State<R> {
    fn take_work(&mut self, thread: usize) -> Option<Task<R>> {
        self.queue.take(thread).map(Task::Work).or_else(|| self.wanted_help.pop().map(Task::Help))
    }

    fn on_finished(&mut self, task: &Task<R>, now: Instant) {
        self.working -= 1;
        match *task {
            Task::Work(Work::Part { lane, .. }) => {
                self.wanted_help.retain(|reads| reads.lane != lane);
                self.queue.on_part_finished(lane, now);
            }
            Task::Work(Work::Balance) => self.queue.on_balanced(),
            Task::Help(_) | Task::Reply(_) => {}
        }
    }

    fn awake(&self, threads: usize) -> usize {
        threads - self.asleep.len() - usize::from(self.standby.is_some())
    }

    fn spare_threads(&self, threads: usize) -> usize {
        threads.saturating_sub(self.working + self.queue.ready().count() + self.wanted_help.len())
    }

    /// How many threads should be awake.
    fn wanted_threads(&self, lane_wait: Duration, now: Instant) -> usize {
        let is_late = |since| now.saturating_duration_since(since) >= lane_wait;
        let for_delay = if self.queue.ready().any(is_late) { self.working + 1 } else { 1 };
        let for_size = self.queue.unfinished_bytes().div_ceil(BYTES_PER_THREAD);
        let usable = self.working + self.queue.ready().count();
        match self.wanted_help.len() {
            0 => for_delay.max(for_size).min(usable),
            helpers => usable + helpers,
        }
    }

    /// Wakes threads until `wanted` are awake, and appoints a standby if one is needed.
    fn wake(&mut self, wanted: usize, threads: usize) -> Woken {
        let lacking = wanted.saturating_sub(self.awake(threads));
        let sleepers = std::iter::from_fn(|| self.asleep.pop().or_else(|| self.standby.take()));
        let mut woken: Woken = sleepers.take(lacking).collect();
        if self.standby.is_none() && !self.queue.is_empty() && !self.asleep.is_empty() {
            self.standby = Some(self.asleep.remove(0));
            woken.extend(self.standby);
        }
        woken
    }
}
