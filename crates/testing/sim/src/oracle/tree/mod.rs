//! Judges a tree that is split over partitions against the reference model, which is never split.
//!
//! Shards run at their own pace, so the true order of the writes is known only at the end of a run.
//! Until then this records what the partitions ran and what callers were told. Then [`timeline`] runs
//! the writes on the model in the order of their commit points, [`order`] finds a moment for every
//! answer, and [`copies`] checks the partitions themselves.
//!
//! Commands carry nothing for the oracle's sake. It knows a write by its contents, so it lets no two
//! that look alike be open at once.

mod copies;
mod order;
mod timeline;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use gridlog_check::history::{OwnedOp, import_entries};
use gridlog_check::model::{Circumstances, Namespace as Model};
use gridlog_client::routing::Limits;
use gridlog_client::{Failure, Identity};
use gridlog_machine::parts::ChangeFeed;
use gridlog_metadata::Namespace;
use gridlog_metadata::api::{
    Answer, DeadFile, DeadRow, Op, Outcome, Reply, decode_command, decode_reply,
};
use gridlog_protocol::{PartitionId, Position, codec};
use xxhash_rust::xxh3::xxh3_64;

use self::copies::Copies;
use self::order::Step;
use self::timeline::Timeline;
use super::{Oracle, Verdict, Violation, require};
use crate::machine::{TreeEvent, TreeExecution};

/// An index into the operations. The repeats of a numbered write share one.
pub type OperationId = usize;

/// One call of an operation.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    pub id: OperationId,
    /// An index into the steps.
    invoked: usize,
}

pub struct Tree {
    /// The writes that have succeeded, in the order in which they were first seen. It is nearly the
    /// true tree, which is enough to choose operations by.
    pub sketch: Model,
    /// The writes that their callers numbered, which anybody may repeat.
    pub numbered: Vec<(OperationId, Identity)>,
    /// Whether the callers' limits make some imports count as too wide for a transaction.
    imports_may_be_refused: bool,
    operations: Vec<Operation>,
    /// The writes that may still run, by the keys that [`keys_of`] gives.
    open: BTreeMap<Vec<u8>, OperationId>,
    /// What callers did, in true time.
    steps: Vec<Step>,
    /// By commit point.
    runs: BTreeMap<Position, Run>,
    /// The log times at which queries were answered.
    read_times: BTreeSet<u64>,
    out_of_memory: BTreeSet<Position>,
    /// `None` in a restored cluster, whose partitions are not seen until they change.
    copies: Option<Copies>,
    /// Only its first point, until the run is judged.
    timeline: Timeline,
    reached: BTreeMap<String, u64>,
}

struct Operation {
    op: OwnedOp,
    /// How many have called it, less those who were told that it had no effect and never will.
    callers: u32,
    has_run: bool,
}

struct Run {
    execution: TreeExecution,
    reported_by: BTreeSet<PartitionId>,
    /// `None` for a redirect, a change of layout and an empty import, which leave the tree as it was.
    operation: Option<OperationId>,
}

/// What identifies a write. Each of an import's entries does, so that a part of it is recognized.
fn keys_of(op: Op<'_>) -> Vec<Vec<u8>> {
    match op {
        _ if op.is_read() || op.is_about_layout() => Vec::new(),
        Op::Import { path, items, .. } => import_entries(path, items)
            .iter()
            .map(|it| codec::encode(&(u8::MAX, it.bytes())))
            .collect(),
        _ => vec![codec::encode(&op)],
    }
}

fn decode(run: &TreeExecution) -> (Op<'_>, Reply) {
    let (op, _) = decode_command(&run.command).expect("simulated clients send nothing garbled");
    (op, decode_reply(&run.result).expect("what was encoded can be decoded"))
}

impl Tree {
    pub fn new(limits: Limits) -> Tree {
        let is_lowered =
            limits.most_import_participants < Limits::default().most_import_participants;
        Tree {
            copies: Some(Copies::default()),
            ..Tree::beginning_with(Timeline::default(), is_lowered)
        }
    }

    /// The oracle of a cluster that is restored from this one, which has been judged.
    pub fn restored_at(&self, position: Position) -> Tree {
        Tree::beginning_with(self.timeline.restored_at(position), self.imports_may_be_refused)
    }

    fn beginning_with(timeline: Timeline, imports_may_be_refused: bool) -> Tree {
        let (numbered, operations, open, steps, runs, read_times, out_of_memory, reached) =
            Default::default();
        Tree {
            sketch: timeline.model().clone(),
            numbered,
            imports_may_be_refused,
            operations,
            open,
            steps,
            runs,
            read_times,
            out_of_memory,
            copies: None,
            timeline,
            reached,
        }
    }

    /// Refuses a write that could be mistaken for one that may still run.
    pub fn add(&mut self, op: OwnedOp) -> Option<OperationId> {
        let (keys, id) = (keys_of(op.get()), self.operations.len());
        if keys.iter().any(|key| self.open.contains_key(key)) {
            return None;
        }
        self.open.extend(keys.into_iter().map(|key| (key, id)));
        self.operations.push(Operation { op, callers: 0, has_run: false });
        Some(id)
    }

    pub fn op(&self, id: OperationId) -> OwnedOp {
        self.operations[id].op.clone()
    }

    pub fn reach(&mut self, what: impl Into<String>) {
        *self.reached.entry(what.into()).or_default() += 1;
    }

    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.copies.iter().flat_map(Copies::partitions)
    }

    /// Rows of dead files that a client may try to revive.
    pub fn rows(&self, path: &str) -> Vec<(DeadRow, DeadFile)> {
        self.copies.iter().flat_map(|copies| copies.rows(path)).collect()
    }

    /// No reservation or count may outlive the requests that caused it.
    pub fn unfinished(&self) -> Option<String> {
        Some(format!("partition {} is not idle", self.copies.as_ref()?.busy()?))
    }

    pub fn on_event(&mut self, event: TreeEvent) -> Verdict {
        match event {
            TreeEvent::Ran(partition, execution) => return self.on_ran(partition, execution),
            TreeEvent::Changed { partition, version, copy } => {
                if let Some(copies) = &mut self.copies {
                    copies.add(partition, version, copy)?;
                }
            }
            TreeEvent::Read { log_ms } => _ = self.read_times.insert(log_ms),
            TreeEvent::OutOfMemory(command) => _ = self.out_of_memory.insert(command),
            TreeEvent::Note(_) => {}
        }
        Ok(())
    }

    fn on_ran(&mut self, partition: PartitionId, execution: TreeExecution) -> Verdict {
        let commit = execution.at.commit;
        if let Entry::Occupied(mut known) = self.runs.entry(commit) {
            let Run { execution: first, reported_by, .. } = known.get_mut();
            reported_by.insert(partition);
            let (op, agrees) = (decode(first).0, *first == execution);
            require!(Agreement, agrees, "{op:?} ran as {first:?}, and as {execution:?}");
            return Ok(());
        }
        let operation = self.identify(&execution)?;
        self.runs.insert(commit, Run { execution, reported_by: [partition].into(), operation });
        Ok(())
    }

    /// Finds the write that has just run, which must not have run before.
    fn identify(&mut self, execution: &TreeExecution) -> Result<Option<OperationId>, Violation> {
        let ((op, reply), at) = (decode(execution), execution.at);
        if matches!(op, Op::Import { count: 0, .. }) {
            self.reach("an import withdrawn");
        }
        let key = keys_of(op).into_iter().next();
        let Some(key) = key.filter(|_| !reply.is_redirect()) else {
            return Ok(None);
        };
        let id = self.open.get(&key).copied();
        require!(AtMostOnce, id.is_some(), "{op:?} ran at {}, after its answer", at.commit);
        let operation = &mut self.operations[id.unwrap_or_default()];
        require!(AtMostOnce, !operation.has_run, "{op:?} ran again at {}", at.commit);
        let is_whole = op == operation.op.get() && matches!(reply, Reply::Ok(_) | Reply::Err(_));
        require!(Atomicity, is_whole, "{op:?} ran in part");
        let parts = timeline::parts_of(op, at, &reply, |path| self.sketch.stat(path, 0).is_ok());
        require!(DefiniteRefusal, operation.callers > 0, "{op:?} was refused, but ran");
        operation.has_run = true;
        if created_by(&reply) > 0 {
            require!(
                Linearizability,
                !execution.change.is_empty(),
                "{op:?} is missing from the feed"
            );
        }
        for part in parts.into_iter().filter(|part| part.outcome.is_ok()) {
            _ = self.sketch.execute(part.op.get(), circumstances(&part));
        }
        Ok(id)
    }

    /// The hash of each change that a watcher of `path` must see after one position, up to another.
    pub fn changes_between(
        &self,
        path: &str,
        after: Position,
        through: Position,
    ) -> Vec<(Position, u64)> {
        let runs = self.runs.range(after..=through).filter(|(at, _)| **at > after);
        let shown = runs.filter_map(|(&at, Run { execution, .. })| {
            let mut shown = Vec::new();
            Namespace::show_change(path.as_bytes(), &execution.change, &mut shown);
            (!shown.is_empty()).then(|| (at, xxh3_64(&shown)))
        });
        shown.collect()
    }

    /// Makes the checks that need the whole run. Every replica has applied the first `positions` of
    /// this cluster's log. Returns how often each kind of outcome came up.
    pub fn judge(&mut self, positions: u64) -> Result<Vec<(&'static str, u64)>, Violation> {
        let end = Position(self.timeline.start().0 + positions);
        self.runs.retain(|&commit, _| commit <= end);
        let endings = self.replay()?;
        self.check_order(&endings)?;
        self.check_dead_files()?;
        Ok(std::mem::take(&mut self.reached).into_iter().map(|(it, n)| (intern(it), n)).collect())
    }
}

impl Oracle {
    pub fn on_invoked(&mut self, id: OperationId) -> Caller {
        let (seen, tree) = (self.history.seen(), self.tree_mut());
        tree.operations[id].callers += 1;
        tree.steps.push(Step::Invoked { id, seen });
        Caller { id, invoked: tree.steps.len() - 1 }
    }

    /// Returns the outcome, if the caller got one.
    pub fn on_returned(
        &mut self,
        caller: Caller,
        result: Result<&[u8], Failure>,
    ) -> Result<Option<Outcome>, Violation> {
        let (positions, tree) = (self.log.positions, self.tree_mut());
        let op = tree.op(caller.id);
        let outcome = match result.map(|result| decode_reply(result).ok()) {
            Ok(Some(Reply::Ok(answer))) => Ok(answer),
            Ok(Some(Reply::Err(error))) => Err(error),
            Ok(reply) => {
                let is_fair = op.get().is_about_layout();
                require!(Linearizability, is_fair, "the caller of {op:?} saw {reply:?}");
                return Ok(None);
            }
            Err(failure) => return tree.on_failed(caller.id, failure).map(|()| None),
        };
        if !op.get().is_about_layout() {
            let end = Position(tree.timeline.start().0 + positions);
            tree.steps.push(Step::Returned { caller, outcome: outcome.clone(), end });
            tree.open.retain(|_, id| *id != caller.id);
            let ran = tree.runs.iter().rfind(|(_, run)| run.operation == Some(caller.id));
            if let Some((&commit, _)) = ran {
                self.history.see(commit, 0);
            }
        }
        Ok(Some(outcome))
    }
}

impl Tree {
    fn on_failed(&mut self, id: OperationId, failure: Failure) -> Verdict {
        let Operation { op, callers, has_run } = &mut self.operations[id];
        let is_read = op.get().is_read();
        require!(Authorization, failure != Failure::Denied, "{op:?} was denied");
        require!(Progress, failure != Failure::Invalid, "{op:?} was sound, but got {failure:?}");
        require!(DefiniteRefusal, failure.is_definite() || !is_read, "{op:?} is in doubt");
        if failure == Failure::ImportTooWide {
            require!(Progress, self.imports_may_be_refused, "{op:?} fits, but got {failure:?}");
            // This refusal speaks for all its callers.
            require!(DefiniteRefusal, !*has_run, "{op:?} ran, but got {failure:?}");
            self.open.retain(|_, open| *open != id);
        }
        *callers -= u32::from(failure.is_definite());
        require!(DefiniteRefusal, *callers > 0 || !*has_run, "{op:?} ran, but got {failure:?}");
        self.reach(format!("a {} fails as {failure:?}", if is_read { "read" } else { "write" }));
        Ok(())
    }
}

fn created_by(reply: &Reply) -> u32 {
    match reply {
        Reply::Ok(Answer::Imported(done)) => done.created,
        _ => 0,
    }
}

fn circumstances(timeline::Part { op, at, .. }: &timeline::Part) -> Circumstances {
    Circumstances::in_log(op.get(), *at)
}

/// Counts have static names, and there are only a few hundred of these.
fn intern(name: String) -> &'static str {
    static NAMES: Mutex<BTreeSet<&str>> = Mutex::new(BTreeSet::new());
    let mut names = NAMES.lock().expect("nothing panics under this lock");
    names.get(&*name).copied().unwrap_or_else(|| {
        let name = &*name.leak();
        names.insert(name);
        name
    })
}
