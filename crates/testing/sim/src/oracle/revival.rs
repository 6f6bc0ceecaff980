//! Watches for elections in an epoch that has ended.
//!
//! Such an election is harmless if a promiser still holds its vote for the change that ended the
//! epoch. If none does, it revives the past grid. `docs/internals/fault-model.md` gives three conditions under
//! which that cannot be prevented, and this checks those three and no others.
//!
//! A change that was retried may have been chosen in two columns. One of them can then forget it
//! under the same three conditions, while the other keeps the election harmless. The run goes on,
//! and only that column's duty to hold that one slot ends.

use std::collections::BTreeMap;

use gridlog_protocol::{Ballot, Grid, NodeId};

use super::{Log, Verdict, require};

#[derive(Default)]
pub struct Revivals {
    elections: BTreeMap<Ballot, Election>,
    /// All three conditions have held at once, so nothing is promised of the rest of the run.
    pub is_beyond_the_guarantees: bool,
}

struct Election {
    leader_had_heard: bool,
    promisers: BTreeMap<NodeId, Promiser>,
}

/// An acceptor at the moment when it promised.
#[derive(Clone, Copy, Debug)]
pub struct Promiser {
    pub holds_the_change: bool,
    /// Its disk is not plainly empty or damaged.
    pub is_whole: bool,
    /// A fault has at some time given it an old disk.
    pub was_rolled_back: bool,
    /// It had lately had a message from a node of a later epoch.
    pub had_heard: bool,
}

impl Revivals {
    /// The leader of `ballot` has asked for promises. Only the first time counts.
    pub fn on_prepare(&mut self, ballot: Ballot, leader_had_heard: bool) {
        let promisers = BTreeMap::new();
        self.elections.entry(ballot).or_insert(Election { leader_had_heard, promisers });
    }

    /// Only for a ballot whose epoch has ended.
    pub fn on_promise(
        &mut self,
        ballot: Ballot,
        by: NodeId,
        it: Promiser,
        log: &mut Log,
    ) -> Verdict {
        // A repeated vote is also written as a promise.
        let Some(election) = self.elections.get_mut(&ballot) else { return Ok(()) };
        election.promisers.entry(by).or_insert(it);
        let membership = log.memberships()[ballot.epoch.0 as usize].clone();
        for column in &membership.grid.columns {
            if !log.has_ended_epoch(column, ballot.epoch)
                || !election.is_forgotten_by(column, &membership.grid)
            {
                continue;
            }
            election.check_it_could_not_be_prevented(ballot, column)?;
            if election.promisers.values().any(|it| it.holds_the_change) {
                log.excuse_from_holding_change(column, ballot.epoch);
            } else {
                self.is_beyond_the_guarantees = true;
            }
        }
        Ok(())
    }
}

impl Election {
    /// Whether all of a column that chose the change have promised, and enough of every other,
    /// with no sign in that column that anything has been forgotten.
    fn is_forgotten_by(&self, chooser: &[NodeId], grid: &Grid) -> bool {
        let promisers = |column: &[NodeId]| -> Vec<&Promiser> {
            column.iter().filter_map(|node| self.promisers.get(node)).collect()
        };
        let of_chooser = promisers(chooser);
        of_chooser.len() == chooser.len()
            && of_chooser.iter().filter(|it| !it.is_whole).count() < grid.write_quorum
            && of_chooser.iter().all(|it| !it.holds_the_change)
            && grid.columns.iter().all(|column| promisers(column).len() >= grid.read_quorum())
    }

    /// A disk of the column was rolled back, and nobody had heard of a later epoch.
    fn check_it_could_not_be_prevented(&self, ballot: Ballot, column: &[NodeId]) -> Verdict {
        require!(
            Agreement,
            column.iter().any(|node| self.promisers[node].was_rolled_back),
            "ballot {ballot} revives a past grid, though no disk of {column:?} was rolled back"
        );
        let informed = column.iter().find(|node| self.promisers[node].had_heard);
        let informed = informed.or(self.leader_had_heard.then_some(&ballot.leader));
        require!(
            Agreement,
            informed.is_none(),
            "ballot {ballot} revives a past grid, though {informed:?} had heard of a later epoch"
        );
        Ok(())
    }
}
