//! Offline restore: turns the state of one cluster's shards into checkpoints for a new cluster,
//! which may have a different placement.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::sync::Arc;
use std::thread;

use gridlog_execution::{GlobalState, Snapshot};
use gridlog_protocol::wire::catch_up::{FileId, FileInfo};
use gridlog_protocol::wire::status::StateHash;
use gridlog_protocol::wire::value::Value;
use gridlog_protocol::{ClusterId, Generation, Membership, ShardId, ShardMap, Slot, StateMachine};
use gridlog_storage::checkpoint::{Files, Floors, Incoming, Manifest, Owner, bundle_of};
use gridlog_storage::fs::Reader;
use gridlog_storage::{File, Fs};
use serde::de::DeserializeOwned;

use super::checkpointer::Checkpointer;
use super::outgrown::write_outgrown;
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
        self.checkpointer.journal_writer.files.receive(&mut self.incoming, bytes)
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

    /// Applies the next slots, and returns the state hashes that were due in them.
    pub fn replay(&mut self, values: Vec<Value>) -> Vec<StateHash> {
        let (lanes, last) = (&self.checkpointer.lanes, self.global().slot());
        let slots: &Vec<_> = &(1..).map(|step| last.plus(step)).zip(values).collect();
        let index = &lanes.index_slots(slots);
        let mut parts: Vec<StateHash> = thread::scope(|scope| {
            let spawn = |lane| scope.spawn(move || lanes.replay(lane, slots, index));
            let threads: Vec<_> = (0..lanes.count()).map(spawn).collect();
            threads.into_iter().flat_map(|it| it.join().expect("a lane has panicked")).collect()
        });
        parts.sort_by_key(|part| part.slot);
        let complete =
            parts.chunk_by(|a, b| a.slot == b.slot).filter(|it| it.len() == lanes.count());
        complete.map(StateHash::sum).collect()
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

/// Some or all of the replicas of a cluster that has never run.
pub struct Recipients<F> {
    first: Arc<Membership>,
    generation: Generation,
    replicas: BTreeMap<ShardId, Vec<Files<F>>>,
    /// Where bundles are assembled, since one may take partitions from every old shard.
    scratch: F,
    bundles: BTreeSet<(ShardId, FileId)>,
    floors: BTreeMap<ShardId, Floors>,
}

impl<F: Fs> Recipients<F> {
    /// All the folders must be empty. With none, every partition is checked and nothing is kept.
    pub fn new(
        cluster: ClusterId,
        first: Arc<Membership>,
        generation: Generation,
        folders: Vec<(ShardId, F)>,
        scratch: F,
    ) -> Self {
        let mut replicas = BTreeMap::<_, Vec<_>>::new();
        for (shard, folder) in folders {
            replicas.entry(shard).or_default().push(Files::new(folder, Owner { cluster, shard }));
        }
        let (bundles, floors) = Default::default();
        Recipients { first, generation, replicas, scratch, bundles, floors }
    }

    /// Writes a partition for those replicas of its new shard that are among the recipients. Its
    /// undecided transactions are aborted first.
    pub fn give<S: StateMachine>(&mut self, mut snapshot: Snapshot<S>) -> io::Result<()> {
        let shard = self.first.placement.shard_of(snapshot.partition());
        if !self.replicas.is_empty() && !self.replicas.contains_key(&shard) {
            return Ok(());
        }
        snapshot.abort_undecided();
        snapshot.leave_log();
        let Some(replicas) = self.replicas.get(&shard) else {
            return snapshot.write_audited(&mut io::sink());
        };
        self.floors.entry(shard).or_default().insert(snapshot.partition(), snapshot.slot());
        if snapshot.size_bytes() >= Tuning::default().large_partition_bytes {
            let fill =
                |to: &mut dyn Write| snapshot.clone().write_audited(to).map(|()| snapshot.slot());
            let own = FileId::Snapshot(snapshot.partition());
            return replicas
                .iter()
                .try_for_each(|files| files.write(own, None, &mut |_| Ok(()), fill));
        }
        let bundle = (shard, bundle_of(snapshot.partition()));
        let name = scratch_name(bundle);
        let file = if self.bundles.insert(bundle) {
            self.scratch.create(&name)
        } else {
            self.scratch.open(&name)
        }?;
        let mut bytes = Vec::new();
        snapshot.write_audited(&mut bytes)?;
        file.append(&bytes)
    }

    /// Writes the bundles and manifests. `global` is the latest global state of any old shard. The
    /// new log begins after `slot`, and no snapshot may be of a later one.
    pub fn finish(self, global: GlobalState, slot: Slot) -> io::Result<()> {
        let global = global.reborn(&self.first, slot, self.generation.first_position());
        for &(shard, bundle) in &self.bundles {
            let name = scratch_name((shard, bundle));
            let file = self.scratch.open(&name)?;
            let fill = |to: &mut dyn Write| {
                // No list is needed: the manifest names every file before the folder is first used.
                write_outgrown(&[], to)?;
                io::copy(&mut Reader { file: &file, offset: 0 }, to).map(|_| slot)
            };
            for files in &self.replicas[&shard] {
                files.write(bundle, None, &mut |_| Ok(()), fill)?;
            }
            self.scratch.remove(&name)?;
        }
        for (shard, replicas) in &self.replicas {
            for files in replicas {
                let floors = self.floors.get(shard).cloned().unwrap_or_default();
                let manifest = Manifest { slot, log: None, floors, global: &global };
                files.write_manifest(manifest, &mut |_| Ok(()))?;
            }
        }
        Ok(())
    }
}

fn scratch_name((shard, bundle): (ShardId, FileId)) -> String {
    format!("{shard}-{bundle:?}")
}
