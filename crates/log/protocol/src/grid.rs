//! The acceptors' rows and columns, and the quorums that they make.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::roster::Roster;
use crate::{Epoch, Incarnation, NodeId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grid {
    /// `C` columns of `R` acceptors each.
    pub columns: Vec<Vec<NodeId>>,
    /// `Q`: how many acceptors of one column make a slot chosen.
    pub write_quorum: usize,
    /// For each acceptor that had to copy votes to take its seat: when, and in which run's name.
    /// Filled in by the leader.
    pub seated: BTreeMap<NodeId, (Epoch, Incarnation)>,
    /// For each of those acceptors, the run that reported the copy as complete. Filled in by the leader.
    pub known_runs: BTreeMap<NodeId, Incarnation>,
    /// The runs that may enter this epoch as voters. Any other may have been replaced, or may have
    /// come after one that voted in this epoch, on a disk from before it. Filled in by the leader.
    pub roster: Roster,
}

/// How far an acceptor's account of its past votes can be believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Standing {
    /// It has caught up since it started, and so has forgotten nothing that matters.
    Voter,
    /// It has restarted, and an operator or its machine says that its disk was not rolled back.
    Vouched,
    /// It has restarted. Its disk looks whole, but so does an old one.
    Restarted,
    /// Its disk is empty or damaged.
    Lost,
}

impl Standing {
    /// Whether an election takes its word for what its seat has voted for.
    pub fn is_trusted(self) -> bool {
        matches!(self, Standing::Voter | Standing::Vouched)
    }

    /// Whether the acceptor is believed only for what its disk says, not having caught up.
    pub fn relies_on_disk(self) -> bool {
        matches!(self, Standing::Vouched | Standing::Restarted)
    }
}

impl Grid {
    pub fn new(columns: Vec<Vec<NodeId>>, write_quorum: usize) -> Grid {
        let (seated, known_runs, roster) = Default::default();
        Grid { columns, write_quorum, seated, known_runs, roster }
    }

    pub fn rows(&self) -> usize {
        self.columns.first().map_or(0, Vec::len)
    }

    /// `R - Q + 1`: how many acceptors of a column meet each of its write quorums.
    pub fn read_quorum(&self) -> usize {
        self.rows() + 1 - self.write_quorum
    }

    pub fn acceptors(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.columns.iter().flatten().copied()
    }

    pub fn column_of(&self, acceptor: NodeId) -> Option<usize> {
        self.columns.iter().position(|column| column.contains(&acceptor))
    }

    pub fn is_write_quorum(&self, has: impl Fn(NodeId) -> bool) -> bool {
        self.columns.iter().any(|column| count(column, &has) >= self.write_quorum)
    }

    /// Whether these acceptors include one of every write quorum.
    pub fn meets_every_write_quorum(&self, has: impl Fn(NodeId) -> bool) -> bool {
        self.columns.iter().all(|column| count(column, &has) >= self.read_quorum())
    }

    /// Whether the answers of these voters, all given in one ballot, cover every chosen value.
    ///
    /// Paxos needs only to meet every write quorum. But up to `Q - 1` of each column may be old
    /// processes that do not know that they were replaced. A write quorum has one that is not.
    pub fn is_read_quorum(&self, has: impl Fn(NodeId) -> bool) -> bool {
        self.meets_every_write_quorum(&has) && self.is_write_quorum(&has)
    }

    /// How many acceptors the smallest read quorum has.
    pub fn read_quorum_size(&self) -> usize {
        let of_each = self.read_quorum();
        self.columns.len() * of_each + self.write_quorum.saturating_sub(of_each)
    }

    /// Whether those present in `column` hold every value that was chosen there.
    ///
    /// Such a value is on `Q` disks, and at most `Q - 1` are old or lost. So it is enough to hear
    /// a read quorum that cannot have forgotten, or else to hear everyone.
    pub fn accounts_for(
        &self,
        column: &[NodeId],
        standing: impl Fn(NodeId) -> Option<Standing>,
    ) -> bool {
        let trusted = |node| standing(node).is_some_and(Standing::is_trusted);
        let lost = |node| standing(node) == Some(Standing::Lost);
        let all_present = column.iter().all(|&node| standing(node).is_some());
        count(column, trusted) >= self.read_quorum()
            || (all_present && count(column, lost) < self.write_quorum)
    }

    /// Whether the promises of those present complete Phase 1.
    ///
    /// Paxos needs only to account for every column. Asking for a write quorum too makes a
    /// promise as hard to forget as a chosen value, which is what lets a restarted acceptor back in.
    ///
    /// That quorum must be of trusted acceptors. A restarted one may have an old process, which
    /// a rival election would count in the same seat. Without so many, most columns must be
    /// present in full, so that any two such elections have a whole column in common.
    pub fn is_election_quorum(&self, standing: impl Fn(NodeId) -> Option<Standing>) -> bool {
        self.columns.iter().all(|column| self.accounts_for(column, &standing))
            && (self.is_write_quorum(|node| standing(node).is_some_and(Standing::is_trusted))
                || self.has_most_columns(|node| standing(node).is_some()))
    }

    /// Whether these acceptors fill more than half of the columns. The first breaks a tie.
    fn has_most_columns(&self, has: impl Fn(NodeId) -> bool) -> bool {
        let is_full = |column: &&Vec<NodeId>| count(column, &has) == column.len();
        let full = self.columns.iter().filter(is_full).count();
        2 * full + usize::from(self.columns.first().is_some_and(|it| is_full(&it)))
            > self.columns.len()
    }

    /// The columns of this grid whose votes `acceptor` must copy before it sits in `next`.
    pub fn inheritance(&self, next: &Grid, acceptor: NodeId) -> Vec<usize> {
        let Some(seat) = next.column_of(acceptor) else { return Vec::new() };
        let keeps_seat = self.column_of(acceptor) == Some(seat)
            && (self.rows(), self.write_quorum) == (next.rows(), next.write_quorum);
        (seat..self.columns.len())
            .step_by(next.columns.len())
            .filter(|&column| !(keeps_seat && column == seat))
            .collect()
    }
}

fn count(column: &[NodeId], has: impl Fn(NodeId) -> bool) -> usize {
    column.iter().filter(|&&node| has(node)).count()
}
