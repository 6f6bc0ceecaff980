//! Cuts partitions that are too busy or too large.

use gridlog_protocol::PartitionId;

use super::shards::{Purpose, Shards};
use super::{Destination, Facts, Job, Piece, Reason};
use crate::Limits;
use crate::cuts::{Point, Profile};
use crate::interval::Interval;
use crate::view::{Request, View, Volume};

/// A whole volume is split only if it has this many times a lane's fair load, so that no placement
/// on lanes could even things out. The first cut is what makes its renames and quotas dearer.
const FIRST_SPLIT_AT: f32 = 1.25;
/// Once a volume is spread, further cuts cost little, and smaller pieces pack better.
const FURTHER_SPLITS_AT: f32 = 0.8;
/// The number of pieces that each lane should have if one volume had all the load. With fewer, a
/// lane that has one piece more than its neighbours is much busier than they are.
const PIECES_PER_LANE: f32 = 4.0;
/// A split must bring the busiest piece down to this share of the present load.
const WORTHWHILE: f32 = 0.8;
/// What a rename between two partitions costs each of them, in local renames.
const TRANSACTION_COST: f32 = 2.5;
/// A partition that is too large is cut into pieces of at most this share of the limit.
const PIECE_SHARE: f64 = 0.6;
/// If this share of a large partition's requests are beyond this share of its entries, names are
/// rising. Only that tail is then moved, and the new partition fills by itself.
const RISING_SHARE: f64 = 0.9;

/// The partitions whose samples a decision may need.
pub fn too_busy(view: &View, limits: &Limits) -> Vec<PartitionId> {
    let least = limits.busy.max(view.fair_load() * FURTHER_SPLITS_AT);
    let busy = view.loads.iter().filter(|&(_, &load)| load > least && view.lanes() > 1);
    busy.map(|(&partition, _)| partition).collect()
}

/// The partitions whose contents a decision may need.
pub fn too_large(view: &View, limits: &Limits) -> Vec<PartitionId> {
    let most_bytes = view.partition_bytes(limits);
    let has_room = |volume: &Volume| volume.parts.len() < limits.most_holders;
    let large = view.sizes.iter().filter(|&(_, &bytes)| bytes > most_bytes).map(|(&id, _)| id);
    large.filter(|&id| view.largest_in(id).is_some_and(|(_, volume)| has_room(volume))).collect()
}

pub fn for_load(facts: Facts<'_>, path: &str, volume: &Volume, shards: &mut Shards) -> Option<Job> {
    let Facts { view, history, limits, .. } = facts;
    let threshold = if volume.parts.len() > 1 { FURTHER_SPLITS_AT } else { FIRST_SPLIT_AT };
    let is_busy = |id: &PartitionId| {
        volume.parts.contains_key(id) && view.load_of(*id) > view.fair_load() * threshold
    };
    let busy = too_busy(view, limits).into_iter().filter(is_busy);
    let busy = busy.filter(|_| history.may_move_for_load(path));
    let cut = |partition, most| cut_by_load(facts, path, partition, most);
    job(facts, path, Reason::Busy, busy, cut, shards)
}

pub fn for_size(facts: Facts<'_>, path: &str, volume: &Volume, shards: &mut Shards) -> Option<Job> {
    let view = facts.view;
    let is_ours = |id: &PartitionId| view.largest_in(*id).is_some_and(|(its, _)| its == path);
    let large = view.contents.keys().copied().filter(|id| volume.parts.contains_key(id));
    let cut = |partition, most| Some(cut_by_size(facts, path, partition, most));
    job(facts, path, Reason::Large, large.filter(is_ours), cut, shards)
}

/// Cuts each of `partitions` into at most as many pieces as the volume has holders to spare.
fn job(
    Facts { view, limits, .. }: Facts<'_>,
    path: &str,
    reason: Reason,
    partitions: impl Iterator<Item = PartitionId>,
    cut: impl Fn(PartitionId, usize) -> Option<Vec<Interval>>,
    shards: &mut Shards,
) -> Option<Job> {
    let (parts, mut pieces) = (&view.volumes[path].parts, Vec::new());
    let purpose = if reason == Reason::Busy { Purpose::Rate } else { Purpose::Room };
    for partition in partitions {
        let spare = limits.most_holders.saturating_sub(parts.len() + pieces.len());
        let Some((source, _)) = view.shard_of(partition).filter(|_| spare > 0) else { continue };
        let intervals = cut(partition, limits.most_pieces.min(spare + 1)).unwrap_or_default();
        let count = intervals.len() + 1;
        let (bytes, load) = (parts[&partition].bytes / count as u64, view.load_of(partition));
        let placed = shards.place(source, count - 1, bytes, load / count as f32, purpose);
        pieces.extend(intervals.into_iter().zip(placed).map(|(interval, shard)| Piece {
            interval,
            from: Some(partition),
            to: Destination::UnusedOn(shard),
        }));
    }
    (!pieces.is_empty()).then(|| Job { volume: path.into(), reason, pieces, merges: Vec::new() })
}

/// Chooses cuts from the last round's samples, and judges them by this round's. So a load that
/// moves on, as rising names do, is seen not to be divided by any cut, and is left alone.
fn cut_by_load(
    Facts { view, history, limits, .. }: Facts<'_>,
    volume: &str,
    partition: PartitionId,
    most: usize,
) -> Option<Vec<Interval>> {
    let earlier = history.requests_before(partition, view.shard_of(partition)?.1.serial)?;
    let later = view.requests.get(&partition).filter(|later| !later.is_empty())?;
    let paths = earlier.iter().filter_map(|request| request.path_in(volume));
    let profile =
        Profile::new(paths.map(|path| Point { path: path.into(), weight: 1.0 }).collect());

    let piece = limits.least_piece.max(view.fair_load() / PIECES_PER_LANE);
    let wanted = ((view.load_of(partition) / piece).round() as usize).clamp(2, most);
    // Renames that cross a cut can outweigh the gain of two pieces, and not that of eight.
    let more = |&count: &usize| Some(count * 2).filter(|&it| it <= most.min(view.lanes() as usize));
    let mut choices = std::iter::successors(Some(wanted), more).map(|count| profile.pieces(count));
    choices.find(|pieces| share_after(pieces, later, view.lanes()) <= WORTHWHILE)
}

/// The load that the busiest piece's lane would have, as a share of the load of all `requests` now.
fn share_after(pieces: &[Interval], requests: &[Request], lanes: u32) -> f32 {
    // The piece that stays comes last.
    let piece_of = |path: &Option<String>| {
        let index =
            pieces.iter().position(|it| path.as_ref().is_some_and(|path| it.contains(path)));
        index.unwrap_or(pieces.len())
    };
    let mut loads = vec![0.0; pieces.len() + 1];
    for Request { path, target } in requests {
        let (source, other) = (piece_of(path), target.is_some().then(|| piece_of(target)));
        match other.filter(|&other| other != source) {
            Some(other) => [source, other].into_iter().for_each(|it| loads[it] += TRANSACTION_COST),
            None => loads[source] += 1.0,
        }
    }
    let (before, after) = (requests.len() as f32, loads.iter().sum::<f32>());
    let busiest = loads.into_iter().fold(0.0, f32::max);
    busiest.max(after / lanes as f32) / before
}

fn cut_by_size(
    facts: Facts<'_>,
    volume: &str,
    partition: PartitionId,
    most: usize,
) -> Vec<Interval> {
    let Facts { view, limits, .. } = facts;
    let profile = Profile::new(view.contents[&partition].clone());
    let piece_bytes = view.partition_bytes(limits) as f64 * PIECE_SHARE;
    let count = (view.size_of(partition) as f64 / piece_bytes).ceil() as usize;

    let requests = view.requests.get(&partition).map_or(&[][..], |it| it);
    let paths: Vec<_> = requests.iter().filter_map(|request| request.path_in(volume)).collect();
    let tail = Vec::from_iter(profile.tail(volume, RISING_SHARE));
    let is_in_tail = |path: &&&str| tail.iter().any(|it| it.contains(path));
    let is_rising =
        paths.iter().filter(is_in_tail).count() as f64 > paths.len() as f64 * RISING_SHARE;
    if is_rising && count <= 2 {
        tail
    } else {
        profile.pieces_to_the_end_of(volume, count.clamp(2, most))
    }
}
