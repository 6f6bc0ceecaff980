//! Undoes splits that are no longer of use.
//!
//! A rename leaves split directories that have one range, and these are merged within seconds. A
//! boundary between two ranges was put there on purpose, by the planner, an operator or an import.
//! It stays until it is [ripe](super::History::is_ripe), and both its sides are small and cold.

use std::collections::BTreeSet;

use gridlog_metadata::api::MAX_HOLDERS;
use gridlog_protocol::PartitionId;

use super::shards::CROWDED_FILL;
use super::{Destination, Facts, Job, Piece, Reason};
use crate::interval::{Interval, upwards};
use crate::view::{Shard, Volume};

/// A job that gathered more would keep the volume's next job waiting for too long.
const MAX_GATHERED_DIRECTORIES: usize = 4096;

/// Gathers each small split directory at the owner of its entry, and merges it.
pub fn directories(facts: Facts<'_>, path: &str, volume: &Volume) -> Option<Job> {
    let Facts { history, now, .. } = facts;
    let directories = &volume.table.directories;
    // A directory cannot be merged while any below it must stay.
    let mut staying = BTreeSet::new();
    for (directory, ranges) in directories.iter().rev() {
        let is_ripe = ranges.iter().all(|it| history.is_ripe(path, directory, &it.start, now));
        if staying.contains(&**directory) || !is_ripe || !may_gather(facts, volume, directory) {
            staying.extend(upwards(directory).take(1).chain([&**directory]));
        }
    }
    let is_top = |it: &&String| {
        !staying.contains(&***it) && upwards(it).next().is_none_or(|above| staying.contains(above))
    };
    let merges: Vec<_> =
        directories.keys().filter(is_top).take(MAX_GATHERED_DIRECTORIES).cloned().collect();
    let gather = |directory: &String| Piece {
        interval: Interval::below(directory),
        from: None,
        to: Destination::Partition(volume.table.owner_of(directory)),
    };
    let pieces: Vec<_> = merges.iter().map(gather).collect();
    let reason = Reason::SmallAndCold;
    (!merges.is_empty()).then(|| Job { volume: path.into(), reason, pieces, merges })
}

fn may_gather(facts: Facts<'_>, volume: &Volume, directory: &str) -> bool {
    let (table, to) = (&volume.table, volume.table.owner_of(directory));
    let others = volume.parts.iter().filter(|&(&id, _)| id != to);
    let bytes = others.filter_map(|(_, part)| part.bytes_below.get(directory)).sum::<u64>();
    let ranges = &table.directories[directory];
    let owners: BTreeSet<_> = ranges.iter().map(|range| range.owner).chain([to]).collect();
    let is_gathered = bytes == 0 && owners.len() == 1;
    let fits = || {
        bytes <= facts.limits.gathered_bytes
            && has_room(facts, to, bytes, facts.limits.merged_share.max(1.0))
    };
    is_gathered || fits() && (ranges.len() == 1 || are_cold(facts, owners))
}

/// Moves the smallest part that can be merged into a neighbouring part.
///
/// A rename from another volume can leave more than [`MAX_HOLDERS`], and the next may have to wait until
/// there are fewer. Parts are then merged however new, large or busy they are.
pub fn parts(facts: Facts<'_>, path: &str, volume: &Volume) -> Option<Job> {
    let Facts { history, limits, now, .. } = facts;
    let (mut neighbours, mut staying) = (BTreeSet::new(), BTreeSet::from([volume.table.home]));
    for (directory, ranges) in &volume.table.directories {
        // The first range's neighbour is the directory's own entry.
        let mut before = volume.table.owner_of(directory);
        for range in ranges {
            if before != range.owner {
                neighbours.extend([(before, range.owner), (range.owner, before)]);
                let is_ripe = history.is_ripe(path, directory, &range.start, now);
                staying.extend([before, range.owner].into_iter().filter(|_| !is_ripe));
            }
            before = range.owner;
        }
    }
    let bytes = |id: PartitionId| volume.parts[&id].bytes;
    let holders = volume.table.directories.values().flatten().map(|range| range.owner);
    let has_too_many = BTreeSet::from_iter(holders).len() > MAX_HOLDERS;
    let shard_of = |id| facts.view.shard_of(id).map(|(shard, _)| shard);
    let may_merge = |&(from, to): &(PartitionId, PartitionId)| match shard_of(from) {
        None => false,
        shard if has_too_many => {
            shard == shard_of(to) || has_room(facts, to, bytes(from), f32::INFINITY)
        }
        Some(_) => {
            !staying.contains(&from)
                && has_room(facts, to, bytes(from), limits.merged_share)
                && are_cold(facts, [from, to])
        }
    };
    let (from, to) =
        neighbours.into_iter().filter(may_merge).min_by_key(|&(from, _)| bytes(from))?;
    let (interval, to) = (Interval::below(path), Destination::Partition(to));
    let pieces = vec![Piece { interval, from: Some(from), to }];
    Some(Job { volume: path.into(), reason: Reason::SmallAndCold, pieces, merges: Vec::new() })
}

/// Whether a partition would stay within `share` of its limit, and its shard uncrowded.
fn has_room(
    Facts { view, limits, .. }: Facts<'_>,
    to: PartitionId,
    bytes: u64,
    share: f32,
) -> bool {
    let most_bytes = view.partition_bytes(limits) as f32 * share;
    let is_uncrowded = |(_, shard): (_, &Shard)| {
        (shard.state_bytes + bytes) as f32 <= shard.limit_bytes as f32 * CROWDED_FILL
    };
    (view.size_of(to) + bytes) as f32 <= most_bytes && view.shard_of(to).is_some_and(is_uncrowded)
}

fn are_cold(facts: Facts<'_>, partitions: impl IntoIterator<Item = PartitionId>) -> bool {
    let peak: f32 = partitions.into_iter().map(|id| facts.history.peak_of(id)).sum();
    peak < facts.limits.busy * facts.limits.merged_share
}
