//! The second half of a restore: writes partitions into the checkpoints of a new cluster's replicas.
//!
//! Auditing and encoding a partition costs much more than copying its bytes. So each partition is
//! encoded once, into a *staged* file in a scratch folder, which is then copied for each replica.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::sync::Arc;
use std::thread;

use gridlog_execution::{GlobalState, Snapshot, Summing};
use gridlog_protocol::wire::catch_up::FileId;
use gridlog_protocol::{
    ClusterId, Generation, Membership, PartitionId, ShardId, Slot, StateMachine,
};
use gridlog_storage::checkpoint::{Files, Floors, Manifest, Owner, bundle_of};
use gridlog_storage::fs::Reader;
use gridlog_storage::{File, Fs};
use parking_lot::Mutex;

use super::outgrown::write_outgrown;
use crate::Tuning;

const BUFFER_BYTES: usize = 256 << 10;

/// Some or all of the replicas of a cluster that has never run.
pub struct Recipients<F> {
    first: Arc<Membership>,
    generation: Generation,
    replicas: BTreeMap<ShardId, Vec<Files<F>>>,
    scratch: F,
    /// They stay staged until the end, since one may take partitions from every old shard.
    bundles: Mutex<Staged>,
    floors: BTreeMap<ShardId, Floors>,
    threads: usize,
}

/// The snapshots in each staged file, in order.
type Staged = BTreeMap<(ShardId, FileId), Vec<Piece>>;

/// One snapshot in a staged file.
struct Piece {
    slot: Slot,
    bytes: u64,
    /// The staged file has no checksums of its own, and a replica's must not vouch for damage.
    sum: u64,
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
        Recipients { first, generation, replicas, scratch, bundles, floors, threads: 1 }
    }

    /// Without this, all the work is done on the calling thread, in an order that is always the same.
    pub fn on_threads(self, threads: usize) -> Self {
        Recipients { threads, ..self }
    }

    /// Whether [`give`](Self::give) has any use for this partition.
    pub fn wants(&self, partition: PartitionId) -> bool {
        self.replicas.is_empty()
            || self.replicas.contains_key(&self.first.placement.shard_of(partition))
    }

    /// Writes each partition for those replicas of its new shard that are among the recipients. Its
    /// undecided transactions are aborted first.
    pub fn give<S: StateMachine>(
        &mut self,
        snapshots: impl IntoIterator<Item = Snapshot<S>>,
    ) -> io::Result<()> {
        let mut wanted = Vec::new();
        for mut snapshot in snapshots {
            let shard = self.first.placement.shard_of(snapshot.partition());
            if self.wants(snapshot.partition()) {
                snapshot.abort_undecided();
                snapshot.leave_log();
                self.floors.entry(shard).or_default().insert(snapshot.partition(), snapshot.slot());
                wanted.push((shard, snapshot));
            }
        }
        // Largest first, since a large one at the end would leave one thread working alone.
        wanted.sort_by_key(|(_, snapshot)| Reverse(snapshot.size_bytes()));
        let own_files = Mutex::default();
        self.try_for_each(wanted, |(shard, snapshot)| self.stage(shard, snapshot, &own_files))?;
        self.distribute(own_files.into_inner(), None)
    }

    /// Writes the bundles and manifests. `global` is the latest global state of any old shard. The
    /// new log begins after `slot`, and no snapshot may be of a later one.
    pub fn finish(mut self, global: GlobalState, slot: Slot) -> io::Result<()> {
        let global = global.reborn(&self.first, slot, self.generation.first_position());
        let bundles = std::mem::take(self.bundles.get_mut());
        self.distribute(bundles, Some(slot))?;
        for (shard, replicas) in &self.replicas {
            for files in replicas {
                let floors = self.floors.get(shard).cloned().unwrap_or_default();
                let manifest = Manifest { slot, log: None, floors, global: &global };
                files.write_manifest(manifest, &mut |_| Ok(()))?;
            }
        }
        Ok(())
    }

    /// A large partition gets a file of its own, and a small one joins its bundle.
    fn stage<S: StateMachine>(
        &self,
        shard: ShardId,
        snapshot: Snapshot<S>,
        own_files: &Mutex<Staged>,
    ) -> io::Result<()> {
        let (partition, slot) = (snapshot.partition(), snapshot.slot());
        if self.replicas.is_empty() {
            return snapshot.write_audited(&mut io::sink());
        }
        if snapshot.size_bytes() >= Tuning::default().large_partition_bytes {
            let own = (shard, FileId::Snapshot(partition));
            let file = self.scratch.create(&scratch_name(own))?;
            let mut to = BufWriter::with_capacity(BUFFER_BYTES, Summing::new(Appender(&file)));
            snapshot.write_audited(&mut to)?;
            let sum = to.into_inner().map_err(io::IntoInnerError::into_error)?.sum();
            own_files.lock().insert(own, vec![Piece { slot, bytes: file.size()?, sum }]);
            return Ok(());
        }
        let mut encoded = Vec::new();
        snapshot.write_audited(&mut encoded)?;
        let (bundle, mut bundles) = ((shard, bundle_of(partition)), self.bundles.lock());
        let (pieces, name) = (bundles.entry(bundle).or_default(), scratch_name(bundle));
        let file =
            if pieces.is_empty() { self.scratch.create(&name) } else { self.scratch.open(&name) }?;
        let mut to = Summing::new(Appender(&file));
        to.write_all(&encoded)?;
        pieces.push(Piece { slot, bytes: encoded.len() as u64, sum: to.sum() });
        Ok(())
    }

    /// Copies staged files to the replicas of their shards, and removes them. Bundles are all of
    /// `bundles_slot`. A folder takes one file at a time.
    fn distribute(&self, staged: Staged, bundles_slot: Option<Slot>) -> io::Result<()> {
        let replicas =
            self.replicas.iter().flat_map(|(&shard, all)| all.iter().map(move |it| (shard, it)));
        self.try_for_each(replicas.collect(), |(shard, files)| {
            for (&(_, id), pieces) in staged.iter().filter(|((of, _), _)| *of == shard) {
                let file = self.scratch.open(&scratch_name((shard, id)))?;
                files.write(id, None, &mut |_| Ok(()), |to| {
                    if bundles_slot.is_some() {
                        // No list is needed: the manifest names every file before the folder is first used.
                        write_outgrown(&[], to)?;
                    }
                    copy(&file, pieces, to).map(|()| bundles_slot.unwrap_or(pieces[0].slot))
                })?;
            }
            Ok(())
        })?;
        staged.into_keys().try_for_each(|it| self.scratch.remove(&scratch_name(it)))
    }

    fn try_for_each<T: Send>(
        &self,
        items: Vec<T>,
        work: impl Fn(T) -> io::Result<()> + Sync,
    ) -> io::Result<()> {
        let (threads, queue) = (self.threads.min(items.len()), Mutex::new(items.into_iter()));
        let drain = || {
            let outcome = std::iter::from_fn(|| queue.lock().next()).try_for_each(&work);
            // After a failure, the other threads need not go on.
            *queue.lock() = Default::default();
            outcome
        };
        thread::scope(|scope| {
            let others: Vec<_> = (1..threads).map(|_| scope.spawn(drain)).collect();
            drain()?;
            others
                .into_iter()
                .try_for_each(|it| it.join().expect("a thread of the restore has panicked"))
        })
    }
}

fn copy(file: &impl File, pieces: &[Piece], to: &mut dyn Write) -> io::Result<()> {
    let mut from = BufReader::with_capacity(BUFFER_BYTES, Reader { file, offset: 0 });
    for piece in pieces {
        let mut to = Summing::new(&mut *to);
        io::copy(&mut (&mut from).take(piece.bytes), &mut to)?;
        if to.sum() != piece.sum {
            let why =
                "a scratch file of the restore has changed since it was written; check the disk";
            return Err(io::Error::other(why));
        }
    }
    Ok(())
}

struct Appender<'a, F>(&'a F);

impl<F: File> Write for Appender<'_, F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.append(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn scratch_name((shard, id): (ShardId, FileId)) -> String {
    format!("{shard}-{id:?}")
}

#[cfg(test)]
mod tests {
    use gridlog_storage::MemFs;

    use super::*;

    #[test]
    fn a_staged_file_that_has_changed_is_not_copied() {
        let file = MemFs::new().create("staged").unwrap();
        let mut staged = Summing::new(Appender(&file));
        staged.write_all(b"snapshot").unwrap();
        let (pieces, mut copied) =
            ([Piece { slot: Slot(1), bytes: 8, sum: staged.sum() }], Vec::new());
        copy(&file, &pieces, &mut copied).unwrap();
        assert_eq!(copied, b"snapshot");
        file.write_at(1, b"l").unwrap();
        assert!(copy(&file, &pieces, &mut copied).is_err());
    }
}
