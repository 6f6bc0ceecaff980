//! One operation, from its first attempt to its outcome.
//!
//! **At most once.** A partition stores a redirect as the result of the write's sequence number, so
//! that number can never run, and the next attempt takes a new one. A write that its caller numbered
//! is *anchored* instead: every attempt has the same number and goes to the same
//! [anchor](super::anchors) first, which stores only the true result.
//!
//! **Progress.** Once an operation has asked for routes, it goes by the answers that it got itself.
//! So other operations cannot hold it back by evicting or overwriting the shared cache.

mod dead_shards;
mod imports;
mod leases;
mod queues;
mod redirects;
mod tasks;
mod usage;

use std::collections::VecDeque;

use gridlog_metadata::api::{
    self, MAX_CARRIED_BYTES, MAX_SPLIT_DIRECTORIES, Op, Outcome, Reply, decode_reply, partition_of,
};
use gridlog_protocol::wire::builder::MAX_COPIES_BYTES;
use gridlog_protocol::wire::frontend::MAX_COMMAND_BYTES;
use gridlog_protocol::{MAX_PARTICIPANTS, Participants, PartitionId, Route, Seq, Time, codec};

use self::dead_shards::Rerouting;
pub use self::leases::Granted;
use self::leases::LeaseSearch;
use self::tasks::Task;
use super::RouteCache;
use super::anchors::anchor_of;
use super::cache::Permit;
use super::counts::{Counted, Event};
use super::destination::{self, Needs, split_directory};
use super::page::{MOST_OWNERS_WITHOUT_COUNTS, Page};
use super::table::Table;
use crate::{Call, Failure, Identity};

/// Call [`next`](Self::next) and do what it says, until it says [`Step::Done`]. At most one request
/// is in flight, and its outcome must be passed to [`on_outcome`](Self::on_outcome) first.
#[derive(Debug)]
pub struct Operation {
    /// The encoded operation and its options.
    command: Vec<u8>,
    /// Whether `command` says [how much it locks](api::Options::locking_at).
    has_lock_depth: bool,
    number: Option<CallerNumber>,
    limits: Limits,
    deadline: Time,
    needs: Needs,
    /// What must be done before the next attempt. The request in flight is that of the first task,
    /// or an attempt if there is none.
    tasks: VecDeque<Task>,
    /// The encoded request of the first task, or the query for the parts of a page.
    request: Vec<u8>,
    /// Where the last attempt went.
    tried: Option<Route>,
    /// The answers to its own questions about routes, since it was last misrouted.
    own_routes: Option<Table>,
    permit: Option<Permit>,
    progress: Progress,
    /// How many attempts and tasks have failed since it last made progress.
    setbacks: u32,
    /// What to report at the deadline.
    excuse: Failure,
    /// Whether an earlier step may have had an effect, or may yet have one.
    is_in_doubt: bool,
    /// See [`usage`].
    was_count_refused: bool,
    counted: Counted,
    rerouting: Rerouting,
    lease_search: LeaseSearch,
}

/// The number that a caller gave its write. See [`Call::WriteAs`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CallerNumber {
    pub identity: Identity,
    pub floor: Seq,
}

/// Limits on the usual ways through. Tests lower them, so that small trees take every slow path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// A larger directory is split before it is renamed between partitions.
    pub most_carried_bytes: u32,
    /// A rename splits nothing in a volume that has this many split directories.
    pub most_split_directories: u32,
    /// A page that needs more owners first asks them to count their entries.
    pub most_owners_without_counts: usize,
    /// An import that needs more partitions is refused, as a batcher refuses one that is too wide.
    pub most_import_participants: usize,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Step<'a> {
    /// Send this, and let it fail at the operation's deadline.
    Send(Call<'a>),
    /// The same, but [tentatively](crate::core::Session::submit_tentatively).
    Try(Call<'a>),
    /// Call [`Operation::next`] again at this time.
    Pause(Time),
    /// The result is an encoded [`Outcome`]. Only an operation [about the layout](Op::is_about_layout)
    /// can end with a redirect instead.
    Done(Result<Vec<u8>, Failure>),
}

/// How far an operation has got that does not simply send its command.
#[derive(Debug)]
enum Progress {
    None,
    Page(Page),
    /// An empty import has taken the place of one that is too wide. See [`imports`].
    Withdrawal,
    /// An import has asked for its owner's escrow.
    AskedForEscrow,
    /// A `quota_get` is sent to these partitions as a logged read. See [`usage`].
    Usage(Participants),
    /// That read gave no answer.
    Count,
    /// The partitions whose dead files have yet to be asked for. See [`queues`].
    Queues(std::vec::IntoIter<PartitionId>),
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            most_carried_bytes: MAX_CARRIED_BYTES,
            most_split_directories: MAX_SPLIT_DIRECTORIES,
            most_owners_without_counts: MOST_OWNERS_WITHOUT_COUNTS,
            most_import_participants: MAX_PARTICIPANTS,
        }
    }
}

impl Operation {
    /// A read ignores `number`.
    pub fn new(
        op: Op<'_>,
        number: Option<CallerNumber>,
        limits: Limits,
        deadline: Time,
    ) -> Operation {
        let number = number.filter(|_| !op.is_read());
        let is_anchored = number.is_some();
        let mut command = codec::encode(&op);
        if !op.is_read() {
            let most_carried_bytes = limits.most_carried_bytes;
            api::Options { is_anchored, most_carried_bytes, ..Default::default() }
                .for_op(&op)
                .append_to(&mut command);
        }
        let anchor = number.and_then(|it| anchor_of(op, it));
        let needs = Needs { is_anchored, anchor, ..Needs::default() };
        Operation { number, limits, needs, ..Operation::encoded(command, deadline) }
    }

    /// `command` must be an encoded operation.
    pub(super) fn encoded(command: Vec<u8>, deadline: Time) -> Operation {
        Operation {
            command,
            has_lock_depth: false,
            number: None,
            limits: Limits::default(),
            deadline,
            needs: Needs::default(),
            tasks: VecDeque::new(),
            request: Vec::new(),
            tried: None,
            own_routes: None,
            permit: None,
            progress: Progress::None,
            setbacks: 0,
            excuse: Failure::Unavailable,
            is_in_doubt: false,
            was_count_refused: false,
            counted: Counted::default(),
            rerouting: Rerouting::default(),
            lease_search: LeaseSearch::default(),
        }
    }

    /// Records that the first attempt has been sent already, and counted if it was a transaction.
    pub(crate) fn sent_on(mut self, route: Route) -> Operation {
        if matches!(route, Route::Many(_)) {
            self.counted.insert(Event::Transaction);
        }
        Operation { tried: Some(route), ..self }
    }

    pub fn deadline(&self) -> Time {
        self.deadline
    }

    pub fn next(&mut self, cache: &RouteCache, now: Time) -> Step<'_> {
        loop {
            if let Some(Task::Finish(outcome)) = self.tasks.pop_front_if(|it| it.is_finish()) {
                return Step::Done(outcome.map_err(|failure| self.verdict(failure)));
            }
            if now >= self.deadline {
                return Step::Done(Err(self.verdict(self.excuse)));
            }
            match self.tasks.front() {
                None if self.has_too_many_participants(cache) => self.on_too_wide(),
                None => return self.attempt(cache),
                Some(task) if task.is_request() => {
                    let step = self.kind_of_step();
                    return step(self.send_task(cache));
                }
                Some(_) => {
                    if let Some(until) = self.run_local_task(cache, now) {
                        return Step::Pause(until.min(self.deadline));
                    }
                }
            }
        }
    }

    pub fn on_outcome(&mut self, cache: &RouteCache, outcome: Result<Vec<u8>, Failure>) {
        self.permit = None;
        if outcome == Err(Failure::Denied) && self.is_count() {
            self.note_setback();
            return self.on_count_refused();
        }
        if let Progress::Usage(asked) = &self.progress
            && outcome != Err(Failure::Denied)
        {
            return self.on_usage(cache, &asked.clone(), outcome.as_deref().ok());
        }
        let is_search = matches!(self.tasks.front(), Some(Task::FindLease { .. }));
        if outcome == Err(Failure::Unavailable) && self.is_tentative() && !is_search {
            return if self.is_first_count() {
                self.on_count_refused()
            } else {
                self.on_dead_shard()
            };
        }
        match (self.tasks.pop_front(), outcome) {
            (None, Ok(result)) => self.on_result(cache, result),
            (Some(task), Ok(result)) => self.on_task_result(cache, task, &result),
            (
                Some(Task::FindLease { volume, asked, is_tentative: true }),
                Err(Failure::Unavailable),
            ) => self.postpone_search(volume, asked),
            (Some(Task::AskTrashHolders { all, .. }), Err(Failure::Denied)) => {
                self.add_holders(&all)
            }
            (Some(Task::AskEscrow { .. }), Err(Failure::Denied | Failure::Invalid)) => {
                self.import_with_home();
            }
            // A count and a split are writes, but nobody can tell whether they ran.
            (task, Err(failure))
                if !failure.is_definite() && (task.is_some() || op_of(&self.command).is_read()) =>
            {
                self.tasks.clear();
                self.note_setback();
            }
            (None, Err(Failure::Invalid))
                if self.is_import() && matches!(self.tried, Some(Route::Many(_))) =>
            {
                self.on_too_wide();
            }
            (None, Err(Failure::Invalid))
                if (self.is_directory_wide() || self.may_have_too_many_copies())
                    && !self.is_import() =>
            {
                self.finish(Err(Failure::Overloaded));
            }
            // A tenant's oldest writes are paced, and a redirected attempt has used up this one's turn.
            (None, Err(Failure::TooManyResults)) if self.is_import() && self.is_in_doubt => {
                self.tasks.push_back(Task::pause_after(self.setbacks));
                self.setbacks += 1;
            }
            (_, Err(failure)) => self.finish(Err(failure)),
        }
    }

    /// Whether its attempts go to the many partitions of a split directory. A partition has found
    /// the operation valid by then, so only their number can be refused, and merges will lower that.
    fn is_directory_wide(&self) -> bool {
        !self.needs.holders.is_empty() || matches!(self.progress, Progress::Page(_))
    }

    /// Whether a batcher may have refused the last attempt for the number of shards that it needed.
    /// That changes with the layout, so an earlier call with the same identity may have run.
    fn may_have_too_many_copies(&self) -> bool {
        // A partition that is moving is on two shards.
        let most_copies = self.tried.as_ref().map_or(0, |route| 2 * route.partitions().len());
        self.command.len() <= MAX_COMMAND_BYTES
            && self.command.len() * most_copies > MAX_COPIES_BYTES
    }

    fn attempt(&mut self, cache: &RouteCache) -> Step<'_> {
        if let Progress::Page(page) = &self.progress {
            self.request = codec::encode(&page.query(op_of(&self.command), self.limits));
            return self.kind_of_step()(Call::ReadMany {
                partitions: page.owners.clone(),
                query: &self.request,
            });
        }
        if self.tried.is_none()
            && let Op::QuotaGet { path } = op_of(&self.command)
        {
            let table = cache.table();
            self.needs.homes =
                split_directory(&table, path).is_some_and(|it| it.hints.take_count());
        }
        self.consider_reading_usage(cache);
        if let Progress::Usage(asked) = &self.progress {
            let (partitions, query) = (asked.clone(), &self.command);
            return self.kind_of_step()(Call::ReadMany { partitions, query });
        }
        if self.is_import() {
            self.mark_atomic();
        }
        self.narrow_locks(cache);
        let route = self.route(cache);
        if matches!(route, Route::Many(_)) {
            self.count(cache, Event::Transaction);
        }
        self.tried = Some(route.clone());
        let (op, command) = (op_of(&self.command), &self.command[..]);
        self.kind_of_step()(match (route, self.number) {
            (Route::One(partition), _) if op.is_read() => Call::Read { partition, query: command },
            (route, Some(CallerNumber { identity, floor })) => {
                Call::WriteAs { identity, floor, route, width: op.width(), command }
            }
            (route, None) => Call::Write { route, width: op.width(), command },
        })
    }

    fn route(&self, cache: &RouteCache) -> Route {
        let op = op_of(&self.command);
        let is_split = |path| cache.may_be_split(partition_of(path));
        match &self.own_routes {
            // An import has many paths, and gets what the cache lacks from the home partition.
            Some(table) if !self.is_import() => destination::route(table, op, &self.needs),
            _ if destination::paths_of(op).any(is_split) => {
                destination::route(&cache.table(), op, &self.needs)
            }
            _ => destination::route(&Table::default(), op, &self.needs),
        }
    }

    fn on_result(&mut self, cache: &RouteCache, result: Vec<u8>) {
        if matches!(self.progress, Progress::Page(_)) {
            return self.on_page_parts(cache, &result);
        }
        if is_outcome(&result) && !self.is_import() {
            self.leave_hint(cache, None);
            return self.finish(Ok(result));
        }
        match decode_reply(&result) {
            Ok(reply) if self.is_import() => self.on_import_reply(cache, reply),
            Ok(Reply::Queues(queues)) => self.on_queues(queues),
            Ok(Reply::Redirect(_)) if self.is_listing_dead_files() => self.on_end_of_queue(),
            Ok(Reply::Redirect(redirect)) => self.on_redirect(cache, redirect),
            _ => self.finish(Ok(result)),
        }
    }

    fn finish(&mut self, outcome: Result<Vec<u8>, Failure>) {
        self.tasks.push_front(Task::Finish(outcome));
    }

    fn answer(&mut self, outcome: Outcome) {
        self.finish(Ok(codec::encode(&outcome)));
    }

    /// What the caller is told if the operation is given up because of `failure`.
    fn verdict(&self, failure: Failure) -> Failure {
        if failure.is_definite() && self.is_in_doubt { Failure::Unknown } else { failure }
    }

    fn count(&mut self, cache: &RouteCache, event: Event) {
        if self.counted.insert(event) {
            cache.counters().count(event);
        }
    }
}

/// Whether a result is for the caller, and not a reply that only this library understands.
#[inline]
pub(crate) fn is_outcome(result: &[u8]) -> bool {
    /// The first byte of an encoded [`Reply::Err`]. That of a [`Reply::Ok`] is lower.
    const ERR: u8 = 1;
    result.first().is_none_or(|&variant| variant <= ERR)
}

#[inline]
pub(super) fn op_of(mut command: &[u8]) -> Op<'_> {
    (api::Scan::decode(command).or_else(|| codec::take(&mut command).ok()))
        .expect("a command starts with an encoded operation")
}
