//! The reference model as Porcupine sees it.
//!
//! A client cannot see log time, and may not have learned what a write did. So the state is the
//! set of all worlds that fit the answers so far. In each, log time stands still, and a lease
//! ends by choice: at any moment after its holder could have stopped counting on it, or never.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use gridlog_metadata::api::{Answer, Attributes, Op, Outcome};

use super::commands::Command;
use crate::model::{Circumstances, Namespace};

/// Stands for an identifier or a token that nobody ever saw. Real ones stay below 2^53.
const UNSEEN: u64 = 1 << 53;

#[derive(Clone)]
pub struct Specification;

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct World {
    namespace: Namespace,
    /// For each lease's token, the earliest time at which it may end.
    safe_until_us: BTreeMap<u64, u64>,
    /// For each file's identifier, its highest token so far.
    highest_tokens: BTreeMap<u64, u64>,
}

impl porcupine_rs::Model for Specification {
    type State = Arc<BTreeSet<World>>;
    type Op = Command;
    type Metadata = ();

    fn init() -> Self::State {
        Arc::new([World::default()].into())
    }

    fn step(worlds: &Self::State, command: &Command) -> (bool, Self::State) {
        let next: BTreeSet<World> = worlds.iter().flat_map(|world| world.after(command)).collect();
        (!next.is_empty(), Arc::new(next))
    }
}

impl World {
    /// The worlds that this one can become through `command`.
    fn after(&self, command: &Command) -> Vec<World> {
        let starts = self.with_leases_ended(command);
        let Some(outcome) = &command.outcome else {
            let numbers = || command.unclaimed.iter().copied().chain([UNSEEN]);
            let runs =
                starts.flat_map(|start| numbers().map(move |n| start.clone().run(command, n)));
            return runs.flatten().map(|(world, _)| world).collect();
        };
        let number = match *outcome {
            Ok(Answer::Created { id: number } | Answer::Leased { token: number }) => number,
            _ => UNSEEN,
        };
        // The first fit ends the fewest leases. It loses nothing, for they can still end later.
        let outcome = timeless(outcome.clone());
        let mut runs = starts.filter_map(|start| start.run(command, number));
        runs.find(|(_, expected)| *expected == outcome)
            .map(|(world, _)| world)
            .into_iter()
            .collect()
    }

    /// This world with each subset ended of the leases that `command` could find ended. No subset
    /// comes before one that it contains.
    fn with_leases_ended(&self, command: &Command) -> impl Iterator<Item = World> {
        let mut tokens = self.namespace.leases_seen_by(command.op.get());
        tokens.retain(|token| self.safe_until_us[token] <= command.returned_us);
        (0..1u64 << tokens.len()).map(move |subset| {
            let mut world = self.clone();
            for (_, &token) in tokens.iter().enumerate().filter(|(i, _)| subset >> i & 1 == 1) {
                world.namespace.end_lease(token);
            }
            world
        })
    }

    /// Runs `command` with `number` as any new identifier or token, unless that token is too low.
    fn run(mut self, command: &Command, number: u64) -> Option<(World, Outcome)> {
        let op = command.op.get();
        let at = Circumstances { number, log_ms: 0, wall_ms: 0, may_grow: true };
        let outcome = self.namespace.execute(op, at);
        if let Ok(Answer::Leased { token }) = outcome {
            let file = self.namespace.stat(op.path(), 0).expect("it has just been leased");
            let ttl_us = file.lease.expect("it has just been leased").remaining_ms * 1000;
            self.safe_until_us.insert(token, command.invoked_us + ttl_us);
            let is_new = matches!(op, Op::LeaseAcquire { .. }) && token != UNSEEN;
            if is_new
                && file.id != UNSEEN
                && self.highest_tokens.insert(file.id, token) >= Some(token)
            {
                return None;
            }
        }
        Some((self, timeless(outcome)))
    }
}

/// Blanks what depends on the cluster's clocks.
fn timeless(mut outcome: Outcome) -> Outcome {
    let blank = |attributes: &mut Attributes| {
        attributes.mtime_ms = 0;
        attributes.lease.iter_mut().for_each(|lease| lease.remaining_ms = 0);
    };
    match &mut outcome {
        Ok(Answer::Stat(attributes)) => blank(attributes),
        Ok(Answer::Page { entries, .. }) => {
            entries.iter_mut().for_each(|e| blank(&mut e.attributes))
        }
        _ => {}
    }
    outcome
}
