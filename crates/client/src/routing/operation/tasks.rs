//! The steps that an operation takes between two attempts.

use std::time::Duration;

use gridlog_flow::Backoff;
use gridlog_metadata::Path;
use gridlog_metadata::api::{
    Answer, Error, MAX_HOLDERS, Op, Redirect, Reply, decode_reply, expand_paths, partition_of,
};
use gridlog_protocol::{Participants, PartitionId, Route, Time, codec};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Operation, op_of};
use crate::routing::RouteCache;
use crate::routing::counts::Event;
use crate::routing::destination::split_directory;
use crate::routing::import::EscrowRequest;
use crate::routing::table::{Table, is_on};
use crate::{Call, Failure};

/// The first pause. Each further one is twice as long, up to [`LONGEST_PAUSE`].
const SHORTEST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);
/// The usual ways through take fewer redirects than this, and do not pause.
const SETBACKS_WITHOUT_PAUSE: u32 = 6;
/// After this many setbacks, an operation stops trying the routes that others have learned.
const SETBACKS_ON_OTHERS_ROUTES: u32 = 2;
/// How often an operation pauses for others to learn its route, before it asks even so.
const MOST_WAITS_FOR_ROUTES: u32 = 6;

#[derive(Debug)]
pub enum Task {
    Pause(Duration),
    /// Waits until the cache has another route for the operation, or until it may ask for one.
    AwaitRoutes {
        waits: u32,
    },
    AskRoutes {
        path: String,
        after: Option<String>,
    },
    /// Asks for routes if it is this operation's turn. See [`super::dead_shards`].
    Recheck,
    AskHolders(String),
    /// Asks which of `all` these holders an undelete needs. A node of release 0.2 cannot say.
    AskTrashHolders {
        path: String,
        id: u64,
        all: Vec<PartitionId>,
    },
    /// Asks these partitions, of which the first is the home. See [`super::leases`].
    FindLease {
        volume: String,
        asked: Participants,
        is_tentative: bool,
    },
    /// Asks for a page of the volumes, in each of which a lease is then sought.
    ListVolumes {
        after: String,
    },
    /// Finds, in the routes that were just fetched, the directories that must be split.
    PlanSplits,
    Split {
        path: String,
        owner: PartitionId,
    },
    /// See [`super::imports`].
    AskEscrow {
        request: EscrowRequest,
        owner: PartitionId,
    },
    /// Makes an import a transaction, unless the routes that were just fetched send it elsewhere.
    RerouteImport,
    /// Adds to a page's owners from the routes that were just fetched.
    AddPageOwners {
        start: String,
        owners: usize,
    },
    NoteCountNeeded,
    Finish(Result<Vec<u8>, Failure>),
}

impl Task {
    pub fn pause_after(earlier_pauses: u32) -> Task {
        Task::Pause(Backoff { first: SHORTEST_PAUSE, longest: LONGEST_PAUSE }.after(earlier_pauses))
    }

    pub fn is_finish(&self) -> bool {
        matches!(self, Task::Finish(_))
    }

    pub fn is_request(&self) -> bool {
        matches!(
            self,
            Task::AskRoutes { .. }
                | Task::AskHolders(_)
                | Task::AskTrashHolders { .. }
                | Task::FindLease { .. }
                | Task::ListVolumes { .. }
                | Task::Split { .. }
                | Task::AskEscrow { .. }
        )
    }
}

impl Operation {
    /// The pause comes before the other tasks, so that routes are still fresh when they are used.
    pub(super) fn note_setback(&mut self) {
        self.setbacks += 1;
        if let Some(earlier_pauses) = self.setbacks.checked_sub(SETBACKS_WITHOUT_PAUSE) {
            self.tasks.push_front(Task::pause_after(earlier_pauses));
        }
    }

    /// Runs the first task, which needs no request. Returns when to go on, unless that is at once.
    pub(super) fn run_local_task(&mut self, cache: &RouteCache, now: Time) -> Option<Time> {
        match self.tasks.pop_front()? {
            Task::Pause(span) => return Some(now + self.jittered(span, now)),
            Task::AwaitRoutes { waits } => self.await_routes(cache, waits),
            Task::Recheck => self.recheck(cache, now),
            Task::PlanSplits => self.plan_splits(),
            Task::RerouteImport => self.needs.homes |= self.tried == Some(self.route(cache)),
            Task::AddPageOwners { start, owners } => {
                let table = self.own_routes.take().unwrap_or_default();
                self.add_page_owners(&table, &start, owners);
            }
            Task::NoteCountNeeded => {
                if let Op::QuotaGet { path } = op_of(&self.command)
                    && let Some(directory) = split_directory(&cache.table(), path)
                {
                    directory.hints.note_count_needed();
                }
            }
            task => unreachable!("{task:?} is not local"),
        }
        None
    }

    /// From half of `span` to all of it, so that operations which failed together part.
    fn jittered(&self, span: Duration, now: Time) -> Duration {
        let random = xxh3_64_with_seed(&self.command, now.0) as u32;
        span / 2 + (span / 2).mul_f64(f64::from(random) / f64::from(u32::MAX))
    }

    fn await_routes(&mut self, cache: &RouteCache, waits: u32) {
        let trusts_others = self.setbacks <= SETBACKS_ON_OTHERS_ROUTES;
        let tried = self.tried.as_ref().map(Route::partitions);
        if trusts_others && tried != Some(self.route(cache).partitions()) {
            return;
        }
        self.permit = cache.permit_to_ask(partition_of(op_of(&self.command).path()));
        if self.permit.is_some() || !trusts_others || waits == MOST_WAITS_FOR_ROUTES {
            self.ask_for_routes();
        } else {
            self.tasks.extend([Task::pause_after(waits), Task::AwaitRoutes { waits: waits + 1 }]);
        }
    }

    /// A directory can be split only after its parent. A new split directory has one range, which
    /// the owner of its entry owns, so all the directories on one path have the same owner.
    fn plan_splits(&mut self) {
        let parent = |path| Some(Path::parse(path).ok()?.split_last()?.0);
        let deepest = op_of(&self.command).steps().flat_map(|step| match step {
            Op::Rename { from, to, .. } | Op::Move { from, to, .. } => {
                [Path::parse(from).ok(), parent(to)]
            }
            Op::Exchange { from, to, .. } => [Path::parse(from).ok(), Path::parse(to).ok()],
            Op::RemoveAll { path, .. } | Op::RemoveLeased { path, .. } => {
                [Path::parse(path).ok(), None]
            }
            Op::Check { .. } => [None, None],
            op => [parent(op.path()), None],
        });
        let (table, mut splits) = (self.own_routes.get_or_insert_default(), Vec::new());
        for path in deepest.flatten() {
            let (walk, text) = (table.walk(path), path.as_str());
            let owner = walk.owner.unwrap_or_else(|| partition_of(text));
            let ends = path.names().scan(0, |end, name| {
                *end += 1 + name.len();
                Some(*end)
            });
            for directory in ends.skip(walk.split_depth).map(|end| &text[..end]) {
                if splits.iter().all(|&(planned, _)| planned != directory) {
                    splits.push((directory, owner));
                }
            }
        }
        for (path, owner) in splits.into_iter().rev() {
            self.tasks.push_front(Task::Split { path: path.into(), owner });
        }
    }

    pub(super) fn send_task(&mut self, cache: &RouteCache) -> Call<'_> {
        if matches!(self.tasks[0], Task::AskRoutes { .. }) {
            self.count(cache, Event::AskedForRoutes);
        }
        let most_split_directories = self.limits.most_split_directories;
        let (op, owner) = match &self.tasks[0] {
            Task::AskRoutes { path, after } => {
                let extra_bytes = cache.extra_bytes_to_ask(partition_of(path));
                (Op::Routes { path, after: after.as_deref(), extra_bytes }, None)
            }
            Task::ListVolumes { after } => {
                (Op::List { path: "/", after: Some(after.as_str()), limit: None }, None)
            }
            Task::FindLease { volume, asked, .. } => {
                return self.ask_for_lease(&format!("/{volume}"), asked.clone());
            }
            Task::AskHolders(path) => (Op::Holders { path }, None),
            Task::AskTrashHolders { path, id, .. } => (Op::TrashHolders { path, id: *id }, None),
            Task::Split { path, owner } => {
                (Op::Split { path, most_split_directories }, Some(*owner))
            }
            Task::AskEscrow { request, owner } => (request.op(), Some(*owner)),
            task => unreachable!("{task:?} is not a request"),
        };
        self.request = codec::encode(&op);
        let (home, bytes) = (partition_of(op.path()), &self.request);
        match owner {
            None => Call::Read { partition: home, query: bytes },
            Some(owner) => {
                Call::Write { route: Route::many([home, owner]), width: 1, command: bytes }
            }
        }
    }

    pub(super) fn on_task_result(&mut self, cache: &RouteCache, task: Task, result: &[u8]) {
        match (task, decode_reply(result)) {
            (Task::AskRoutes { path, .. }, Ok(reply)) => self.on_routes(cache, &path, reply),
            (Task::FindLease { volume, asked, .. }, _) => {
                self.on_lease_parts(cache, volume, &asked, result)
            }
            (Task::ListVolumes { .. }, Ok(Reply::Ok(Answer::Page { entries, more }))) => {
                self.on_volumes(cache, entries.into_iter().map(|it| it.name).collect(), more);
            }
            (Task::AskHolders(path), Ok(Reply::Ok(Answer::Holders(all)))) => {
                match op_of(&self.command) {
                    Op::Undelete { id, .. } if all.len() > MAX_HOLDERS => {
                        self.tasks.push_front(Task::AskTrashHolders { path, id, all });
                    }
                    _ => self.add_holders(&all),
                }
            }
            (Task::AskTrashHolders { .. }, Ok(Reply::Ok(Answer::Holders(all))))
            | (Task::AskTrashHolders { all, .. }, _) => self.add_holders(&all),
            (Task::AskEscrow { .. }, Ok(Reply::Ok(_))) => {}
            (Task::AskEscrow { .. }, _) => self.import_with_home(),
            // An exchange or a transaction may move files beside the directory that needs the split.
            (Task::Split { .. }, Ok(Reply::Ok(_) | Reply::Err(Error::NotADirectory))) => {}
            (Task::Split { .. }, Ok(Reply::Redirect(Redirect::TableFull))) => {
                self.on_redirect(cache, Redirect::TableFull);
            }
            // The tree has changed. The next attempt finds out how, and what it needs now.
            _ => self.tasks.retain(|task| !matches!(task, Task::Split { .. })),
        }
    }

    /// An error means that there is no such volume, or no such path, so nothing on it is split.
    fn on_routes(&mut self, cache: &RouteCache, path: &str, reply: Reply) {
        let Ok(path) = Path::parse_followed(path) else { return };
        let mut slices =
            if let Reply::Ok(Answer::Routes(slices)) = reply { slices } else { Vec::new() };
        expand_paths(&mut slices);
        cache.learn(path, &slices);
        let on_path = slices.iter().filter(|slice| is_on(path, &slice.path));
        self.own_routes.get_or_insert_with(Table::default).patch(path, on_path);
    }
}
