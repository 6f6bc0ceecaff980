//! Undoes splits that are no longer of use.
//!
//! A rename leaves split directories that have one range, and these are merged within seconds. A
//! boundary between two ranges was put there on purpose, by the planner, an operator or an import.
//! It stays until it is [ripe](super::History::is_ripe), and both its sides are small and cold.
//!
//! A merge within one shard needs no room there, since it only frees memory.

use std::collections::{BTreeMap, BTreeSet};

use gridlog_metadata::api::{MAX_HOLDERS, MAX_RANGES, MAX_SPLIT_DIRECTORIES};
use gridlog_protocol::PartitionId;

use super::even::{SLIGHT_FILL, can_be_relieved};
use super::shards::{CROWDED_FILL, Flow, Holders, RELIEF_FILL, Shards, TIDY_FILL};
use super::{Destination, Facts, Job, Piece, Reason};
use crate::interval::{Interval, upwards, volume_path};
use crate::view::Volume;

/// A job that gathered more would keep the volume's next job waiting for too long.
const MAX_GATHERED_DIRECTORIES: usize = 4096;

/// How much a volume needs the rows of its routing table. It goes by those that would otherwise stay.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Need {
    None,
    /// What renames have left is gathered whatever its size, and may fill a shard until that is relieved.
    Some,
    /// It may even fill a shard until volumes are stopped.
    Urgent,
}

/// A split directory, and what it takes to bring all of it to the owner of its entry.
struct Gathering<'a> {
    directory: &'a str,
    to: PartitionId,
    /// The other partitions that hold some of it, with their bytes.
    sources: Vec<(PartitionId, u64)>,
    /// Whether it has no boundary at any depth, as a rename leaves it.
    is_leftover: bool,
    has_split_child: bool,
}

/// Gathers split directories at the owners of their entries, and merges them.
pub fn directories(facts: Facts<'_>, path: &str, volume: &Volume, shards: &Shards) -> Option<Job> {
    let Facts { view, history, limits, .. } = facts;
    let all = gatherings(volume);
    let (mut tops, refused) = mergeable(facts, path, volume, &all, shards, Need::None);
    let need = match refused {
        _ if refused > MAX_SPLIT_DIRECTORIES as usize / 2 => Need::Urgent,
        _ if refused > limits.kept_directories => Need::Some,
        _ => Need::None,
    };
    if need > Need::None {
        tops = mergeable(facts, path, volume, &all, shards, need).0;
    }
    // Those that could not be merged before go last, so that they hold up no others.
    tops.sort_by_cached_key(|it| (history.last_merge(path, it.directory), it.bytes()));

    let (mut job, mut shards) = (Job::new(path, Reason::SpareDirectories), shards.clone());
    let mut gathered_bytes = 0;
    for it in tops {
        if job.merges.len() == MAX_GATHERED_DIRECTORIES
            || gathered_bytes > view.partition_bytes(limits)
        {
            break;
        }
        if it.fits(facts, &shards, need, gathered_bytes) {
            let flows = it.sources.iter().filter_map(|&(id, bytes)| flow(facts, id, it.to, bytes));
            job.flows.extend(flows.inspect(|&flow| shards.shift(flow)));
            let (interval, to) = (Interval::below(it.directory), Destination::Partition(it.to));
            job.pieces.push(Piece { interval, from: None, to });
            job.merges.push(it.directory.into());
            gathered_bytes += it.bytes();
        }
    }
    (!job.merges.is_empty()).then_some(job)
}

/// One for each split directory, children before their parents.
fn gatherings(volume: &Volume) -> Vec<Gathering<'_>> {
    let mut holders = BTreeMap::<&str, BTreeMap<_, _>>::new();
    for (&id, part) in &volume.parts {
        for (directory, &bytes) in part.bytes_below.iter().filter(|(_, bytes)| **bytes > 0) {
            holders.entry(directory).or_default().insert(id, bytes);
        }
    }
    // For each directory with a split child, whether all such are leftovers.
    let mut parents = BTreeMap::<&str, bool>::new();
    let all = volume.table.directories.iter().rev().map(|(directory, ranges)| {
        let (to, children) = (volume.table.owner_of(directory), parents.remove(&**directory));
        let mut sources = holders.remove(&**directory).unwrap_or_default();
        ranges.iter().for_each(|range| _ = sources.entry(range.owner).or_default());
        sources.remove(&to);
        let is_leftover = !has_boundary(volume, directory) && children != Some(false);
        if let Some(parent) = upwards(directory).next() {
            *parents.entry(parent).or_insert(true) &= is_leftover;
        }
        let (sources, has_split_child) = (sources.into_iter().collect(), children.is_some());
        Gathering { directory, to, sources, is_leftover, has_split_child }
    });
    all.collect()
}

/// Whether a split directory has been divided on purpose. No rename gives one a second range, or
/// takes a volume's own range away from its home.
pub(super) fn has_boundary(volume: &Volume, directory: &str) -> bool {
    let ranges = &volume.table.directories[directory];
    ranges.len() > 1 || volume_path(directory) == directory && ranges[0].owner != volume.table.home
}

/// The highest directories that can be merged with all that is below them, and the number of those
/// that stay for another reason than their age.
fn mergeable<'a, 'b>(
    facts: Facts<'_>,
    path: &str,
    volume: &Volume,
    all: &'a [Gathering<'b>],
    shards: &Shards,
    need: Need,
) -> (Vec<&'a Gathering<'b>>, usize) {
    let Facts { history, limits, now, .. } = facts;
    // A directory cannot be merged while any below it must stay.
    let (mut staying, mut refused) = (BTreeSet::new(), BTreeSet::new());
    for it @ &Gathering { directory, .. } in all {
        let ranges = &volume.table.directories[directory];
        let is_ripe =
            ranges.iter().all(|range| history.is_ripe(path, directory, &range.start, now));
        let owners = BTreeSet::from_iter(ranges.iter().map(|range| range.owner).chain([it.to]));
        let with_parent = || upwards(directory).take(1).chain([directory]);
        if refused.contains(directory)
            || volume.table.incomplete.contains(directory)
            || !it.fits(facts, shards, need, 0)
            || ranges.len() > 1 && !are_cold(facts, owners)
        {
            refused.extend(with_parent());
        }
        let is_resting = history
            .last_merge(path, directory)
            .is_some_and(|at| now < at + limits.rest_after_failure);
        if !is_ripe || is_resting || staying.contains(directory) || refused.contains(directory) {
            staying.extend(with_parent());
        }
    }
    let is_top = |it: &&Gathering| {
        !staying.contains(it.directory)
            && upwards(it.directory).next().is_none_or(|above| staying.contains(above))
    };
    (all.iter().rev().filter(is_top).collect(), refused.len())
}

impl Gathering<'_> {
    fn bytes(&self) -> u64 {
        self.sources.iter().map(|&(_, bytes)| bytes).sum()
    }

    /// `beside` is what the same job may bring to the same partition.
    fn fits(&self, facts: Facts<'_>, shards: &Shards, need: Need, beside: u64) -> bool {
        let (Facts { view, limits, .. }, bytes) = (facts, self.bytes());
        let is_small = bytes <= limits.gathered_bytes;
        if self.sources.is_empty() {
            true
        } else if self.is_leftover {
            // If that makes the partition too large, a cut takes fewer rows than these did.
            let most_fill = match need {
                Need::None => TIDY_FILL,
                Need::Some => RELIEF_FILL,
                Need::Urgent => 1.0,
            };
            (is_small || need > Need::None && !self.has_split_child)
                && has_room(facts, shards, &self.sources, self.to, most_fill)
        } else {
            let most_bytes = view.partition_bytes(limits) as f32 * limits.merged_share.max(1.0);
            (is_small && (view.size_of(self.to) + beside + bytes) as f32 <= most_bytes)
                && has_room(facts, shards, &self.sources, self.to, CROWDED_FILL)
        }
    }
}

/// Moves the smallest part that can be merged into a neighbouring part.
///
/// A rename from another volume can leave more than [`MAX_HOLDERS`], and the next may have to wait until
/// there are fewer. With just that many, no piece can go to a shard that has none of them. Parts are
/// then merged however new, large or busy they are.
pub fn parts(facts: Facts<'_>, path: &str, volume: &Volume, shards: &Shards) -> Option<Job> {
    let Facts { view, history, limits, now } = facts;
    let (mut neighbours, mut staying) = (BTreeSet::new(), BTreeSet::new());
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
    let is_forced = has_too_many_holders(facts, volume, shards);
    let bytes = |id: PartitionId| volume.parts[&id].bytes;
    let may_merge = |&(from, to): &(PartitionId, PartitionId)| {
        let most_bytes = view.partition_bytes(limits) as f32 * limits.merged_share;
        let is_due = !staying.contains(&from)
            && (view.size_of(to) + bytes(from)) as f32 <= most_bytes
            && are_cold(facts, [from, to]);
        (from != volume.table.home && (is_forced || is_due))
            && has_room(facts, shards, &[(from, bytes(from))], to, CROWDED_FILL)
    };
    // If no neighbour has room, any other part on the same shard will do.
    let holders = Holders::of(facts, volume);
    let on_same_shard = volume.parts.keys().filter(|_| is_forced).filter_map(|&from| {
        Some((from, holders.smallest_on(view.shard_of(from)?.0, from, |_, _| true)?))
    });
    let pairs = neighbours.into_iter().chain(on_same_shard).filter(may_merge);
    let moves = pairs.filter_map(|(from, to)| {
        Some((flow(facts, from, to, bytes(from))?, Destination::Partition(to)))
    });
    let (flow, to) = moves.min_by_key(|&(it, to)| (history.suspicion(it.source, to), it.bytes))?;
    Some(Job::single(path, Reason::SmallAndCold, Interval::below(path), to, flow))
}

fn has_too_many_holders(Facts { view, .. }: Facts<'_>, volume: &Volume, shards: &Shards) -> bool {
    let owners = volume.table.directories.values().flatten().map(|range| range.owner);
    let held =
        BTreeSet::from_iter(volume.parts.keys().filter_map(|&id| Some(view.shard_of(id)?.0)));
    let needs_another = held.iter().any(|&id| can_be_relieved(view, shards.giver(id), shards))
        && shards.iter().any(|(id, _)| !held.contains(&id) && view.can_host(id));
    BTreeSet::from_iter(owners).len() > MAX_HOLDERS
        || volume.parts.len() >= MAX_HOLDERS && needs_another
}

/// Pieces that go to existing holders add ranges, which stay when they have emptied as long as their
/// holders have other parts. They are cleared before a limit on ranges stops transfers.
pub fn ranges(Facts { limits, .. }: Facts<'_>, path: &str, volume: &Volume) -> Option<Job> {
    let directories = &volume.table.directories;
    let is_crowded = directories.values().map(Vec::len).sum::<usize>() > MAX_RANGES as usize / 2;
    let most = if is_crowded { 1 } else { limits.kept_ranges };
    let long = directories.iter().filter(|(_, ranges)| ranges.len() > most);
    let merges = Vec::from_iter(long.map(|(directory, _)| directory.clone()));
    (!merges.is_empty()).then(|| Job { merges, ..Job::new(path, Reason::ManyRanges) })
}

/// `None` if either partition cannot take part in a move now.
pub(super) fn flow(
    facts: Facts<'_>,
    source: PartitionId,
    to: PartitionId,
    bytes: u64,
) -> Option<Flow> {
    let (from, to) = (facts.view.shard_of(source)?.0, facts.view.shard_of(to)?.0);
    Some(Flow { source, from, to, bytes, load: 0.0 })
}

/// Whether what comes from other shards would leave the shard of `to` no fuller than `most_fill`.
pub(super) fn has_room(
    facts: Facts<'_>,
    shards: &Shards,
    sources: &[(PartitionId, u64)],
    to: PartitionId,
    most_fill: f32,
) -> bool {
    let flows = sources.iter().map(|&(source, bytes)| flow(facts, source, to, bytes));
    let Some(mut flows) = flows.collect::<Option<Vec<_>>>() else { return false };
    flows.retain(|flow| flow.from != flow.to);
    let Some(shard) = flows.first().map(|flow| &shards[flow.to]) else { return true };
    let fill = shard.with(flows.iter().map(|flow| flow.bytes).sum(), 0.0).fill();
    fill <= most_fill || fill <= TIDY_FILL && fill - shard.fill() < SLIGHT_FILL
}

fn are_cold(facts: Facts<'_>, partitions: impl IntoIterator<Item = PartitionId>) -> bool {
    let peak: f32 = partitions.into_iter().map(|id| facts.history.peak_of(id)).sum();
    peak < facts.limits.busy * facts.limits.merged_share
}
