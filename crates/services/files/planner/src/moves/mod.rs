//! Moves intervals of any size between partitions, while they are in use.
//!
//! A move is made in passes. Each reads the routing table, splits the directories that the bounds
//! pass through, and hands the ranges that are still in the wrong place to [`transfers`]. Whatever
//! fails in a pass, because the tree changed or a node did, is found again by the next. Nothing is
//! remembered between passes, so stopping at any point is as good as finishing part of the move.

mod destinations;
mod heat;
mod transfers;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use futures_util::{StreamExt, stream};
use gridlog_metadata::api::{self, Op};
use gridlog_protocol::wire::planner::PlannerCounts;
use gridlog_protocol::{PartitionId, Placement};

pub use self::destinations::unused_partitions;
pub use self::heat::Heat;

use crate::interval::{Interval, ancestors, upwards};
use crate::requests::{self, Error};
use crate::table::{Scope, Span, Table};
use crate::{Limits, Writer};

/// A move is given up after this many passes, or after this many in a row that move nothing.
const MAX_PASSES: usize = 16;
const MAX_FRUITLESS_PASSES: usize = 3;
const DIRECTORIES_AT_ONCE: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Move {
    pub interval: Interval,
    /// Only what this partition owns is moved. `None` moves all of the interval.
    pub from: Option<PartitionId>,
    pub to: PartitionId,
}

/// What all the movers of a planner have in common.
#[derive(Default)]
pub struct Shared {
    pub counts: Cell<PlannerCounts>,
}

/// Changes the layout of one volume.
pub struct Mover<'a, W> {
    env: &'a W,
    limits: Limits,
    volume: &'a str,
    shared: &'a Shared,
    /// Whether nobody suffers while its moves are unfinished.
    pub can_wait: bool,
    /// If this is given, entries that stay on their shard move even while that is full.
    pub placement: Option<&'a Placement>,
    /// The part of the routing table in which it works.
    pub scope: Scope,
    pub heat: Heat,
    pub progress: Rc<Progress>,
}

/// What one mover has done, and how it should go on.
#[derive(Default)]
pub struct Progress {
    /// Requests are answered promptly for now, and the move should keep them so.
    pub is_gentle: Cell<bool>,
    pub transfers: Cell<u64>,
    pub moved_entries: Cell<u64>,
    /// The source and the destination of each transfer that has succeeded.
    pub proven: RefCell<BTreeSet<(PartitionId, PartitionId)>>,
}

impl<'a, W: Writer> Mover<'a, W> {
    pub fn new(env: &'a W, limits: Limits, volume: &'a str, shared: &'a Shared) -> Self {
        Mover {
            env,
            limits,
            volume,
            shared,
            can_wait: false,
            placement: None,
            scope: Scope::WHOLE,
            heat: Heat::default(),
            progress: Rc::default(),
        }
    }

    /// Makes the moves, whose intervals must not overlap, all at once.
    pub async fn make(&self, moves: &[Move]) -> Result<(), Error> {
        let (mut fruitless, mut failure) = (0, Error::Changed);
        for _ in 0..MAX_PASSES {
            let before = self.progress.transfers.get();
            match self.pass(moves).await {
                Ok(Pass::NothingLeft) => return Ok(()),
                Ok(Pass::Moved) => {}
                Err(error) => failure = error,
            }
            fruitless = if self.progress.transfers.get() == before { fruitless + 1 } else { 0 };
            if fruitless == MAX_FRUITLESS_PASSES {
                break;
            }
        }
        Err(failure)
    }

    async fn table(&self) -> Result<Table, Error> {
        requests::table(self.env, self.volume, self.scope.clone()).await
    }

    /// A move whose splits are refused is left out, and the others go on.
    async fn pass(&self, moves: &[Move]) -> Result<Pass, Error> {
        let mut table = self.table().await?;
        let refused = self.split_along(&mut table, moves).await;
        let outcome = refused.values().next().map_or(Ok(()), |&error| Err(error));
        let is_ready =
            |it: &&Move| !it.interval.boundary_directories().any(|it| refused.contains_key(it));
        let mut misplaced: Vec<(Span, PartitionId)> = Vec::new();
        for Move { interval, from, to } in moves.iter().filter(is_ready) {
            let is_due = |span: &Span| span.owner != *to && from.is_none_or(|it| it == span.owner);
            misplaced.extend(table.spans(interval).into_iter().filter(is_due).map(|it| (it, *to)));
        }
        if misplaced.is_empty() {
            return outcome.map(|()| Pass::NothingLeft);
        }
        self.transfer_all(misplaced).await.and(outcome).map(|()| Pass::Moved)
    }

    /// Splits the directories that the bounds pass through, a level at a time, and returns those that were
    /// refused. A bound may pass through a name that is no directory, which then needs no split.
    async fn split_along<'m>(
        &self,
        table: &mut Table,
        moves: &'m [Move],
    ) -> BTreeMap<&'m str, Error> {
        let all = moves.iter().flat_map(|it| it.interval.boundary_directories());
        let all = BTreeSet::from_iter(all.map(|it| (ancestors(it).count(), it)));
        let mut refused = BTreeMap::new();
        for level in Vec::from_iter(all).chunk_by(|left, right| left.0 == right.0) {
            let is_split = |path: &str| table.directories.contains_key(path);
            let due =
                level.iter().filter(|&&(_, it)| !is_split(it) && upwards(it).take(1).all(is_split));
            let due = Vec::from_iter(due.map(|&(_, it)| (it, table.owner_of(it))));
            let split = |(path, owner)| async move { (path, self.split(path, owner).await) };
            let outcomes = stream::iter(due).map(split).buffered(DIRECTORIES_AT_ONCE);
            for (path, outcome) in outcomes.collect::<Vec<_>>().await {
                match outcome {
                    Ok(()) => table.add_split(path),
                    Err(Error::Rejected(api::Error::NotFound | api::Error::NotADirectory)) => {}
                    Err(error) => _ = refused.insert(path, error),
                }
            }
        }
        refused
    }

    /// Merges those of the split directories at and below `tops` that have one owner, deepest
    /// first. Those that cannot be merged stay as they are.
    pub async fn merge_below(&self, tops: &[String]) -> Result<(), Error> {
        let table = self.table().await?;
        let all = tops.iter().flat_map(|top| table.subtree(top));
        let whole = all.filter_map(|(path, ranges)| match ranges[..] {
            [ref only] if only.owner == table.owner_of(path) => Some((path, only.owner)),
            _ => None,
        });
        let mut whole: Vec<_> = whole.map(|it| (ancestors(it.0).count(), it)).collect();
        whole.sort_unstable();
        for level in whole.chunk_by(|left, right| left.0 == right.0).rev() {
            let merge =
                async |&(_, (path, owner)): &(_, (&String, _))| self.merge(path, owner).await;
            stream::iter(level).for_each_concurrent(DIRECTORIES_AT_ONCE, merge).await;
        }
        Ok(())
    }

    async fn split(&self, path: &str, owner: PartitionId) -> Result<(), Error> {
        let op = Op::Split { path, most_split_directories: u32::MAX };
        requests::write(self.env, &[owner], op, true).await?;
        self.count(|counts| counts.splits += 1);
        Ok(())
    }

    /// A merge that fails is tried again once the planner sees that the directory is still split.
    async fn merge(&self, path: &str, owner: PartitionId) {
        if requests::write(self.env, &[owner], Op::Merge { path }, false).await.is_ok() {
            self.count(|counts| counts.merges += 1);
        }
    }

    fn count(&self, change: impl FnOnce(&mut PlannerCounts)) {
        let mut counts = self.shared.counts.get();
        change(&mut counts);
        self.shared.counts.set(counts);
    }
}

enum Pass {
    NothingLeft,
    Moved,
}
