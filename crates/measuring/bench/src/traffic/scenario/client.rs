//! What a script can do: send a request and wait for its answer, sleep, and record a duration.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::{BTreeMap, VecDeque};
use std::fmt::Debug;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};

use gridlog_metadata::api::{Answer, Op, Outcome};
use gridlog_protocol::codec;

use super::Expectation;
use super::choices::Choices;
use crate::traffic::{Action, Nanos, Request, Verb, Via, Wrong};

/// Why a script ended before its last step.
#[derive(Debug)]
pub enum Stop {
    /// A request was refused or timed out, or a lease ran out. That is slow, but not wrong.
    GaveUp,
    Wrong(Wrong),
}

/// Ends a script because `seen`, an answer about `path`, has this fault.
pub fn wrong(path: &str, fault: &str, seen: &impl Debug) -> Stop {
    Stop::Wrong(Wrong(format!("{path}: {fault}: got {:.400}", format!("{seen:?}"))))
}

pub fn unexpected(op: Op<'_>, outcome: &Outcome) -> Stop {
    wrong(op.path(), &format!("that cannot be the answer to {:?}", verb_of(op)), outcome)
}

pub fn require(holds: bool, path: &str, fault: &str, seen: &impl Debug) -> Result<(), Stop> {
    if holds { Ok(()) } else { Err(wrong(path, fault, seen)) }
}

/// A value that a script waits for. Runtimes' own channels may defer a wake-up to their scheduler,
/// which does not poll scripts.
struct Slot<T> {
    value: Cell<Option<T>>,
    waiter: Cell<Option<Waker>>,
}

impl<T> Slot<T> {
    fn new() -> Rc<Slot<T>> {
        Rc::new(Slot { value: Cell::new(None), waiter: Cell::new(None) })
    }

    fn fill(&self, value: T) {
        self.value.set(Some(value));
        self.waiter.take().into_iter().for_each(Waker::wake);
    }

    fn wait(&self) -> impl Future<Output = T> {
        poll_fn(|context| {
            self.waiter.set(Some(context.waker().clone()));
            self.value.take().map_or(Poll::Pending, Poll::Ready)
        })
    }
}

/// The way back to the script that sent a request.
pub struct Reply {
    pub(super) is_read: bool,
    slot: Rc<Slot<Option<Outcome>>>,
}

impl Reply {
    /// `None` means that the request was refused or timed out.
    pub(super) fn resolve(self, outcome: Option<Outcome>) {
        self.slot.fill(outcome);
    }
}

/// A script's handle on its thread. Clones differ only in the connection that they send on.
#[derive(Clone)]
pub struct Client {
    thread: Rc<Thread>,
    via: Via,
}

/// Sleeping scripts, by deadline and then by a serial number.
type Timers = BTreeMap<(Nanos, u64), Rc<Slot<()>>>;

/// What the scripts of one thread share.
struct Thread {
    now: Cell<Nanos>,
    actions: RefCell<VecDeque<Action<Expectation>>>,
    timers: RefCell<Timers>,
    serial: Cell<u64>,
    choices: RefCell<Choices>,
}

/// The interface for scripts.
impl Client {
    /// When the script was started, or when the answer or the deadline that last woke it came.
    /// Its next request is sent no earlier, and its latency is counted from then.
    pub fn now(&self) -> Nanos {
        self.thread.now.get()
    }

    /// The result must not be kept across an `await`.
    pub fn choose(&self) -> RefMut<'_, Choices> {
        self.thread.choices.borrow_mut()
    }

    pub async fn call(&self, op: Op<'_>) -> Result<Outcome, Stop> {
        let slot = Slot::new();
        let expectation = Expectation::Script(Reply { is_read: op.is_read(), slot: slot.clone() });
        let request = Request { verb: verb_of(op), route: op.route(), expectation };
        let (due, via, command) = (self.now(), self.via, codec::encode(&op));
        self.push(Action::Send { due, via, request, command });
        slot.wait().await.ok_or(Stop::GaveUp)
    }

    /// Sends a write that must succeed, and whose answer carries nothing that the script needs.
    pub async fn write(&self, op: Op<'_>) -> Result<(), Stop> {
        match (op, self.call(op).await?) {
            (Op::Mkdir { .. } | Op::Create { .. }, Ok(Answer::Created { .. })) => Ok(()),
            (
                Op::Delete { .. }
                | Op::QuotaSet { .. }
                | Op::CollectSet { .. }
                | Op::CollectForget { .. },
                Ok(Answer::Done),
            ) => Ok(()),
            (_, outcome) => Err(unexpected(op, &outcome)),
        }
    }

    pub async fn sleep_until(&self, deadline: Nanos) {
        if deadline > self.now() {
            let slot = Slot::new();
            self.thread.timers.borrow_mut().insert((deadline, self.next_serial()), slot.clone());
            slot.wait().await;
        }
    }

    /// Runs `work`, and has the report show how long it took under this name.
    pub async fn timed<T>(
        &self,
        name: &str,
        work: impl Future<Output = Result<T, Stop>>,
    ) -> Result<T, Stop> {
        let began = self.now();
        let result = work.await;
        self.record(name, began, result.is_ok());
        result
    }

    /// Records something that began at `began`, and has now finished or been given up.
    pub fn record(&self, name: &str, began: Nanos, finished: bool) {
        self.push(Action::Record { name: name.into(), began, ended: finished.then(|| self.now()) });
    }

    /// A client that keeps to one of the thread's connections. Neighbouring numbers differ.
    pub fn on_connection(&self, number: u32) -> Client {
        Client { thread: self.thread.clone(), via: Via::Numbered(number) }
    }

    /// Runs `work` with a new connection and session, and closes them afterwards.
    pub async fn as_new_client<T>(&self, work: impl AsyncFnOnce(Client) -> T) -> T {
        let id = self.next_serial();
        let result = work(Client { thread: self.thread.clone(), via: Via::NewClient(id) }).await;
        self.push(Action::CloseClient(id));
        result
    }

    fn next_serial(&self) -> u64 {
        self.thread.serial.replace(self.thread.serial.get() + 1)
    }
}

/// The interface for [`ScenarioTraffic`](super::ScenarioTraffic).
impl Client {
    pub(super) fn new(choices: Choices) -> Client {
        let thread = Thread {
            now: Cell::new(0),
            actions: RefCell::default(),
            timers: RefCell::default(),
            serial: Cell::new(0),
            choices: choices.into(),
        };
        Client { thread: Rc::new(thread), via: Via::Any }
    }

    pub(super) fn set_time(&self, now: Nanos) {
        self.thread.now.set(now);
    }

    pub(super) fn push(&self, action: Action<Expectation>) {
        self.thread.actions.borrow_mut().push_back(action);
    }

    pub(super) fn pop(&self) -> Option<Action<Expectation>> {
        self.thread.actions.borrow_mut().pop_front()
    }

    pub(super) fn has_actions(&self) -> bool {
        !self.thread.actions.borrow().is_empty()
    }

    /// Wakes the script with the earliest deadline if that has passed, and returns the deadline.
    pub(super) fn fire_timer(&self, now: Nanos) -> Option<Nanos> {
        let mut timers = self.thread.timers.borrow_mut();
        let earliest = timers.first_entry().filter(|timer| timer.key().0 <= now)?;
        let ((deadline, _), slot) = earliest.remove_entry();
        slot.fill(());
        Some(deadline)
    }
}

pub fn mkdir(path: &str) -> Op<'_> {
    Op::Mkdir { path, mode: None, owner: None }
}

pub fn create(path: &str, size: u64) -> Op<'_> {
    Op::Create { path, size: Some(size), mode: None, owner: None }
}

pub fn delete(path: &str) -> Op<'_> {
    Op::Delete { path, if_version: None, token: None }
}

fn verb_of(op: Op<'_>) -> Verb {
    match op {
        Op::Mkdir { .. } => Verb::Mkdir,
        Op::Create { .. } | Op::Import { .. } => Verb::Create,
        Op::SetAttr { .. } => Verb::SetAttr,
        Op::Delete { .. } => Verb::Delete,
        Op::Rename { .. } => Verb::Rename,
        Op::LeaseAcquire { .. } => Verb::LeaseAcquire,
        Op::LeaseRenew { .. } => Verb::LeaseRenew,
        Op::LeaseRelease { .. } => Verb::LeaseRelease,
        Op::QuotaSet { .. } => Verb::QuotaSet,
        Op::Stat { .. } => Verb::Stat,
        Op::List { .. } => Verb::List,
        Op::QuotaGet { .. } => Verb::QuotaGet,
        Op::Txn { .. } => Verb::Txn,
        Op::CollectSet { .. } => Verb::CollectSet,
        Op::CollectList { .. } => Verb::CollectList,
        Op::CollectForget { .. } => Verb::CollectForget,
        _ => unreachable!("no scenario changes or reads the layout"),
    }
}
