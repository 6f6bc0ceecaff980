//! Recognising an acceptor whose disk was formatted a second time.
//!
//! A formatted disk claims that its acceptor has never voted. That is true at the cluster's first
//! start, and for an acceptor that first starts later. It is false if an operator formats a
//! replacement disk, and believing it then can lose chosen values. The two cases look the same
//! from inside, so the other acceptors remember the difference:
//!
//! 1. Formatting writes a random [`FormatId`], which the acceptor reports to each candidate leader
//!    until it has first caught up.
//! 2. A candidate adds what each acceptor reported to the history, and sends that with its
//!    Phase 1a messages. Each acceptor stores it with its promise.
//! 3. Acceptors report their histories too. A formatted disk that any of them contradicts counts as
//!    lost, exactly as an empty one does.
//!
//! An acceptor of the first grid votes only after a ballot has admitted it. So before its first vote, a
//! whole election quorum has its first disk in their histories, durably. One that a change has seated
//! needs no ballot, and is remembered by [`Grid::seated`](crate::Grid::seated) instead.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{FormatId, NodeId};

/// The acceptors that have taken part in an election, and on which disks.
///
/// Entries are never removed, and change only to [`Seen::Used`]. So histories can be merged in any
/// order, and an old one is still true.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskHistory(BTreeMap<NodeId, Seen>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Seen {
    /// Only ever on this formatted disk, which had not yet caught up.
    Formatted(FormatId),
    /// On a disk that had caught up, on an empty or damaged one, or on two formatted ones.
    Used,
}

impl DiskHistory {
    /// Records that `acceptor` is in an election, and the format that it reported.
    pub fn observe(&mut self, acceptor: NodeId, format: Option<FormatId>) {
        self.add(acceptor, format.map_or(Seen::Used, Seen::Formatted));
    }

    /// Takes in all that `other` knows, and returns whether any of it was new.
    pub fn merge(&mut self, other: &DiskHistory) -> bool {
        let mut is_new = false;
        for (&acceptor, &seen) in &other.0 {
            is_new |= self.add(acceptor, seen);
        }
        is_new
    }

    /// Whether `acceptor` is known to have run on some disk before the one with this `format`.
    pub fn contradicts(&self, acceptor: NodeId, format: Option<FormatId>) -> bool {
        let (Some(&seen), Some(format)) = (self.0.get(&acceptor), format) else { return false };
        seen != Seen::Formatted(format)
    }

    pub fn acceptors(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.0.keys().copied()
    }

    fn add(&mut self, acceptor: NodeId, seen: Seen) -> bool {
        let before = self.0.get(&acceptor).copied();
        let after = if before.is_none_or(|before| before == seen) { seen } else { Seen::Used };
        self.0.insert(acceptor, after);
        before != Some(after)
    }
}
