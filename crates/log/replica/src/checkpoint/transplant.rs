//! The first half of a restore: replays a shard of the old cluster. Its partitions then go to the
//! [`recipients`](super::recipients), which may have a different placement.

use std::{io, thread};

use bytes::Bytes;
use gridlog_execution::{GlobalState, Snapshot};
use gridlog_protocol::wire::catch_up::FileInfo;
use gridlog_protocol::wire::migration::Wanted;
use gridlog_protocol::wire::status::StateHash;
use gridlog_protocol::wire::value::Value;
use gridlog_protocol::{PartitionSet, ShardId, ShardMap, Slot, StateMachine};
use gridlog_storage::Fs;
use gridlog_storage::checkpoint::{Files, Floors, Incoming, Manifest};
use serde::de::DeserializeOwned;

use super::checkpointer::Checkpointer;
use crate::job::{Event, Job};
use crate::{Setup, Tuning};

/// A shard of the old cluster. The caller supplies a checkpoint's files, loads them, and replays
/// the slots that follow.
pub struct SourceShard<S, F: Fs> {
    shard: ShardId,
    checkpointer: Checkpointer<S, F>,
    incoming: Incoming<F>,
}

impl<S: StateMachine, F: Fs> SourceShard<S, F> {
    /// `scratch` must be empty.
    pub fn new(scratch: F, setup: &Setup, files: Vec<FileInfo>) -> Self {
        let own = Files::new(scratch.clone(), setup.owner()).for_restore();
        let checkpointer = Checkpointer::with_files(scratch, own, setup, true);
        SourceShard {
            shard: setup.shard,
            incoming: checkpointer.journal_writer.files.expect(files),
            checkpointer,
        }
    }

    /// Takes the next bytes of the files, in the order of their IDs.
    pub fn receive(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.checkpointer.journal_writer.files.receive(&mut self.incoming, bytes).map(drop)
    }

    /// Rewrites the manifest, whose global state an earlier release encoded as `Old`. If there is
    /// no manifest, the replay begins from `genesis`.
    pub fn upgrade_manifest<Old: DeserializeOwned>(
        &mut self,
        genesis: GlobalState,
        upgrade: impl FnOnce(Old) -> GlobalState,
    ) -> io::Result<()> {
        let files = &self.checkpointer.journal_writer.files;
        let global = files.read_manifest(&files.scan()?)?.map_or(genesis, |it| upgrade(it.global));
        let (slot, log, floors) = (global.slot(), global.log(), Floors::new());
        files.write_manifest(Manifest { slot, log, floors, global }, &mut |_| Ok(()))
    }

    pub fn load(&mut self) -> io::Result<()> {
        match self.checkpointer.run(Job::Load)? {
            Some(Event::Damaged(it)) => Err(io::Error::new(io::ErrorKind::InvalidData, it.why)),
            _ => Ok(()),
        }
    }

    /// Applies the next slots, which come in pages, and returns the state hashes that were due in them.
    pub fn replay(&mut self, pages: Vec<Vec<Value>>) -> Vec<StateHash> {
        let (lanes, mut last) = (&self.checkpointer.lanes, self.global().slot());
        let mut number = |value| {
            last = last.next();
            (last, value)
        };
        let pages = pages.into_iter().map(|page| Vec::from_iter(page.into_iter().map(&mut number)));
        let pages = on_threads(pages, |slots| (lanes.index_slots(&slots), slots));
        let replay = |lane| {
            Vec::from_iter(pages.iter().flat_map(|(index, slots)| lanes.replay(lane, slots, index)))
        };
        let mut parts = on_threads(0..lanes.count(), replay).concat();
        parts.sort_by_key(|part| part.slot);
        let complete =
            parts.chunk_by(|a, b| a.slot == b.slot).filter(|it| it.len() == lanes.count());
        complete.map(StateHash::sum).collect()
    }

    /// Encodes these partitions as for a move to another shard. Gives `None` if it has none of them.
    pub fn export(&self, partitions: PartitionSet) -> io::Result<Option<Bytes>> {
        let wanted = Wanted::Partitions { partitions, since: Slot::default() };
        let in_one_chunk = Tuning { migration_chunk_bytes: u64::MAX, ..Tuning::default() };
        Ok(self.checkpointer.lanes.export(wanted, &in_one_chunk)?.map(|chunk| chunk.bytes))
    }

    /// Takes partitions that are moving to this shard, which their source has exported at the same slot.
    pub fn import(&mut self, chunk: &[u8]) -> io::Result<()> {
        self.checkpointer.lanes.import(chunk)
    }

    /// The [`StateHash::state`] of what has been replayed so far.
    pub fn digest(&self) -> u64 {
        let lanes = self.checkpointer.lanes.lock_all();
        lanes.iter().map(|lane| lane.digest()).fold(0, u64::wrapping_add)
    }

    pub fn global(&self) -> GlobalState {
        self.checkpointer.lanes.global()
    }

    /// The partitions that `owners` gives to this shard, or `None` if some of them migrated to it
    /// and are missing here. It may still only follow them, if it ends before their migration does.
    pub fn snapshots(
        &self,
        owners: &ShardMap,
    ) -> Option<impl Iterator<Item = Snapshot<S>> + use<'_, S, F>> {
        let lanes = self.checkpointer.lanes.lock_all();
        let (owned, seen) =
            (owners.held_by(self.shard), lanes[0].global().placement().seen_by(self.shard));
        let all = lanes.iter().flat_map(|lane| lane.changed_since(Slot::default()));
        let partitions: Vec<_> = all.filter(|&partition| owned.contains(partition)).collect();
        let mut pending = lanes.iter().filter_map(|lane| lane.pending());
        let is_whole = owned.without(&seen).is_empty()
            && pending.all(|(pending, _)| pending.intersection(&owned).is_empty());
        is_whole.then(|| {
            partitions.into_iter().map(|partition| self.checkpointer.lanes.snapshot(partition))
        })
    }
}

fn on_threads<T: Send, R: Send>(
    items: impl Iterator<Item = T>,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    thread::scope(|scope| {
        let threads = Vec::from_iter(items.map(|item| scope.spawn(|| work(item))));
        threads.into_iter().map(|it| it.join().expect("a lane has panicked")).collect()
    })
}
