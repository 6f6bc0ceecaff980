//! How many pieces the lanes need, and which partitions keep them from being evenly loaded.
//!
//! A replica deals its partitions over its lanes by itself, at no cost. So a cut is needed only where no
//! such dealing is nearly even.

use std::collections::BTreeMap;

use gridlog_client::routing::MOST_OWNERS_WITHOUT_COUNTS;
use gridlog_protocol::{PartitionId, ShardId};

use crate::Limits;
use crate::view::View;

/// A partition is too busy if it has this many times a lane's fair load.
const MOST_ALONE: f32 = 1.1;
/// So is the largest on a lane that would have this many times, with the others that it must share.
const MOST_TOGETHER: f32 = 1.25;
/// A part of a spread volume is cut from this share of [`Limits::busy`], since its load counts each
/// transaction as a plain write. It is above the load at which parts are merged.
const FURTHER_BUSY_SHARE: f32 = 0.6;

/// How many even pieces each of these lanes should get. With only one, a lane could not pass on a small
/// excess. With too many, reading a quota's use needs a count.
pub fn pieces_per_lane(lanes: u32) -> u32 {
    (MOST_OWNERS_WITHOUT_COUNTS as u32 / lanes.max(1)).clamp(2, 3)
}

/// How many pieces of equal size are likely to load these lanes evenly. Their loads will differ. A volume is not
/// given so many that reading a quota's use needs a count, unless it has that many `for_size` anyway.
pub fn pieces_by_size(lanes: u32, for_size: usize) -> usize {
    let even = if lanes > 1 { 3 * lanes as usize } else { 1 };
    if for_size > MOST_OWNERS_WITHOUT_COUNTS { even } else { even.min(MOST_OWNERS_WITHOUT_COUNTS) }
}

/// The load that each lane of a shard should have. A shard keeps its own load until its lanes are busy,
/// since a transaction between shards costs more than one within a shard.
pub fn fair_load(view: &View, limits: &Limits, shard: ShardId) -> f32 {
    view.shards[&shard].load_per_lane().min(view.fair_load().max(limits.busy))
}

/// The partitions that might be cut for their load.
pub fn too_busy(view: &View, limits: &Limits) -> Vec<PartitionId> {
    let mut by_shard = BTreeMap::<_, Vec<_>>::new();
    for (&id, &load) in view.loads.iter().filter(|_| view.lanes() > 1) {
        by_shard.entry(view.placement.shard_of(id)).or_default().push((id, load));
    }
    let least = limits.busy * FURTHER_BUSY_SHARE;
    by_shard.retain(|id, all| view.shards.contains_key(id) && all.iter().any(|it| it.1 > least));
    let mut busy = Vec::new();
    for (id, partitions) in by_shard {
        let (shard, fair) = (&view.shards[&id], fair_load(view, limits, id));
        let alone = partitions.iter().filter(|it| it.1 > fair * MOST_ALONE).map(|it| it.0);
        busy.extend(alone);
        let lanes = deal(partitions, shard.lanes).into_iter();
        let crowded = lanes.filter(|lane| lane.load > shard.load_per_lane() * MOST_TOGETHER);
        busy.extend(crowded.filter_map(|lane| lane.largest));
    }
    busy.retain(|&id| view.load_of(id) > least);
    busy.sort();
    busy.dedup();
    busy
}

/// The load of the lane on which `partition` is the largest, or else its own.
pub fn lane_load(view: &View, partition: PartitionId) -> f32 {
    let shard = view.placement.shard_of(partition);
    let there = view.loads.iter().filter(|(id, _)| view.placement.shard_of(**id) == shard);
    let lanes = deal(there.map(|(&id, &load)| (id, load)).collect(), view.shards[&shard].lanes);
    let own = lanes.iter().find(|lane| lane.largest == Some(partition));
    own.map_or(view.load_of(partition), |lane| lane.load)
}

#[derive(Clone, Default)]
struct Lane {
    load: f32,
    largest: Option<PartitionId>,
}

/// Gives each partition, from the busiest down, to the lane that has least.
fn deal(mut partitions: Vec<(PartitionId, f32)>, lanes: u32) -> Vec<Lane> {
    partitions.sort_by(|a, b| b.1.total_cmp(&a.1));
    let mut lanes = vec![Lane::default(); partitions.len().min(lanes as usize)];
    for (id, load) in partitions {
        if let Some(lane) = lanes.iter_mut().min_by(|a, b| a.load.total_cmp(&b.load)) {
            lane.load += load;
            lane.largest.get_or_insert(id);
        }
    }
    lanes
}
