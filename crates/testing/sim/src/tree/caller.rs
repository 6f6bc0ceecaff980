//! A client that runs one production [`Operation`] for each call, as the library's `Namespace` does.
//!
//! It numbers some of its writes, and repeats those of other clients. Once the faults have ended,
//! every operation that it tries must be answered, and then it reads the whole tree.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::try_join_all;
use gridlog_check::history::OwnedOp;
use gridlog_check::history::may_move_a_directory;
use gridlog_client::core::OpenedSession;
use gridlog_client::routing::{CallerNumber, Operation, RouteCache, Step};
use gridlog_client::{Call, Failure, Identity, Reader};
use gridlog_metadata::api::{
    Answer, Kind, MAX_SPLIT_DIRECTORIES, Op, Outcome, Redirect, redirect_in,
};
use gridlog_protocol::Seq;
use gridlog_protocol::wire::frontend::NO_FLOOR;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::TreeScenario;
use super::workload::{self, Workload};
use crate::env::{Env, PATIENCE};
use crate::oracle::{OperationId, Verdict, Violation};
use crate::scenario::pick;
use crate::scripts::Io;

/// How many random operations must be answered once the faults have ended.
const FINALE_OPERATIONS: usize = 8;
/// Longer than the cluster has to come right, so that an operation which makes no progress is found.
const FINALE_TIMEOUT: Duration = PATIENCE.saturating_mul(1000);
/// The share of the writes that the caller numbers, and of the calls that repeat such a write.
const NUMBERED_SHARE: f64 = 0.25;
const REPEAT_SHARE: f64 = 0.12;

/// The client library's routing, on a script's session.
pub struct Library {
    pub io: Io,
    cache: Rc<RouteCache>,
    tree: TreeScenario,
    /// How many of its requests a full routing table has refused.
    full_tables: Cell<u64>,
}

struct Caller {
    library: Library,
    workload: Rc<RefCell<Workload>>,
    /// Its last numbered write, while it has a session for those.
    identity: Cell<Option<Identity>>,
}

pub async fn call(io: Io) -> Verdict {
    let workload = Rc::new(io.env(Workload::new).await.into());
    let caller = Caller { library: Library::new(io).await, workload, identity: None.into() };
    try_join_all((0..caller.library.tree.window).map(|_| caller.storm())).await?;
    for _ in 0..FINALE_OPERATIONS {
        caller.insist(caller.next().await).await?;
    }
    caller.read_back().await?;
    let Library { io, cache, .. } = caller.library;
    io.env(move |env| workload::count_redirects(&cache, env)).await;
    Ok(())
}

impl Library {
    pub async fn new(io: Io) -> Library {
        let (cache, tree) = io.env(|env| (workload::draw_cache(env).into(), env.tree())).await;
        Library { io, cache, tree, full_tables: Cell::default() }
    }

    /// Calls an operation once, and reports the call to the oracle.
    pub async fn execute(
        &self,
        id: OperationId,
        identity: Option<Identity>,
        timeout: Duration,
    ) -> Result<Result<Option<Outcome>, Failure>, Violation> {
        let (caller, op) = self.io.env(move |env| workload::invoke(id, env)).await;
        let number = identity.map(|identity| CallerNumber { identity, floor: NO_FLOOR });
        let deadline = self.io.time() + timeout;
        let result = self.run(Operation::new(op.get(), number, self.tree.limits, deadline)).await;
        let failure = result.as_ref().err().copied();
        let finish =
            move |env: &mut Env| workload::finish(caller, result.as_deref().map_err(|it| *it), env);
        let outcome = self.io.env(finish).await?;
        Ok(failure.map_or(Ok(outcome), Err))
    }

    async fn run(&self, mut operation: Operation) -> Result<Vec<u8>, Failure> {
        let deadline = operation.deadline();
        loop {
            let now = self.io.time();
            match operation.next(&self.cache, now) {
                Step::Send(call) | Step::Try(call) => {
                    let (blank, bytes) = swap_bytes(call, &[]);
                    let sent = self.io.call_within(deadline.since(now), bytes.to_vec(), |bytes| {
                        swap_bytes(blank, bytes).0
                    });
                    let outcome = sent.await;
                    if outcome.as_deref().ok().and_then(redirect_in) == Some(Redirect::TableFull) {
                        self.full_tables.update(|count| count + 1);
                    }
                    operation.on_outcome(&self.cache, outcome);
                }
                Step::Pause(until) => self.io.sleep(until.since(now)).await,
                Step::Done(outcome) => return outcome,
            }
        }
    }
}

/// The same call with another command or query, and the one that it had.
fn swap_bytes<'a, 'b>(call: Call<'a>, new: &'b [u8]) -> (Call<'b>, &'a [u8]) {
    match call {
        Call::Read { partition, query } => (Call::Read { partition, query: new }, query),
        Call::ReadMany { partitions, query } => (Call::ReadMany { partitions, query: new }, query),
        Call::Write { route, width, command } => {
            (Call::Write { route, width, command: new }, command)
        }
        Call::WriteAs { identity, floor, route, width, command } => {
            (Call::WriteAs { identity, floor, route, width, command: new }, command)
        }
        other => unreachable!("an operation sent {other:?}"),
    }
}

impl Caller {
    async fn storm(&self) -> Verdict {
        let Library { io, tree, .. } = &self.library;
        while !io.is_calm().await {
            let (id, identity) = match io.env(draw_repeat).await {
                Some((id, identity)) => (id, Some(identity)),
                None => self.next_with_number().await,
            };
            let timeout = io.env(draw_timeout).await;
            if self.execute(id, identity, timeout).await? == Err(Failure::SessionExpired) {
                self.identity.set(None);
            }
            io.idle(tree.think).await;
        }
        Ok(())
    }

    async fn next(&self) -> OperationId {
        let workload = self.workload.clone();
        self.library.io.env(move |env| workload.borrow_mut().next(env)).await
    }

    async fn op(&self, id: OperationId) -> OwnedOp {
        self.library.io.env(move |env| env.oracle.tree_mut().op(id)).await
    }

    async fn next_with_number(&self) -> (OperationId, Option<Identity>) {
        let (io, id) = (&self.library.io, self.next().await);
        let op = self.op(id).await;
        if op.get().is_read() || !io.env(|env| env.rng.random_bool(NUMBERED_SHARE)).await {
            return (id, None);
        }
        if self.identity.get().is_none()
            && let Ok(opened) = io.call(Vec::new(), |_| Call::OpenSession).await
        {
            let opened = OpenedSession::decode(&opened).expect("what was encoded can be decoded");
            self.identity.set(Some(Identity { client: opened.client, seq: Seq(0) }));
        }
        self.identity.update(|last| last.map(|it| Identity { seq: Seq(it.seq.0 + 1), ..it }));
        let identity = self.identity.get();
        io.post(move |_, env| env.oracle.tree_mut().numbered.extend(identity.map(|it| (id, it))));
        (id, identity)
    }

    async fn execute(
        &self,
        id: OperationId,
        identity: Option<Identity>,
        timeout: Duration,
    ) -> Result<Result<Option<Outcome>, Failure>, Violation> {
        let (op, ending) = (self.op(id).await, self.library.execute(id, identity, timeout).await?);
        if let Ok(Some(outcome)) = &ending {
            self.workload.borrow_mut().learn(op.get(), outcome);
        }
        Ok(ending)
    }

    /// Calls an operation until it is answered. A write that is in doubt cannot be called again, so
    /// another operation takes its place.
    async fn insist(&self, mut id: OperationId) -> Result<Option<Outcome>, Violation> {
        loop {
            let may_fill_table = may_move_a_directory(self.op(id).await.get())
                && self.library.tree.limits.most_split_directories < MAX_SPLIT_DIRECTORIES;
            let (full_tables, before) = (&self.library.full_tables, self.library.full_tables.get());
            match self.execute(id, None, FINALE_TIMEOUT).await? {
                Ok(outcome) => return Ok(outcome),
                Err(Failure::Overloaded) if may_fill_table && full_tables.get() > before => {
                    return Ok(None);
                }
                Err(Failure::ImportTooWide) => return Ok(None),
                Err(failure) if failure.is_definite() => self.library.io.sleep(PATIENCE).await,
                Err(_) => id = self.next().await,
            }
        }
    }

    async fn read(&self, op: Op<'_>) -> Result<Option<Outcome>, Violation> {
        let op = OwnedOp::from(op);
        let id = self.library.io.env(|env| env.oracle.tree_mut().add(op)).await;
        self.insist(id.expect("reads are never refused")).await
    }

    /// Lists every directory and asks for its usage, one level at a time.
    async fn read_back(&self) -> Verdict {
        let TreeScenario { group, is_tenant, .. } = self.library.tree;
        let tops = if is_tenant { &group.volumes[..] } else { &["/"] };
        let mut level: Vec<_> = tops.iter().map(|&path| path.to_owned()).collect();
        while !level.is_empty() {
            let below = try_join_all(level.iter().map(|path| self.read_directory(path))).await?;
            level = below.concat();
        }
        Ok(())
    }

    /// Returns the directories in it.
    async fn read_directory(&self, path: &str) -> Result<Vec<String>, Violation> {
        self.read(Op::QuotaGet { path }).await?;
        let entries = match self.read(Op::List { path, after: None, limit: None }).await? {
            Some(Ok(Answer::Page { entries, .. })) => entries,
            _ => Vec::new(),
        };
        let directories = entries.into_iter().filter(|it| it.attributes.kind == Kind::Directory);
        Ok(directories.map(|it| format!("{}/{}", path.trim_end_matches('/'), it.name)).collect())
    }
}

/// Half of the repeats are of the latest numbered write, which may still be in flight elsewhere.
fn draw_repeat(env: &mut Env) -> Option<(OperationId, Identity)> {
    let (tree, rng) = (env.oracle.tree_mut(), &mut env.rng);
    let repeat = if rng.random() { tree.numbered.last() } else { tree.numbered.choose(rng) };
    let repeat = repeat.copied().filter(|_| rng.random_bool(REPEAT_SHARE))?;
    tree.reach("a numbered write repeated");
    Some(repeat)
}

/// Some calls are given up after a few steps, or in the middle of one.
pub fn draw_timeout(env: &mut Env) -> Duration {
    match env.rng.random_ratio(1, 15) {
        true => PATIENCE.mul_f64(env.rng.random_range(0.01..1.0)),
        false => PATIENCE * pick(&mut env.rng, [3, 20, 20]),
    }
}
