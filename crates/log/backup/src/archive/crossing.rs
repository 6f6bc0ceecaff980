//! Replays a shard across the moves that have given it partitions since its base.
//!
//! A destination's journal lacks the state of a partition that arrives, but the source's objects have it. So
//! the source is replayed first, to the slot before the handover, and exports those partitions as a replica
//! would. The destination's replay imports them at that same slot.

use std::collections::VecDeque;
use std::io;

use gridlog_protocol::wire::status::StateHash;
use gridlog_protocol::wire::value::Value;
use gridlog_protocol::{Epoch, PartitionSet, ShardId, Slot, StateMachine};
use gridlog_replica::SourceShard;
use gridlog_storage::Fs;

use super::proof::Attempt;

/// Partitions that one shard gives to another.
#[derive(Clone, Debug)]
pub(crate) struct Transfer {
    /// The last slot at which the source has them, and the epoch that is in force there.
    pub slot: Slot,
    pub epoch: Epoch,
    pub to: ShardId,
    pub partitions: PartitionSet,
    /// How to replay the source to that slot. The transfers that it needs come earlier in the same list.
    pub source: Attempt,
}

/// Where a replay ends, and what it imports on the way.
pub(crate) struct Course<F> {
    pub end: Slot,
    /// In order: the slot of each import, and the folder and the file that have its partitions.
    imports: VecDeque<(Slot, F, String)>,
}

/// The name of the file with the partitions of the transfer that has this index.
pub(crate) fn file_of(index: usize) -> String {
    format!("transfer-{index}")
}

impl<F: Fs> Course<F> {
    pub fn to(end: Slot) -> Self {
        Course { end, imports: VecDeque::new() }
    }

    /// `folder` must have the files of the `transfers` that `attempt` needs.
    pub fn across(end: Slot, attempt: &Attempt, transfers: &[Transfer], folder: &F) -> Self {
        let needed = transfers.iter().enumerate().filter(|(_, it)| {
            it.to == attempt.copy.shard && (attempt.base_slot..end).contains(&it.slot)
        });
        let imports = needed.map(|(index, it)| (it.slot, folder.clone(), file_of(index)));
        Course { end, imports: imports.collect() }
    }

    /// As [`SourceShard::replay`], with the imports that fall among those slots.
    pub fn replay<S: StateMachine>(
        &mut self,
        shard: &mut SourceShard<S, F>,
        mut pages: Vec<Vec<Value>>,
    ) -> io::Result<Vec<StateHash>> {
        let last = shard.global().slot().plus(pages.iter().map(|it| it.len() as u64).sum());
        let mut hashes = Vec::new();
        while let Some((slot, folder, name)) = self.imports.pop_front_if(|it| it.0 < last) {
            let mut before = Vec::from_iter(pages.into_iter().flatten());
            pages = vec![before.split_off(slot.since(shard.global().slot()) as usize)];
            hashes.extend(shard.replay(vec![before]));
            shard.import(&folder.read_file(&name)?.ok_or(io::ErrorKind::NotFound)?)?;
        }
        hashes.extend(shard.replay(pages));
        Ok(hashes)
    }
}
