//! Bounds the number of transactions whose votes are not yet in the log.
//!
//! A participant must keep resending its vote until it is logged, so the only way to bound the
//! memory of votes is to refuse new transactions. Both participants must refuse the same ones, so
//! the count is part of the global state.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use gridlog_protocol::log_format::MAX_UNDECIDED;
use gridlog_protocol::{Participant, Position};
use serde::{Deserialize, Serialize};

use super::vote::Vote;
use crate::Hasher;

/// The undecided transactions of the whole cluster, by position.
///
/// Invariant: there are at most [`MAX_UNDECIDED`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Undecided {
    /// For each transaction, the participant whose read set is already in the log, if any.
    commands: HashMap<Position, Option<Participant>, Hasher>,
}

impl Undecided {
    /// Counts a new transaction. Returns false if it must be refused because there are too many.
    pub fn begin(&mut self, command: Position) -> bool {
        let has_room = self.commands.len() < MAX_UNDECIDED;
        if has_room {
            self.commands.insert(command, None);
        }
        has_room
    }

    /// Counts a logged vote. A transaction is decided once both participants have voted, or either
    /// has aborted.
    pub fn on_vote(&mut self, command: Position, participant: Participant, vote: &[u8]) {
        let Entry::Occupied(mut spoken) = self.commands.entry(command) else { return };
        let is_second = spoken.insert(Some(participant)).is_some_and(|first| first != participant);
        if is_second || Vote::is_abort(vote) {
            spoken.remove();
        }
    }
}
