//! Makes sure that replaying a shard's journal gives the state that its replicas had.
//!
//! The backup has one state hash for each shard, from shortly before its end. For the version of the
//! machine that took the backup, that is a spot check. Another version may give a command another
//! effect, so there the hash must cover every command that is replayed.

use gridlog_protocol::Slot;
use gridlog_protocol::wire::status::StateHash;
use gridlog_protocol::wire::value::Value;

use crate::Error;
use crate::journal::writes_to;
use crate::manifest::ShardCopy;

pub struct ReplayCheck<'a> {
    copy: &'a ShardCopy,
    is_other_version: bool,
    /// The last replayed slot with a command. It is looked for only in another version's journal.
    last_write: Option<Slot>,
}

impl<'a> ReplayCheck<'a> {
    pub fn new(copy: &'a ShardCopy, is_other_version: bool) -> Self {
        ReplayCheck { copy, is_other_version, last_write: None }
    }

    /// Is shown the slots that follow `after`.
    pub fn on_slots<'v>(&mut self, after: Slot, values: impl Iterator<Item = &'v Value>) {
        if !self.is_other_version {
            return;
        }
        for (count, value) in (1..).zip(values) {
            if writes_to(&|_| true, self.copy.shard, value) {
                self.last_write = Some(after.plus(count));
            }
        }
    }

    /// Compares the recorded hash with the replay's at the same slot, if there is one. A hash from
    /// before the newest checkpoint file is ignored, because the replayed partitions are not all at
    /// the same slot until then.
    pub fn on_hashes(&self, replayed: &[StateHash]) -> Result<(), Error> {
        let ShardCopy { shard, ref files, state_hash, .. } = *self.copy;
        let is_whole = |hash: &StateHash| files.iter().all(|file| file.info.slot <= hash.slot);
        let recorded = state_hash.filter(|hash| !self.is_other_version && is_whole(hash));
        let Some(StateHash { slot, state, .. }) = recorded else { return Ok(()) };
        match replayed.iter().any(|hash| hash.slot == slot && hash.state != state) {
            true => Err(Error::OtherState { shard, slot }),
            false => Ok(()),
        }
    }

    /// `state` is the shard's digest after the replay. Without commands there is nothing to prove, so
    /// a new version may then also hash its state in another way.
    pub fn finish(self, state: impl FnOnce() -> u64) -> Result<(), Error> {
        let (Some(last_write), shard) = (self.last_write, self.copy.shard) else { return Ok(()) };
        match self.copy.state_hash.filter(|hash| hash.slot >= last_write) {
            Some(hash) if hash.state == state() => Ok(()),
            Some(_) => Err(Error::OtherEffects(shard)),
            None => Err(Error::UnprovenEffects(shard)),
        }
    }
}

#[cfg(test)]
mod tests {
    use gridlog_protocol::ShardId;

    use super::*;

    #[test]
    fn another_version_passes_only_if_the_hash_covers_every_command_and_matches() {
        let state_hash = Some(StateHash { slot: Slot(5), log: 0, state: 25 });
        let copy = ShardCopy { shard: ShardId(0), files: vec![], journal: vec![], state_hash };
        let finish = |last_write: Option<u64>, state| {
            ReplayCheck { last_write: last_write.map(Slot), ..ReplayCheck::new(&copy, true) }
                .finish(|| state)
        };
        assert!(finish(Some(5), 25).is_ok() && finish(None, 0).is_ok());
        assert!(matches!(finish(Some(5), 0), Err(Error::OtherEffects(_))));
        assert!(matches!(finish(Some(6), 25), Err(Error::UnprovenEffects(_))));
    }
}
