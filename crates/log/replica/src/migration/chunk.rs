//! The executor's side of migration: builds chunks of partitions for other replicas, and installs
//! the chunks that arrive.
//!
//! This runs on the checkpointer's thread. A lane pauses only to have partitions cloned, or to
//! apply the last few records that an imported partition has missed.
//!
//! A chunk ends in a checksum, because it waits in the memory of both replicas while it is sent.

use std::cmp::Reverse;
use std::io::{self, BufRead, Write};

use gridlog_execution::{Snapshot, Summing};
use gridlog_protocol::wire::migration::Wanted;
use gridlog_protocol::wire::status::{Weight, Weights};
use gridlog_protocol::{PartitionId, PartitionSet, ShardId, Slot, StateMachine, codec};
use serde::{Deserialize, Serialize};

use super::Chunk;
use crate::Tuning;
use crate::lanes::Lanes;

/// A backlog this short is applied while holding the lane's lock, so that nothing is added to it
/// before the partition is installed.
const SHORT_BACKLOG_BYTES: usize = 32 << 10;
/// After this many passes the backlog is taken to grow as fast as it can be applied, and the rest
/// is applied under the lock.
const MAX_CATCH_UP_ROUNDS: usize = 32;
/// How many partitions are reported by size, and how many more by load.
const HEAVIEST: usize = 128;

/// The start of a chunk, which snapshots follow. The source's lanes were between the slots `from`
/// and `through` when the snapshots were taken.
#[derive(Serialize, Deserialize)]
struct ChunkHeader {
    /// The partitions that the chunk covers. One that has no snapshot has never been used.
    partitions: PartitionSet,
    from: Slot,
    through: Slot,
}

impl<S: StateMachine> Lanes<S> {
    /// Which partitions to request next, and from which shard. Those that the shard already holds
    /// come first, since the replica cannot serve without them.
    pub fn needs(&self, own: ShardId) -> Option<(ShardId, Wanted)> {
        (0..self.count()).find_map(|index| {
            let lane = self.lock(index);
            let ((pending, _), map) = (lane.pending()?, &lane.global().placement().map);
            let from = |shard| (shard, pending.intersection(&map.held_by(shard)));
            let others = lane.global().placement().shards();
            let (shard, partitions) =
                [own].into_iter().chain(others).map(from).find(|(_, some)| !some.is_empty())?;
            drop(lane);
            let sinces = (0..self.count()).filter_map(|index| Some(self.lock(index).pending()?.1));
            Some((shard, Wanted::Partitions { partitions, since: sinces.max()? }))
        })
    }

    /// Gives `None` if this replica lacks what is wanted, or its state has been altered.
    pub fn export(&self, wanted: Wanted, tuning: &Tuning) -> io::Result<Option<Chunk>> {
        let built = self.build_chunk(wanted, tuning);
        if self.alteration().is_some() { Ok(None) } else { built }
    }

    fn build_chunk(&self, wanted: Wanted, tuning: &Tuning) -> io::Result<Option<Chunk>> {
        let chunk = |through, bytes: Summing<Vec<u8>>| Chunk {
            through,
            bytes: bytes.seal().into(),
            piece_bytes: tuning.chunk_bytes.saturating_mul(4),
        };
        let (partitions, since) = match wanted {
            Wanted::Partitions { partitions, since } => (partitions, since),
            Wanted::GlobalState(shard) => {
                let global = self.lock(0).checked_global();
                let Some(global) = global.for_vacant(shard) else { return Ok(None) };
                let mut bytes = Summing::new(Vec::new());
                bytes.write_all(&self.encode_global(&global)?)?;
                return Ok(Some(chunk(global.slot(), bytes)));
            }
        };
        let (header, snapshots) = self.gather(partitions, tuning.migration_chunk_bytes);
        if header.partitions.is_empty() || header.from < since {
            return Ok(None);
        }
        let head = codec::encode(&header);
        // Reserve once, since reallocating would hold two copies. Untouched pages take no memory.
        let state_bytes: u64 = snapshots.iter().map(Snapshot::size_bytes).sum();
        let mut bytes = Summing::new(Vec::with_capacity(head.len() + state_bytes as usize));
        bytes.write_all(&(head.len() as u32).to_le_bytes())?;
        bytes.write_all(&head)?;
        snapshots.into_iter().try_for_each(|snapshot| self.write_audited(snapshot, &mut bytes))?;
        self.check_sessions()?;
        Ok(Some(chunk(header.through, bytes)))
    }

    /// Clones partitions of `wanted` until they amount to `most_bytes`.
    fn gather(&self, wanted: PartitionSet, most_bytes: u64) -> (ChunkHeader, Vec<Snapshot<S>>) {
        let lanes = self.lock_all();
        let mut partitions = lanes.iter().fold(wanted, |wanted, lane| lane.in_stock(&wanted));
        let (mut snapshots, mut bytes) = (Vec::new(), 0);
        for lane in &lanes {
            for id in lane.changed_since(Slot::default()) {
                if bytes >= most_bytes {
                    partitions.set(id, false);
                } else if let Some(snapshot) =
                    partitions.contains(id).then(|| lane.snapshot(id)).flatten()
                {
                    bytes += snapshot.size_bytes().max(gridlog_execution::PARTITION_BYTES);
                    snapshots.push(snapshot);
                }
            }
        }
        let slots = || lanes.iter().map(|lane| lane.global().slot());
        let (from, through) =
            (slots().min().unwrap_or_default(), slots().max().unwrap_or_default());
        (ChunkHeader { partitions, from, through }, snapshots)
    }

    /// Installs a chunk. If the lanes have come to need later snapshots, the rest of it is dropped.
    /// If a snapshot does not decode, that partition and those after it stay pending.
    pub fn import(&self, chunk: &[u8]) -> io::Result<()> {
        let mut chunk = Summing::unseal(chunk).ok_or_else(garbled)?;
        let header = read_header(&mut chunk)?;
        while !chunk.is_empty() {
            if !self.admit(Snapshot::read_from(&mut chunk)?, &header) {
                return Ok(());
            }
        }
        for index in 0..self.count() {
            let mut lane = self.lock(index);
            if lane.can_admit(header.from, header.through) {
                lane.admit_rest(&header.partitions);
                self.collect_report();
            }
        }
        Ok(())
    }

    /// Brings a snapshot up to date from its partition's backlog, and installs it. Returns false if
    /// its lane has pending partitions but cannot use this chunk.
    fn admit(&self, mut snapshot: Snapshot<S>, header: &ChunkHeader) -> bool {
        let id = snapshot.partition();
        for round in 1.. {
            let mut lane = self.lock_for(id);
            if !lane.can_admit(header.from, header.through) {
                return !lane.has_pending();
            }
            let backlog = lane.take_backlog(id);
            if backlog.size_bytes() <= SHORT_BACKLOG_BYTES || round == MAX_CATCH_UP_ROUNDS {
                snapshot.catch_up(backlog);
                lane.admit(snapshot);
                self.collect_report();
                break;
            }
            drop(lane);
            snapshot.catch_up(backlog);
        }
        true
    }

    /// Encodes and decodes each partition, as a migration would. It leaves out any for which the
    /// two copies would not fit within the limit on the state.
    pub fn test(&self, tuning: &Tuning) -> Result<(), String> {
        let lanes = self.lock_all();
        let state_bytes: u64 = lanes.iter().map(|lane| lane.size_bytes()).sum();
        let all: Vec<_> = lanes.iter().flat_map(|it| it.changed_since(Slot::default())).collect();
        drop(lanes);
        let room = tuning.state_limit_bytes.saturating_sub(state_bytes) / 2;
        for id in all {
            let (snapshot, mut bytes) = (self.snapshot(id), Vec::new());
            if snapshot.size_bytes() <= room.max(tuning.migration_chunk_bytes) {
                let written = snapshot.write_to(&mut bytes);
                let read = written.and_then(|()| Snapshot::<S>::read_from(&mut &bytes[..]));
                read.map_err(|error| format!("partition {id}: {error}"))?;
            }
        }
        Ok(())
    }

    pub fn weigh(&self) -> Weights {
        let mut all: Vec<(PartitionId, Weight)> =
            (0..self.count()).flat_map(|index| self.lock(index).weigh()).collect();
        let mut heaviest = Vec::new();
        for measure in [|it: &Weight| it.bytes, |it: &Weight| it.ops] {
            let count = HEAVIEST.min(all.len());
            if count < all.len() {
                all.select_nth_unstable_by_key(count, |(_, weight)| Reverse(measure(weight)));
            }
            heaviest.extend(all.drain(..count));
        }
        let mut rest: Weight = all.into_iter().map(|(_, weight)| weight).sum();
        // A plan must fit by the same count that stops volumes.
        rest.bytes +=
            (0..self.count()).map(|index| self.lock(index).unweighed_bytes()).sum::<u64>();
        let with_routes = (0..self.count()).flat_map(|it| self.lock(it).with_routes()).collect();
        Weights { heaviest, rest, with_routes, serial: 0 }
    }

    /// Frees the partitions that have left the shard, and returns whether there were any.
    pub fn free_departed(&self) -> bool {
        let departed: Vec<_> =
            (0..self.count()).flat_map(|index| self.lock(index).take_departed()).collect();
        !departed.is_empty()
    }
}

fn garbled() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a migration chunk is garbled")
}

fn read_header(chunk: &mut &[u8]) -> io::Result<ChunkHeader> {
    let (length, rest) = chunk.split_first_chunk().ok_or_else(garbled)?;
    let head = rest.get(..u32::from_le_bytes(*length) as usize).ok_or_else(garbled)?;
    let header = codec::decode(head).map_err(|_| garbled())?;
    chunk.consume(length.len() + head.len());
    Ok(header)
}
