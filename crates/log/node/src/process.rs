//! What belongs to a process, which runs one member or several, each on a thread of its own.
//!
//! A machine that is reverted takes all of them back in time, and only one may hear of it. Were that one to
//! start the process again, the acceptor would be believed on its resume record, without the votes that it has
//! forgotten. Invariant: any member's echo counts for all before they send more, and the process ends only
//! once every member has, and every acceptor's [`Memory`] has been dealt with.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, Once, OnceLock, PoisonError};
use std::thread::ScopedJoinHandle;
use std::time::Duration;
use std::{io, thread};

use gridlog_cluster::Config;
use gridlog_cluster::hosts::split_address;
use gridlog_protocol::{Member, Role, StateMachine};
use gridlog_storage::{DataDir, VoteLogError, reverted};
use gridlog_transport::Siblings;
use gridlog_transport::tls::TlsError;

use crate::inbox::{News, Post};
use crate::monitor::STOP_LIMIT;
use crate::resume::ResumeFile;
use crate::votes::VoteWriter;
use crate::{NodeError, Options, is_stop_requested, saved_membership, start};

/// A member with no data that has failed is started again after this long.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// As much as a process's first thread has.
const STACK_BYTES: usize = 8 << 20;

pub struct Process {
    pub siblings: Siblings,
    pub is_watching_signals: AtomicBool,
    /// Its threads are moved off the lanes' cores.
    pub pinning: Once,
    /// For each member, the CPU time that its own thread has used.
    cpu_nanos: Vec<AtomicU64>,
    /// A peer that has known one of the members at a later time.
    known_later_by: OnceLock<String>,
    state: Mutex<State>,
    on_ending: Condvar,
}

#[derive(Default)]
struct State {
    is_ending: bool,
    has_ended: bool,
    /// How many acceptors have started, less those whose votes have been set aside.
    believed_acceptors: usize,
    has_replica: bool,
    inboxes: Vec<Option<Post>>,
    /// Those of the acceptors that have stopped serving.
    memories: Vec<Memory>,
}

/// One member's place in its process.
#[derive(Clone)]
pub struct Seat {
    pub process: Arc<Process>,
    index: usize,
}

/// All that an acceptor leaves to its next process.
pub struct Memory {
    pub votes: Option<VoteWriter>,
    pub resume: Option<ResumeFile>,
    /// Last, so that the folder stays locked while the votes are written.
    pub dir: Arc<DataDir>,
}

impl Memory {
    /// The record went back in time too, and would have the next process believed.
    fn set_aside(self) -> Result<(), NodeError> {
        self.resume.as_ref().map_or(Ok(()), |file| file.keep(None))?;
        drop(self.votes);
        Ok(reverted::set_aside(self.dir.fs().path()).map_err(VoteLogError::Io)?)
    }
}

enum Ending {
    /// The member has left the cluster or this machine, and its siblings have run on.
    Left(NodeError),
    Served(Result<(), NodeError>),
}

/// Runs the first member on this thread. Returns once all have ended.
pub fn run<S: StateMachine>(config: &Config, members: &[Options]) -> Result<(), NodeError> {
    let [first, others @ ..] = members else { return Ok(()) };
    let process = Arc::new(Process {
        siblings: Siblings::default(),
        is_watching_signals: AtomicBool::new(false),
        pinning: Once::new(),
        cpu_nanos: members.iter().map(|_| AtomicU64::new(0)).collect(),
        known_later_by: OnceLock::new(),
        state: Mutex::new(State { inboxes: vec![None; members.len()], ..State::default() }),
        on_ending: Condvar::new(),
    });
    if !others.is_empty() {
        (first.fit_allocator)(None)?;
    }
    let run = |index| Seat { process: process.clone(), index }.run::<S>(config, members);
    let outcomes: Vec<_> = thread::scope(|scope| {
        let spawn = |(index, member): (usize, &Options)| {
            let thread = thread::Builder::new().name(member.name.clone()).stack_size(STACK_BYTES);
            thread.spawn_scoped(scope, move || run(index)).inspect_err(|_| process.end())
        };
        let threads: Vec<io::Result<_>> = members.iter().enumerate().skip(1).map(spawn).collect();
        let own = run(0);
        let join = |it: io::Result<ScopedJoinHandle<_>>| match it {
            Ok(thread) => thread.join().expect("a panic ends the process"),
            Err(error) => Ending::Served(Err(error.into())),
        };
        [own].into_iter().chain(threads.into_iter().map(join)).collect()
    });
    process.state().has_ended = true;
    process.state().memories.clear();
    if process.pinning.is_completed() {
        crate::pinning::release();
    }
    let weight = |ending: &Ending| match ending {
        // The process counts as removed or moved only if all its members have been.
        Ending::Left(NodeError::Removed(_)) => 0,
        Ending::Left(_) => 1,
        Ending::Served(Ok(())) => 2,
        Ending::Served(Err(NodeError::Reverted(_))) => 3,
        // Such as a failure to set the votes aside, after which the process must not start again at once.
        Ending::Served(Err(_)) => 4,
    };
    match outcomes.into_iter().max_by_key(weight).expect("there is a member") {
        Ending::Left(error) => Err(error),
        Ending::Served(outcome) => outcome,
    }
}

impl Process {
    /// Has every member hand over its work and end.
    pub fn end(self: &Arc<Self>) {
        let mut state = self.state();
        if !std::mem::replace(&mut state.is_ending, true) && self.member_count() > 1 {
            let process = self.clone();
            _ = thread::Builder::new().name("ending".into()).spawn(move || process.exit_if_stuck());
        }
        state.inboxes.iter().flatten().for_each(|post| post.send(News::Stop));
        self.on_ending.notify_all();
    }

    /// One member that hangs, as on its disk, must not keep the others from being started again.
    fn exit_if_stuck(&self) {
        loop {
            thread::sleep(STOP_LIMIT);
            let state = self.state();
            // After a signal, the thread that has taken it sees to this.
            if state.has_ended || is_stop_requested() {
                return;
            }
            if self.check_not_reverted().is_ok() || state.believed_acceptors == 0 {
                tracing::error!("a member has not ended in time; exiting without it");
                std::process::exit(1);
            }
        }
    }

    /// A peer has heard more from one of the members than that one remembers sending.
    pub fn on_revert(self: &Arc<Self>, peer: &str) {
        self.known_later_by.get_or_init(|| peer.into());
        self.end();
    }

    /// A member asks this in each round, before it sends or stores anything.
    #[inline]
    pub fn check_not_reverted(&self) -> Result<(), NodeError> {
        self.known_later_by.get().map_or(Ok(()), |peer| Err(NodeError::Reverted(peer.clone())))
    }

    /// Each member calls this once it has stopped serving. So whichever is later, the acceptor or the
    /// member that hears of a revert, sets the votes aside.
    pub fn settle(&self, mut memory: Option<Memory>) -> Result<(), NodeError> {
        if let Some(memory) = memory.as_mut().filter(|_| self.check_not_reverted().is_ok()) {
            memory.votes = None;
        }
        let mut state = self.state();
        state.memories.extend(memory);
        let Err(reverted) = self.check_not_reverted() else { return Ok(()) };
        let memories = std::mem::take(&mut state.memories);
        drop(state);
        let outcomes = Vec::from_iter(memories.into_iter().map(Memory::set_aside));
        self.state().believed_acceptors -= outcomes.iter().flatten().count();
        outcomes.into_iter().collect::<Result<(), _>>().and(Err(reverted))
    }

    pub fn member_count(&self) -> usize {
        self.cpu_nanos.len()
    }

    /// No update can be left half done, and a panic ends the process.
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Seat {
    pub fn is_shared(&self) -> bool {
        self.process.member_count() > 1
    }

    /// Refuses a member that must not be in this process.
    pub fn admit(&self, member: &Member) -> Result<(), NodeError> {
        let refusal = |reason| NodeError::CannotShare { name: member.name.clone(), reason };
        if self.is_shared() && !member.is_trusted() {
            return Err(refusal("a sidecar is not trusted as a server is"));
        }
        if member.shard.is_some() && std::mem::replace(&mut self.process.state().has_replica, true)
        {
            return Err(refusal("a replica bounds its memory by the size of its whole process"));
        }
        self.process.state().believed_acceptors +=
            usize::from(member.roles.contains(&Role::Acceptor));
        Ok(())
    }

    /// Has this inbox told when the process is ending.
    pub fn listen(&self, post: &Post) {
        let mut state = self.process.state();
        if state.is_ending {
            post.send(News::Stop);
        }
        state.inboxes[self.index] = Some(post.clone());
    }

    /// Tells the first member what this one's thread has used. It must be told all the time, since it may be
    /// asked for its status before its siblings are.
    #[inline]
    pub fn share_cpu_time(&self, thread: Duration) {
        if self.index > 0 {
            self.process.cpu_nanos[self.index].fetch_max(thread.as_nanos() as u64, Relaxed);
        }
    }

    /// The CPU time that this member reports, given that of its thread and that of the process. The first
    /// answers for all threads but its siblings' own, so that the members' times add up to the process's.
    pub fn cpu_time(&self, thread: Duration, process: impl FnOnce() -> Duration) -> Duration {
        let all = &self.process.cpu_nanos;
        let own = match self.index {
            0 => {
                let others = all[1..].iter().map(|it| Duration::from_nanos(it.load(Relaxed)));
                process().saturating_sub(others.sum())
            }
            _ => thread,
        };
        let nanos = own.as_nanos() as u64;
        Duration::from_nanos(all[self.index].fetch_max(nanos, Relaxed).max(nanos))
    }

    /// Runs a member until it has left the cluster or this machine, or the process ends. One that has no data
    /// never ends its siblings that have, since they take long to start again.
    fn run<S: StateMachine>(&self, config: &Config, members: &[Options]) -> Ending {
        let options = &members[self.index];
        let _span =
            self.is_shared().then(|| tracing::info_span!("member", name = options.name).entered());
        // A new member's own folder may be empty.
        let known = |options: &Options| {
            let saved = members.iter().filter_map(|it| saved_membership(config, &it.data));
            let membership = saved.max_by_key(|it| it.epoch).unwrap_or_else(|| config.membership());
            membership.id_of(&options.name).map(|id| membership.nodes[&id].clone())
        };
        let has_data = |it: &Member| it.shard.is_some() || it.roles.contains(&Role::Acceptor);
        loop {
            let before = self.is_shared().then(|| known(options)).flatten();
            let error = match start::start::<S>(config, options, self).and_then(|it| it.run()) {
                Err(error) if self.is_shared() => error,
                outcome => return Ending::Served(outcome),
            };
            tracing::error!("{error}");
            let host = before.as_ref().map(Member::host);
            match &error {
                NodeError::Removed(_) | NodeError::Tls(TlsError::Revoked(_)) => {
                    return Ending::Left(NodeError::Removed(options.name.clone()));
                }
                NodeError::Moved(to) if split_address(to).map(|it| it.0) != host => {
                    return Ending::Left(error);
                }
                _ => {}
            }
            let is_expendable = !error.concerns_the_process()
                && known(options).is_none_or(|it| !has_data(&it))
                && members.iter().filter_map(known).any(|it| has_data(&it));
            if !is_expendable {
                self.process.end();
                return Ending::Served(Err(error));
            }
            let (state, on_ending) = (self.process.state(), &self.process.on_ending);
            let waited = on_ending.wait_timeout_while(state, RETRY_DELAY, |it| !it.is_ending);
            if waited.is_ok_and(|(state, _)| state.is_ending) {
                return Ending::Served(Ok(()));
            }
        }
    }
}
