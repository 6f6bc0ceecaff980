//! The reference model as Porcupine sees it.
//!
//! A client cannot see log time, and may not have learned what a write did. So the state is the
//! set of all worlds that fit the answers so far. In each, log time stands still, and a lease
//! ends by choice: at any moment after its holder could have stopped counting on it, or never.
//! So does log format 4, until a client knows that it has ended.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use gridlog_metadata::api::{Answer, Attributes, LeaseAction, Op, Outcome};

use super::commands::{Command, FIRST_UNSEEN, given_by_compound};
use crate::model::{Circumstances, Namespace};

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
        Arc::new([World { namespace: Namespace::in_format_4(), ..World::default() }].into())
    }

    fn step(worlds: &Self::State, command: &Command) -> (bool, Self::State) {
        let mut next = BTreeSet::new();
        if command.may_be_format_4 {
            let old = worlds.iter().filter(|world| world.namespace.is_format_4());
            next.extend(old.flat_map(|world| world.after(command)));
        }
        // A world in format 4 can still be upgraded later, and so stands for its upgraded twin too.
        let twins = BTreeSet::from_iter(next.iter().map(World::upgraded));
        let upgraded = worlds.iter().flat_map(|world| match world.namespace.is_format_4() {
            true => world.upgraded().after(command),
            false => world.after(command),
        });
        next.extend(upgraded.filter(|world| !twins.contains(world)));
        (!next.is_empty(), Arc::new(next))
    }
}

impl World {
    fn upgraded(&self) -> World {
        let mut world = self.clone();
        world.namespace.upgrade();
        world
    }

    /// The worlds that this one can become through `command`.
    fn after(&self, command: &Command) -> Vec<World> {
        let mut tokens = self.namespace.leases_seen_by(command.op.get());
        tokens.retain(|token| self.safe_until_us[token] <= command.returned_us);
        // Each is a set of `tokens`, as bits. No set comes before one that it contains.
        let subsets = 0..1u64 << tokens.len();
        let Some(outcome) = &command.outcome else {
            // Any step of a compound write may have been given a number that was seen.
            let steps = match command.op.get() {
                Op::Txn { count, .. } => 1 + count,
                op => op.width(),
            };
            let firsts =
                |&seen: &u64| (0..steps).filter_map(move |step| seen.checked_sub(step.into()));
            let numbers = || command.unclaimed.iter().flat_map(firsts).chain([command.unseen]);
            let starts = subsets.map(|subset| self.with_leases_ended(&tokens, subset));
            let runs =
                starts.flat_map(|start| numbers().map(move |n| start.clone().run(command, n)));
            return runs.flatten().map(|(world, _)| world).collect();
        };
        let number = match *outcome {
            Ok(
                Answer::Created { id: number }
                | Answer::Made { id: number }
                | Answer::Leased { token: number },
            ) => number,
            Ok(Answer::Changed { version }) => version,
            Ok(ref answer) => {
                let given = given_by_compound(command.op.get(), answer).pop();
                given.map_or(command.unseen, |(distance, number)| number.saturating_sub(distance))
            }
            Err(_) => command.unseen,
        };
        // Every minimal set of ended leases that explains the answer is kept. A larger set adds
        // nothing, because its other leases can still end later.
        let (outcome, mut fits) = (timeless(outcome.clone()), Vec::new());
        for subset in subsets {
            if !fits.iter().any(|&(fit, _)| subset & fit == fit)
                && let Some((world, expected)) =
                    self.with_leases_ended(&tokens, subset).run(command, number)
                && expected == outcome
            {
                fits.push((subset, world));
            }
        }
        fits.into_iter().map(|(_, world)| world).collect()
    }

    fn with_leases_ended(&self, tokens: &[u64], subset: u64) -> World {
        let mut world = self.clone();
        for (_, &token) in tokens.iter().enumerate().filter(|(i, _)| subset >> i & 1 == 1) {
            world.namespace.end_lease(token);
        }
        world
    }

    /// Runs `command` with `number` as any new identifier, version or token, unless it is too low.
    fn run(mut self, command: &Command, number: u64) -> Option<(World, Outcome)> {
        let op = command.op.get();
        let at = Circumstances { number, log_ms: 0, wall_ms: 0, has_free_memory: true };
        let lowers_version = op
            .steps()
            .zip(number + u64::from(matches!(op, Op::Txn { .. }))..)
            .any(|(step, number)| {
                let before = self.namespace.stat(step.path(), 0).map_or(0, |entry| entry.version);
                matches!(step.general(), Op::Update { .. })
                    && before < FIRST_UNSEEN
                    && number <= before
            });
        let outcome = self.namespace.execute(op, at);
        if lowers_version && !matches!(outcome, Err(_) | Ok(Answer::Txn(Err(_)))) {
            return None;
        }
        if let Ok(Answer::Leased { token }) = outcome {
            let file = self.namespace.stat(op.path(), 0).expect("it has just been leased");
            let ttl_us = file.lease.expect("it has just been leased").remaining_ms * 1000;
            self.safe_until_us.insert(token, command.invoked_us + ttl_us);
            let is_new =
                matches!(op.general(), Op::Lease { action: LeaseAction::Acquire { .. }, .. })
                    && token < FIRST_UNSEEN;
            if is_new
                && file.id < FIRST_UNSEEN
                && self.highest_tokens.insert(file.id, token) >= Some(token)
            {
                return None;
            }
        }
        Some((self, timeless(outcome)))
    }
}

/// Blanks what depends on the cluster's clocks, or on its queues of dead files, which the model lacks.
fn timeless(mut outcome: Outcome) -> Outcome {
    let blank = |attributes: &mut Attributes| {
        if attributes.mtime_ms == attributes.ctime_ms {
            attributes.mtime_ms = 0;
        }
        attributes.ctime_ms = 0;
        attributes.lease.iter_mut().for_each(|lease| lease.remaining_ms = 0);
    };
    match &mut outcome {
        Ok(Answer::Stat(attributes) | Answer::FullStat(attributes, _)) => blank(attributes),
        Ok(Answer::Page { entries, .. }) => {
            entries.iter_mut().for_each(|e| blank(&mut e.attributes))
        }
        Ok(answer @ Answer::Forgotten(_)) => *answer = Answer::Done,
        Ok(Answer::Trash(page)) => page.entries.iter_mut().for_each(|it| it.deleted_ms = 0),
        Ok(Answer::FullPage { entries, .. }) => {
            entries.iter_mut().for_each(|e| blank(&mut e.attributes))
        }
        _ => {}
    }
    outcome
}
