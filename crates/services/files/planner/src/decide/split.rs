//! Cuts partitions that are too busy or too large.

use std::cell::Cell;
use std::cmp::Reverse;

use gridlog_metadata::api::partition_of;
use gridlog_protocol::{PartitionId, ShardId};

use super::directories::Directories;
use super::packing::{fair_load, lane_load, pieces_per_lane, too_busy};
use super::shards::{CROWDED_FILL, Flow, Holders, MOST_FILL, Purpose, Shards};
use super::trial::Baseline;
use super::{Destination, Facts, Job, Piece, Reason};
use crate::Limits;
use crate::cuts::Profile;
use crate::interval::Interval;
use crate::table::Table;
use crate::view::{Request, View, Volume};

/// A whole volume is split only if it has this many times a lane's fair load, so that no placement
/// on lanes could even things out. The first cut is what makes its renames and quotas dearer.
const FIRST_SPLIT_AT: f32 = 1.25;
/// Hot directories are cut out unless they have over this share of the load. They may then be most of the
/// partition, which an ordinary cut leaves partly in place.
const MOST_HOT_SHARE: f64 = 0.9;
/// A shard is given pieces until its lanes have this share of [`Limits::busy`], before another gets any.
/// That is below the load at which parts would leave it again.
const FILLED_SHARE: f32 = 0.8;
/// A split must bring the busiest piece down to this share of the present load.
const WORTHWHILE: f32 = 0.8;
/// What a rename between two partitions costs each of them, in local renames. Beside its work, this
/// allows for its second trip through the log, which keeps within the latency limit only on lanes with time to spare.
pub(super) const TRANSACTION_COST: f32 = 8.0;
/// A cut is *costly* if the renames that cross it would multiply the work by more than this. It then waits
/// for this many times the usual load, since it makes those renames slower, and must [regain its rate](super::trial).
const COSTLY_WORK: f32 = 1.75;
const COSTLY_CUTS_AT: f32 = 2.0;
/// A partition that is too large is cut into pieces of at most this share of the limit.
pub(super) const PIECE_SHARE: f64 = 0.6;
/// If this share of a large partition's requests are beyond this share of its entries, names are
/// rising. Only that tail is then moved, and the new partition fills by itself.
const RISING_SHARE: f64 = 0.9;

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

/// Hot directories move first, in a job of their own. They are usually small, so that takes seconds,
/// where an even cut moves most of a partition's entries.
pub fn for_load(facts: Facts<'_>, path: &str, volume: &Volume, shards: &Shards) -> Option<Job> {
    let Facts { view, history, limits, .. } = facts;
    let is_busy = |&id: &PartitionId| {
        let fair = || fair_load(view, limits, view.placement.shard_of(id));
        volume.parts.contains_key(&id)
            && (volume.parts.len() > 1
                || view.load_of(id) > limits.busy.max(fair() * FIRST_SPLIT_AT))
    };
    let has_rows = volume.table.directories.len() < limits.most_split_directories as usize;
    let busy = too_busy(view, limits).into_iter().filter(is_busy);
    let busy = busy.filter(|_| has_rows && history.may_move_for_load(path, facts.now));
    let baseline = Cell::new(None);
    let cut = |partition, spare: usize, is_even: bool| {
        let most = Some(limits.most_pieces.min(spare + 1)).filter(|_| spare > 0)?;
        let busy = Busy::of(facts, path, partition, most)?;
        // An even cut sends most of the entries through the log, which a lane with time to spare is not worth.
        let is_large = view.size_of(partition) > limits.gathered_bytes;
        if is_even && is_large && lane_load(view, partition) <= limits.busy {
            return None;
        }
        let (cut, forecast) =
            if is_even { busy.cut_evenly() } else { busy.cut_out_hot_directories() }?;
        if volume.parts.len() == 1 {
            let is_costly = forecast.work > COSTLY_WORK;
            if is_costly && view.load_of(partition) <= limits.busy * COSTLY_CUTS_AT {
                return None;
            }
            let rate = view.rate_of(partition) * forecast.samples;
            baseline.set(Some(Baseline { rate, must_be_regained: is_costly }));
        }
        Some(cut)
    };
    let job = [false, true].into_iter().find_map(|is_even| {
        let cut = |partition, spare| cut(partition, spare, is_even);
        job(facts, path, Reason::Busy, busy.clone(), cut, shards.clone())
    })?;
    Some(Job { baseline: baseline.get(), ..job })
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
            Destination::Partition(id) if purpose == Purpose::Room => {
                (volume.parts[&id].entries as f64) < kept
            }
            _ => true,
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
/// least. Neighbouring pieces go to different shards where those are level. For load, shards whose lanes
/// would not be busy count as level: the piece's own comes first, and then those that the volume uses.
fn deal(
    facts: Facts<'_>,
    piece @ Flow { source, from, bytes, load, .. }: Flow,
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
            let joined = (purpose == Purpose::Rate).then(|| holders.idlest_on(id, piece)).flatten();
            let to = joined.or_else(|| holders.place_for(source, id, bytes, purpose));
            let to = to.filter(|_| !is_stopped && (id == from || grown.fill() <= most_fill))?;
            // A cut for load often fails for the load itself, which says nothing about a shard.
            let suspicion =
                (purpose == Purpose::Room).then(|| facts.history.suspicion(source, to).failed_at);
            let has = purpose.of(&grown);
            let is_spare = purpose == Purpose::Rate && has <= facts.limits.busy * FILLED_SHARE;
            let nearness = is_spare.then(|| (id == from, holders.has_any_on(id)));
            Some(((suspicion, Reverse(nearness)), has, (id, to)))
        });
        let best = places.min_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1))).map(|it| it.2);
        shards.add(best.map_or(from, |(id, _)| id), bytes, load);
        best.inspect(|&(id, to)| holders.add(id, to, piece))
    };
    (0..count).map(place_one).collect()
}

/// A busy partition. Its cuts are chosen from the last round's samples, and judged by this round's. So a
/// load that moves on, as rising names do, is seen not to be divided by any cut, and is left alone.
struct Busy<'a> {
    view: &'a View,
    table: &'a Table,
    partition: PartitionId,
    earlier: Directories<'a>,
    earlier_samples: usize,
    later: &'a [Request],
    /// Its load, in pieces of the usual size.
    load_in_pieces: f32,
    /// The share of its load that it may keep: a lane's fair load, less one piece.
    most_kept: f64,
    most_pieces: usize,
}

impl<'a> Busy<'a> {
    fn of(
        Facts { view, history, limits, .. }: Facts<'a>,
        volume: &'a str,
        partition: PartitionId,
        most_pieces: usize,
    ) -> Option<Self> {
        let (id, shard) = view.shard_of(partition)?;
        let earlier = history.requests_before(partition, shard.serial)?;
        let table = &view.volumes[volume].table;
        let (fair, load) = (fair_load(view, limits, id), view.load_of(partition));
        let piece = fair / pieces_per_lane(shard.lanes) as f32;
        let later = view.requests.get(&partition).filter(|later| !later.is_empty())?;
        let grouped = |requests| Directories::of(requests, view, volume, partition);
        Some(Busy {
            view,
            table,
            partition,
            later,
            earlier: grouped(earlier).before(&grouped(later)),
            earlier_samples: earlier.len(),
            load_in_pieces: load / piece.max(limits.least_piece),
            most_kept: f64::from((fair - piece) / load).min(0.5),
            most_pieces,
        })
    }

    fn cut_out_hot_directories(&self) -> Option<(Cut, Forecast)> {
        let count = self.load_in_pieces.min(self.most_pieces as f32);
        let (pieces, samples) = self.earlier.hot_pieces(self.earlier_samples as f32 / count);
        let share = samples as f64 / self.earlier_samples as f64;
        let is_fit = (1..self.most_pieces).contains(&pieces.len()) && share <= MOST_HOT_SHARE;
        is_fit.then(|| self.if_worthwhile(pieces, share))?
    }

    fn cut_evenly(&self) -> Option<(Cut, Forecast)> {
        let &Busy { view, most_kept, most_pieces: most, .. } = self;
        let profile = self.earlier.profile();
        let wanted = (self.load_in_pieces.round() as usize).clamp(2, most);
        // Renames that cross a cut can outweigh the gain of two pieces, and not that of eight.
        let more =
            |&count: &usize| Some(count * 2).filter(|&it| it <= most.min(view.lanes() as usize));
        // The source keeps more than an even piece only if the cut is then still worthwhile.
        let counts = std::iter::successors(Some(wanted), more);
        let choices = [most_kept, 0.0].map(|kept| counts.clone().map(move |count| (kept, count)));
        choices.into_iter().flatten().find_map(|(most_kept, count)| {
            let kept = most_kept.max(1.0 / count as f64);
            let pieces = profile.pieces_after(kept, ((1.0 - kept) * count as f64).round() as usize);
            self.if_worthwhile(pieces, 1.0 - kept)
        })
    }

    /// `share` is how much of the load the pieces have together.
    fn if_worthwhile(&self, pieces: Vec<Interval>, share: f64) -> Option<(Cut, Forecast)> {
        let share_each = share / pieces.len().max(1) as f64;
        let forecast = Forecast::of(&pieces, self.later, self.table, self.partition);
        let busiest_lane = forecast.busiest_piece.max(forecast.work / self.view.cores());
        (busiest_lane <= WORTHWHILE).then_some((Cut { pieces, share_each }, forecast))
    }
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
        for Request { path, target, .. } in requests {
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
