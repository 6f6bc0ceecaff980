//! Checks that replaying the journal gives the state that the replica had before it stopped.
//!
//! A difference means that something outside the log has changed a result, most likely a state
//! machine whose behaviour changed without a new version. Serving that state would silently undo
//! acknowledged writes, so the replica refuses to start.

use std::io;

use gridlog_protocol::Slot;
use gridlog_protocol::wire::status::StateHash;
use gridlog_storage::Fs;
use gridlog_storage::checkpoint::{Origin, state_hash};

use crate::sync::Mutex;

pub(crate) struct ReplayCheck {
    recorded: Option<StateHash>,
    /// Each lane's part of the hash at the recorded slot, with the number of lanes that there were then.
    parts: Mutex<Vec<(StateHash, usize)>>,
}

impl ReplayCheck {
    /// Before `whole_at`, some partitions are ahead of the others and no hash can be compared.
    pub fn new(folder: &impl Fs, origin: Origin, whole_at: Slot) -> io::Result<ReplayCheck> {
        let recorded = state_hash::recorded(folder, origin)?.filter(|hash| hash.slot >= whole_at);
        Ok(ReplayCheck { recorded, parts: Mutex::default() })
    }

    /// Takes the hashes that one of so many `lanes` computed while it replayed some slots.
    pub fn on_replayed(&self, lanes: usize, hashes: Vec<StateHash>) {
        let is_recorded = |hash: &StateHash| self.recorded.is_some_and(|it| it.slot == hash.slot);
        self.parts.lock().extend(hashes.into_iter().filter(is_recorded).map(|it| (it, lanes)));
    }

    /// Passes if the replay did not reach the recorded slot with every partition present.
    pub fn finish(self) -> io::Result<()> {
        let (parts, lanes): (Vec<_>, Vec<_>) = self.parts.into_inner().into_iter().unzip();
        let Some(recorded) = self.recorded.filter(|_| lanes.first() == Some(&parts.len())) else {
            return Ok(());
        };
        if StateHash::sum(&parts) == recorded {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "replaying the journal gave another state at slot {} than this replica had before. \
             If the program has changed, go back to the one that wrote the journal, and empty no \
             folder. To accept the new state, delete the file {}",
            recorded.slot,
            state_hash::NAME
        )))
    }
}
