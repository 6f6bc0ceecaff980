//! Checks that at each position, the partitions together hold exactly the true tree.

use std::collections::BTreeMap;

use gridlog_check::history::OwnedOp;
use gridlog_machine::transact_without_log;
use gridlog_metadata::api::{
    Answer, DeadFile, DeadPage, DeadRow, Guard, Kind, Op, Options, ROOT_PARTITION, Receipt,
    Redirect, Reply, decode_reply, redirect_in,
};
use gridlog_metadata::{Namespace, check_invariants};
use gridlog_protocol::{Moment, PartitionId, Position, Route, StateMachine, codec};

use super::timeline::Part;
use crate::machine::Version;
use crate::oracle::{Verdict, require};

/// The invariants take a walk over the whole tree, so they are checked after every transaction, but
/// after only one in this many of the other writes.
const LOCAL_WRITES_PER_CHECK: u64 = 4;

#[derive(Default)]
pub struct Copies {
    /// Every state of every partition, as the first replica to get there had it.
    states: BTreeMap<PartitionId, BTreeMap<Version, Box<Namespace>>>,
    /// The same tree in partitions that are never split, as far as it has been replayed.
    unsplit: BTreeMap<PartitionId, Namespace>,
}

fn logical_digest<'a>(partitions: impl Iterator<Item = &'a Namespace>) -> u64 {
    partitions.fold(0, |sum, it| sum.wrapping_add(it.logical_digest()))
}

impl Copies {
    pub fn add(&mut self, id: PartitionId, version: Version, copy: Box<Namespace>) -> Verdict {
        let essence = |it: &Namespace| (it.digest(), it.is_idle());
        let new = essence(&copy);
        let first = self.states.entry(id).or_default().entry(version).or_insert(copy);
        require!(Agreement, essence(first) == new, "replicas of {id} differ at {version:?}");
        Ok(())
    }

    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.states.keys().copied()
    }

    /// A partition that still has a reservation or a count.
    pub fn busy(&self) -> Option<PartitionId> {
        let is_busy = |id: &_| self.states[id].values().next_back().is_some_and(|it| !it.is_idle());
        self.partitions().find(is_busy)
    }

    /// The unsplit tree has other rows of dead files. So a revival is an update there, of a file that is first
    /// made at the position which is its ID.
    pub fn run_unsplit(&mut self, Part { op, at, .. }: &Part) {
        let Op::Revive { path, row, fields, if_version } = op.get() else {
            return self.apply_unsplit(op, at);
        };
        if if_version.is_none() {
            let make = Op::Make { path, kind: Kind::File, fields }.into();
            self.apply_unsplit(&make, &Moment { position: Position(row.id), ..*at });
        }
        let update = Op::Update { path, fields, guard: Guard::default() }.into();
        self.apply_unsplit(&update, &Moment { commit: at.position, ..*at });
    }

    fn apply_unsplit(&mut self, op: &OwnedOp, at: &Moment) {
        let (route, mut result) = (op.get().route(), Vec::new());
        match &route {
            &Route::One(id) => {
                let partition = self.unsplit.entry(id).or_insert_with(|| Namespace::new(id));
                partition.apply(*at, op.bytes(), &mut result);
            }
            Route::Many(all) => result.extend(
                transact_without_log(&mut self.unsplit, *at, all, op.bytes()).unwrap_or_default(),
            ),
        }
        // Even here a compound write may need the catalogue, or a transaction to start the reaper.
        if let Some(why) = redirect_in(&result) {
            let mut command = op.bytes().to_vec();
            Options { may_trash: why == Redirect::KeepsTrash, ..Options::default() }
                .append_to(&mut command);
            let all = Route::many(route.partitions().iter().copied().chain([ROOT_PARTITION]));
            transact_without_log(&mut self.unsplit, *at, all.partitions(), &command);
        }
    }

    fn states_at(
        &self,
        position: Position,
    ) -> impl Iterator<Item = (PartitionId, &Namespace)> + Clone {
        let last = Version { position, calls: u64::MAX };
        self.states
            .iter()
            .filter_map(move |(&id, it)| Some((id, &**it.range(..=last).next_back()?.1)))
    }

    /// The latest rows of the volume at `path`, also those that have become due under its present floor.
    pub fn rows(&self, path: &str) -> Vec<(DeadRow, DeadFile)> {
        let mut rows = Vec::new();
        for (queue, state) in self.states_at(Position(u64::MAX)) {
            let (from, mut result) = (DeadRow { queue, position: 0, id: 0 }, Vec::new());
            state.read(0, &codec::encode(&Op::Remains { path, from, limit: 100 }), &mut result);
            if let Ok(Reply::Ok(Answer::Remains(remains))) = decode_reply(&result) {
                rows.extend(remains.young);
            }
        }
        rows
    }

    /// Every page of dead files that a partition has for the volume at `path`.
    pub fn dead_files_at(&self, position: Position, log_ms: u64, path: &str) -> Vec<DeadPage> {
        let mut pages = Vec::new();
        for (id, state) in self.states_at(position) {
            let page_after = |after| {
                let (list, mut result) =
                    (Op::CollectList { path, after, min_age_s: 0, limit: None }, Vec::new());
                state.read(log_ms, &codec::encode(&list), &mut result);
                let Ok(Reply::Ok(Answer::Dead(page))) = decode_reply(&result) else { return None };
                page.receipt.and(Some(page))
            };
            let first = page_after(Some(Receipt::start_of(id)));
            pages.extend(std::iter::successors(first, |page| page_after(page.receipt)));
        }
        pages
    }

    pub fn check_at(&self, position: Position, is_transaction: bool) -> Verdict {
        if !is_transaction && !position.0.is_multiple_of(LOCAL_WRITES_PER_CHECK) {
            return Ok(());
        }
        let all = self.states_at(position).map(|(_, state)| state);
        let checked = check_invariants(all.clone());
        require!(OneTree, checked.is_ok(), "at {position}: {checked:?}");
        let is_true = logical_digest(all) == logical_digest(self.unsplit.values());
        require!(OneTree, is_true, "at {position}, the partitions do not hold the true tree");
        Ok(())
    }
}
