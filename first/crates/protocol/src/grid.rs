//! The acceptors' rows and columns, and the quorums that they make.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Epoch, Incarnation, NodeId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grid {
    /// `C` columns of `R` acceptors each.
    pub columns: Vec<Vec<NodeId>>,
    /// `Q`: how many acceptors of one column make a slot chosen.
    pub write_quorum: usize,
    /// For each acceptor that had to copy votes to take its seat: when, and which run of it did.
    /// Filled in by the leader.
    pub seated: BTreeMap<NodeId, (Epoch, Incarnation)>,
    /// The runs that the leader had heard from when it proposed this grid. Any other may have come
    /// after one that voted in this epoch, on a disk from before it. Filled in by the leader.
    pub known_runs: BTreeMap<NodeId, Incarnation>,
}

/// How far an acceptor's account of its past votes can be believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Standing {
    /// It has caught up since it started, and so has forgotten nothing that matters.
    Voter,
    /// It has restarted, and an operator says that its disk was not rolled back.
    Vouched,
    /// It has restarted. Its disk looks whole, but so does an old one.
    Restarted,
    /// Its disk is empty or damaged.
    Lost,
}

impl Grid {
    pub fn new(columns: Vec<Vec<NodeId>>, write_quorum: usize) -> Grid {
        Grid { columns, write_quorum, seated: BTreeMap::new(), known_runs: BTreeMap::new() }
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

    pub fn is_read_quorum(&self, has: impl Fn(NodeId) -> bool) -> bool {
        self.columns.iter().all(|column| count(column, &has) >= self.read_quorum())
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
        let trusted = |node| matches!(standing(node), Some(Standing::Voter | Standing::Vouched));
        let lost = |node| standing(node) == Some(Standing::Lost);
        let all_present = column.iter().all(|&node| standing(node).is_some());
        count(column, trusted) >= self.read_quorum()
            || (all_present && count(column, lost) < self.write_quorum)
    }

    /// Whether the promises of those present complete Phase 1.
    ///
    /// Paxos needs only to account for every column. Asking for a write quorum too makes a
    /// promise as hard to forget as a chosen value, which is what lets a restarted acceptor back in.
    pub fn is_election_quorum(&self, standing: impl Fn(NodeId) -> Option<Standing>) -> bool {
        self.columns.iter().all(|column| self.accounts_for(column, &standing))
            && self.is_write_quorum(|node| standing(node).is_some())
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
