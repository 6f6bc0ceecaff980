//! The spanning commands of which some side may still owe the log a half.
//!
//! A half that is owed can be neither dropped nor refused, so the only way to bound them is to
//! refuse the commands. Both sides must do that alike, and so from the common state.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use gridlog_protocol::log_format::MAX_UNDECIDED;
use gridlog_protocol::{Participant, Position};
use serde::{Deserialize, Serialize};

use super::vote::Vote;
use crate::Hasher;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Undecided {
    /// Each with the side whose facts are in the log, if any.
    commands: HashMap<Position, Option<Participant>, Hasher>,
}

impl Undecided {
    /// Returns false if there are too many.
    pub fn begin(&mut self, command: Position) -> bool {
        let has_room = self.commands.len() < MAX_UNDECIDED;
        if has_room {
            self.commands.insert(command, None);
        }
        has_room
    }

    /// Nobody waits once both sides have spoken, or either has passed.
    pub fn on_vote(&mut self, command: Position, participant: Participant, vote: &[u8]) {
        let Entry::Occupied(mut spoken) = self.commands.entry(command) else { return };
        let is_second = spoken.insert(Some(participant)).is_some_and(|first| first != participant);
        if is_second || Vote::is_abort(vote) {
            spoken.remove();
        }
    }
}
