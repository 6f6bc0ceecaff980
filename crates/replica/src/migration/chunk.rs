//! Packing partitions for another shard's replica, and taking in those that come.
//!
//! It runs on the keeper's thread. A lane stops only to have a partition cloned, or to run the
//! last few records that one has missed.

use std::cmp::Reverse;
use std::io::{self, BufRead};

use gridlog_execution::Image;
use gridlog_protocol::wire::migration::Wanted;
use gridlog_protocol::wire::status::Weight;
use gridlog_protocol::{PartitionId, PartitionSet, ShardId, Slot, StateMachine, codec};
use serde::{Deserialize, Serialize};

use super::{Parcel, Report};
use crate::Tuning;
use crate::lanes::Lanes;

/// A backlog this short is run by the lane itself, which then has the partition up to date.
const SHORT_BACKLOG_BYTES: usize = 32 << 10;
/// If the backlog has not become short by now, it is growing as fast as it can be run.
const MAX_CATCH_UP_ROUNDS: usize = 32;
/// How many partitions are reported by size, and how many more by load.
const HEAVIEST: usize = 128;

/// A parcel is this, and then images.
#[derive(Serialize, Deserialize)]
struct Manifest {
    /// Those with no image had never been used.
    partitions: PartitionSet,
    from: Slot,
    through: Slot,
}

impl<S: StateMachine> Lanes<S> {
    /// What to order next. The shard's own partitions come first, since it cannot serve without.
    pub fn needs(&self, own: ShardId) -> Option<(ShardId, Wanted)> {
        (0..self.count()).find_map(|index| {
            let lane = self.lock(index);
            let ((awaited, _), map) = (lane.awaited()?, &lane.common().placement().map);
            let from = |shard| (shard, awaited.intersection(&map.held_by(shard)));
            let others = lane.common().placement().shards();
            let (shard, partitions) =
                [own].into_iter().chain(others).map(from).find(|(_, some)| !some.is_empty())?;
            drop(lane);
            let sinces = (0..self.count()).filter_map(|index| Some(self.lock(index).awaited()?.1));
            Some((shard, Wanted::Partitions { partitions, since: sinces.max()? }))
        })
    }

    pub fn pack(&self, wanted: Wanted, tuning: &Tuning) -> io::Result<Option<Parcel>> {
        let parcel = |through, bytes: Vec<u8>| Parcel {
            through,
            bytes: bytes.into(),
            piece_bytes: tuning.chunk_bytes.saturating_mul(4),
        };
        let (partitions, since) = match wanted {
            Wanted::Partitions { partitions, since } => (partitions, since),
            Wanted::Common(shard) => {
                let common = self.common().for_vacant(shard);
                return Ok(common.map(|common| parcel(common.slot(), codec::encode(&common))));
            }
        };
        let (manifest, images) = self.gather(partitions, tuning.parcel_bytes);
        if manifest.partitions.is_empty() || manifest.from < since {
            return Ok(None);
        }
        let head = codec::encode(&manifest);
        let mut bytes = [&(head.len() as u32).to_le_bytes()[..], &head].concat();
        // Growing would hold two copies. What is not filled takes no memory.
        bytes.reserve(images.iter().map(|image| image.size_bytes() as usize).sum());
        images.into_iter().try_for_each(|image| image.write_to(&mut bytes))?;
        Ok(Some(parcel(manifest.through, bytes)))
    }

    /// Clones as many of `wanted` as make a parcel, and one at least.
    fn gather(&self, wanted: PartitionSet, most_bytes: u64) -> (Manifest, Vec<Image<S>>) {
        let lanes = self.lock_all();
        let mut partitions = lanes.iter().fold(wanted, |wanted, lane| lane.in_stock(&wanted));
        let (mut images, mut bytes) = (Vec::new(), 0);
        for lane in &lanes {
            for id in lane.changed_since(Slot::default()) {
                if bytes >= most_bytes {
                    partitions.set(id, false);
                } else if let Some(image) =
                    partitions.contains(id).then(|| lane.image(id)).flatten()
                {
                    bytes += image.size_bytes();
                    images.push(image);
                }
            }
        }
        let slots = || lanes.iter().map(|lane| lane.common().slot());
        let (from, through) =
            (slots().min().unwrap_or_default(), slots().max().unwrap_or_default());
        (Manifest { partitions, from, through }, images)
    }

    /// If the lanes move on to need later images, the rest of the parcel is dropped.
    pub fn unpack(&self, mut parcel: &[u8]) -> io::Result<()> {
        let manifest = read_manifest(&mut parcel)?;
        while !parcel.is_empty() {
            if !self.admit(Image::read_from(&mut parcel)?, &manifest) {
                return Ok(());
            }
        }
        for index in 0..self.count() {
            let mut lane = self.lock(index);
            if lane.can_admit(manifest.from, manifest.through) {
                lane.admit_rest(&manifest.partitions);
            }
        }
        Ok(())
    }

    /// False if the image's lane awaits partitions, and cannot use this parcel.
    fn admit(&self, mut image: Image<S>, manifest: &Manifest) -> bool {
        let id = image.partition();
        for round in 1.. {
            let mut lane = self.lock_for(id);
            if !lane.can_admit(manifest.from, manifest.through) {
                return !lane.is_awaiting();
            }
            let backlog = lane.take_backlog(id);
            if backlog.size_bytes() <= SHORT_BACKLOG_BYTES || round == MAX_CATCH_UP_ROUNDS {
                image.catch_up(backlog);
                lane.admit(image);
                break;
            }
            drop(lane);
            image.catch_up(backlog);
        }
        true
    }

    pub fn weigh(&self) -> Report {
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
        Report::Weighed { heaviest, rest: all.into_iter().map(|(_, weight)| weight).sum() }
    }

    /// Says whether there were any.
    pub fn free_departed(&self) -> bool {
        let departed: Vec<_> =
            (0..self.count()).flat_map(|index| self.lock(index).take_departed()).collect();
        !departed.is_empty()
    }
}

fn read_manifest(parcel: &mut &[u8]) -> io::Result<Manifest> {
    let garbled = || io::Error::new(io::ErrorKind::InvalidData, "a parcel is garbled");
    let (length, rest) = parcel.split_first_chunk().ok_or_else(garbled)?;
    let head = rest.get(..u32::from_le_bytes(*length) as usize).ok_or_else(garbled)?;
    let manifest = codec::decode(head).map_err(|_| garbled())?;
    parcel.consume(length.len() + head.len());
    Ok(manifest)
}
