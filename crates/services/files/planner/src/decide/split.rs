//! Cuts partitions that are too busy or too large.

use std::cell::Cell;

use gridlog_metadata::api::partition_of;
use gridlog_protocol::{PartitionId, ShardId};

use super::shards::{CROWDED_FILL, Flow, Holders, MOST_FILL, Purpose, Shards};
use super::{Destination, Facts, Job, Piece, Reason};
use crate::Limits;
use crate::cuts::{Point, Profile};
use crate::interval::Interval;
use crate::table::Table;
use crate::view::{Request, View, Volume};

/// A whole volume is split only if it has this many times a lane's fair load, so that no placement
/// on lanes could even things out. The first cut is what makes its renames and quotas dearer.
const FIRST_SPLIT_AT: f32 = 1.25;
/// Once a volume is spread, further cuts cost little, and smaller pieces pack better.
const FURTHER_SPLITS_AT: f32 = 0.8;
/// The number of pieces that each lane should have if one volume had all the load. With fewer, a
/// lane that has one piece more than its neighbours is much busier than they are.
const PIECES_PER_LANE: f32 = 4.0;
/// A partition that is cut keeps up to this share of a lane's fair load, so that less is moved. It is
/// below [`FURTHER_SPLITS_AT`] by more than the usual error of a cut.
const KEPT_LOAD: f32 = 0.7;
/// A split must bring the busiest piece down to this share of the present load.
const WORTHWHILE: f32 = 0.8;
/// What a rename between two partitions costs each of them, in local renames. Beside its work, this
/// allows for its second trip through the log, which keeps within the latency limit only on lanes with time to spare.
const TRANSACTION_COST: f32 = 8.0;
/// A cut is *costly* if the renames that cross it would multiply the work by more than this. It then waits
/// for this many times the usual load, since it makes those renames slower, and is put [on trial](super::trial).
const COSTLY_WORK: f32 = 1.75;
const COSTLY_CUTS_AT: f32 = 2.0;
/// A partition that is too large is cut into pieces of at most this share of the limit.
pub(super) const PIECE_SHARE: f64 = 0.6;
/// If this share of a large partition's requests are beyond this share of its entries, names are
/// rising. Only that tail is then moved, and the new partition fills by itself.
const RISING_SHARE: f64 = 0.9;

/// The partitions whose samples a decision may need.
pub fn too_busy(view: &View, limits: &Limits) -> Vec<PartitionId> {
    let least = limits.busy.max(view.fair_load() * FURTHER_SPLITS_AT);
    let busy = view.loads.iter().filter(|&(_, &load)| load > least && view.lanes() > 1);
    busy.map(|(&partition, _)| partition).collect()
}

/// The partitions that are too large, and that a piece could leave.
pub fn too_large(facts: Facts<'_>, shards: &Shards) -> impl Iterator<Item = PartitionId> {
    let Facts { view, limits, .. } = facts;
    let can_shed = move |id| {
        let mut holders = Holders::of(facts, view.largest_in(id)?.1);
        let (from, _) = view.shard_of(id)?;
        let bytes = view.size_of(id) / pieces_for_size(view, limits, id) as u64;
        let piece = Flow { source: id, from, to: from, bytes, load: 0.0 };
        deal(facts, piece, 1, Purpose::Room, &mut holders, &mut shards.clone())[0]
    };
    let most_bytes = view.partition_bytes(limits);
    let large = view.sizes.iter().filter(move |&(_, &bytes)| bytes > most_bytes);
    large.map(|(&id, _)| id).filter(move |&id| can_shed(id).is_some())
}

pub fn for_load(facts: Facts<'_>, path: &str, volume: &Volume, shards: &Shards) -> Option<Job> {
    let Facts { view, history, limits, .. } = facts;
    let threshold = if volume.parts.len() > 1 { FURTHER_SPLITS_AT } else { FIRST_SPLIT_AT };
    let is_busy = |id: &PartitionId| {
        volume.parts.contains_key(id) && view.load_of(*id) > view.fair_load() * threshold
    };
    let has_rows = volume.table.directories.len() < limits.most_split_directories as usize;
    let busy = too_busy(view, limits).into_iter().filter(is_busy);
    let busy = busy.filter(|_| has_rows && history.may_move_for_load(path, facts.now));
    let expected_load = Cell::new(None);
    let cut = |partition, spare: usize| {
        let most = Some(limits.most_pieces.min(spare + 1)).filter(|_| spare > 0)?;
        let (cut, forecast) = cut_by_load(facts, path, partition, most)?;
        if forecast.work > COSTLY_WORK && volume.parts.len() == 1 {
            let load =
                Some(view.load_of(partition)).filter(|&it| it > limits.busy * COSTLY_CUTS_AT)?;
            expected_load.set(Some(load * forecast.samples));
        }
        Some(cut)
    };
    let job = job(facts, path, Reason::Busy, busy, cut, shards.clone())?;
    Some(Job { expected_load: expected_load.get(), ..job })
}

pub fn for_size(facts: Facts<'_>, path: &str, volume: &Volume, shards: &Shards) -> Option<Job> {
    let Facts { view, limits, .. } = facts;
    let is_ours = |id: &PartitionId| view.largest_in(*id).is_some_and(|(its, _)| its == path);
    let large = view.contents.keys().copied().filter(|id| volume.parts.contains_key(id));
    let large = large.filter(|&id| view.size_of(id) > view.partition_bytes(limits));
    let cut = |partition, _| {
        let pieces = cut_by_size(facts, path, partition);
        Some(Cut { share_each: 1.0 / (pieces.len() + 1) as f64, pieces })
    };
    job(facts, path, Reason::Large, large.filter(is_ours), cut, shards.clone())
}

/// The pieces that are to leave a partition, each with about this share of it.
struct Cut {
    pieces: Vec<Interval>,
    share_each: f64,
}

/// Cuts each of `partitions`, and moves those of the pieces that have somewhere to go. `cut` is told
/// how many holders the volume has to spare.
fn job(
    facts @ Facts { view, history, .. }: Facts<'_>,
    path: &str,
    reason: Reason,
    partitions: impl Iterator<Item = PartitionId>,
    cut: impl Fn(PartitionId, usize) -> Option<Cut>,
    mut shards: Shards,
) -> Option<Job> {
    let (volume, mut job) = (&view.volumes[path], Job::new(path, reason));
    let mut holders = Holders::of(facts, volume);
    let purpose = if reason == Reason::Busy { Purpose::Rate } else { Purpose::Room };
    // The first may use up all the holders, or all the room.
    let mut partitions = Vec::from_iter(partitions);
    partitions.sort_by_key(|&id| history.last_failure(Destination::Partition(id)));
    for source in partitions {
        let Some((from, _)) = view.shard_of(source) else { continue };
        let Some(Cut { pieces: intervals, share_each }) = cut(source, holders.spare()) else {
            continue;
        };
        let (bytes, load) = (volume.parts[&source].bytes, view.load_of(source));
        let (bytes, load) = ((bytes as f64 * share_each) as u64, load * share_each as f32);
        let piece = Flow { source, from, to: from, bytes, load };
        let places = deal(facts, piece, intervals.len(), purpose, &mut holders, &mut shards);
        let kept = entries_outside(view, source, &intervals);
        // The places were chosen for even pieces, and a cut can be far from even. A piece that joined a
        // part with more entries than it leaves could be sent back.
        let is_final = |&(_, to): &_| match to {
            Destination::Partition(id) => (volume.parts[&id].entries as f64) < kept,
            Destination::UnusedOn(_) => true,
        };
        for (interval, place) in intervals.into_iter().zip(places) {
            let Some((shard, to)) = place.filter(is_final) else { continue };
            job.pieces.push(Piece { interval, from: Some(source), to });
            job.flows.push(Flow { to: shard, ..piece });
        }
    }
    (!job.pieces.is_empty()).then_some(job)
}

/// How many entries a partition keeps if all of `pieces` leave it. Zero if its contents are not known.
fn entries_outside(view: &View, partition: PartitionId, pieces: &[Interval]) -> f64 {
    let points = view.contents.get(&partition).into_iter().flatten();
    let kept = points.filter(|point| !pieces.iter().any(|it| it.contains(&point.path)));
    kept.map(|point| point.weight).sum()
}

/// Takes `count` pieces like `piece` off their shard, and gives each to the shard that then has
/// least. Neighbouring pieces go to different shards where those are level.
fn deal(
    facts: Facts<'_>,
    Flow { source, from, bytes, load, .. }: Flow,
    count: usize,
    purpose: Purpose,
    holders: &mut Holders<'_>,
    shards: &mut Shards,
) -> Vec<Option<(ShardId, Destination)>> {
    // A piece that cannot stay on its shard must not crowd another, which would only send it back.
    let most_fill = match purpose {
        Purpose::Rate => MOST_FILL,
        Purpose::Room => shards.giver(from).fill().clamp(CROWDED_FILL, MOST_FILL),
    };
    shards.remove(from, bytes * count as u64, load * count as f32);
    let place_one = |_| {
        let places = shards.iter().filter_map(|(id, shard)| {
            let grown = shard.with(bytes, load);
            let is_stopped = shard.is_full && purpose == Purpose::Room;
            let to = holders.place_for(source, id, bytes, purpose);
            let to = to.filter(|_| !is_stopped && (id == from || grown.fill() <= most_fill))?;
            // A cut for load often fails for the load itself, which says nothing about a shard.
            let suspicion =
                (purpose == Purpose::Room).then(|| facts.history.suspicion(source, to).failed_at);
            Some((suspicion, purpose.of(&grown), (id, to)))
        });
        let best = places.min_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1))).map(|it| it.2);
        shards.add(best.map_or(from, |(id, _)| id), bytes, load);
        best.inspect(|&(id, to)| holders.add(id, to, bytes))
    };
    (0..count).map(place_one).collect()
}

/// Chooses cuts from the last round's samples, and judges them by this round's. So a load that
/// moves on, as rising names do, is seen not to be divided by any cut, and is left alone.
fn cut_by_load(
    Facts { view, history, limits, .. }: Facts<'_>,
    volume: &str,
    partition: PartitionId,
    most: usize,
) -> Option<(Cut, Forecast)> {
    let earlier = history.requests_before(partition, view.shard_of(partition)?.1.serial)?;
    let later = view.requests.get(&partition).filter(|later| !later.is_empty())?;
    let paths = earlier.iter().filter_map(|request| request.path_in(volume));
    let profile =
        Profile::new(paths.map(|path| Point { path: path.into(), weight: 1.0 }).collect());

    let piece = limits.least_piece.max(view.fair_load() / PIECES_PER_LANE);
    let wanted = ((view.load_of(partition) / piece).round() as usize).clamp(2, most);
    // Renames that cross a cut can outweigh the gain of two pieces, and not that of eight.
    let more = |&count: &usize| Some(count * 2).filter(|&it| it <= most.min(view.lanes() as usize));
    let most_kept = f64::from(view.fair_load() * KEPT_LOAD / view.load_of(partition)).min(0.5);
    // The source keeps more than an even piece only if the cut is then still worthwhile.
    let counts = std::iter::successors(Some(wanted), more);
    let choices = [most_kept, 0.0].map(|kept| counts.clone().map(move |count| (kept, count)));
    choices.into_iter().flatten().find_map(|(most_kept, count)| {
        let kept = most_kept.max(1.0 / count as f64);
        let pieces = profile.pieces_after(kept, ((1.0 - kept) * count as f64).round() as usize);
        let share_each = (1.0 - kept) / pieces.len().max(1) as f64;
        let forecast = Forecast::of(&pieces, later, &view.volumes[volume].table, partition);
        let busiest_lane = forecast.busiest_piece.max(forecast.work / view.cores());
        (busiest_lane <= WORTHWHILE).then_some((Cut { pieces, share_each }, forecast))
    })
}

/// What a partition's requests would come to after a cut, in proportion to what they come to now.
struct Forecast {
    busiest_piece: f32,
    /// The work of all the pieces together.
    work: f32,
    /// Their load as replicas report it, which counts a transaction as a write at each participant.
    samples: f32,
}

impl Forecast {
    fn of(
        pieces: &[Interval],
        requests: &[Request],
        table: &Table,
        partition: PartitionId,
    ) -> Self {
        // The piece that stays comes last. A path that another partition owns is in none.
        let piece_of = |path: &Option<String>| match path {
            Some(path) if partition_of(path) != table.home => None,
            Some(path) if table.owner_of(path) != partition => None,
            Some(path) => {
                Some(pieces.iter().position(|it| it.contains(path)).unwrap_or(pieces.len()))
            }
            None => Some(pieces.len()),
        };
        let (mut loads, mut before, mut samples) = (vec![0.0; pieces.len() + 1], 0.0, 0.0);
        for Request { path, target } in requests {
            let source = piece_of(path);
            let ends = [source, if target.is_some() { piece_of(target) } else { source }];
            let (cost, ends) = match ends[0] == ends[1] {
                true => (1.0, [source.or(Some(pieces.len())), None]),
                false => (TRANSACTION_COST, ends),
            };
            before += if ends.contains(&None) { cost } else { 1.0 };
            for end in ends.into_iter().flatten() {
                loads[end] += cost;
                samples += 1.0;
            }
        }
        Forecast {
            work: loads.iter().sum::<f32>() / before,
            busiest_piece: loads.into_iter().fold(0.0, f32::max) / before,
            samples: samples / requests.len() as f32,
        }
    }
}

fn pieces_for_size(view: &View, limits: &Limits, partition: PartitionId) -> usize {
    let piece_bytes = view.partition_bytes(limits) as f64 * PIECE_SHARE;
    ((view.size_of(partition) as f64 / piece_bytes).ceil() as usize).clamp(2, limits.most_pieces)
}

fn cut_by_size(facts: Facts<'_>, volume: &str, partition: PartitionId) -> Vec<Interval> {
    let Facts { view, limits, .. } = facts;
    let profile = Profile::new(view.contents[&partition].clone());
    let count = pieces_for_size(view, limits, partition);

    let requests = view.requests.get(&partition).map_or(&[][..], |it| it);
    let paths: Vec<_> = requests.iter().filter_map(|request| request.path_in(volume)).collect();
    let tail = Vec::from_iter(profile.tail(volume, RISING_SHARE));
    let is_in_tail = |path: &&&str| tail.iter().any(|it| it.contains(path));
    let is_rising =
        paths.iter().filter(is_in_tail).count() as f64 > paths.len() as f64 * RISING_SHARE;
    if is_rising && count <= 2 { tail } else { profile.pieces_to_the_end_of(volume, count) }
}
