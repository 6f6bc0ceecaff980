//! Moves pieces off a shard that has too much.
//!
//! A shard that is crowded or busy gives up whole parts of the volumes that are spread already.
//! Other volumes stay where operators have put them, unless their shard is nearly full.

use std::cmp::Reverse;

use gridlog_protocol::{PartitionId, ShardId};

use super::history::Suspicion;
use super::merge::has_boundary;
use super::shards::{CROWDED_FILL, Flow, Holders, MOST_FILL, Purpose, RELIEF_FILL, Shards};
use super::split::PIECE_SHARE;
use super::{Destination, Facts, History, Job, Reason};
use crate::Limits;
use crate::cuts::Profile;
use crate::interval::Interval;
use crate::view::{Shard, View, Volume};

/// Parts leave a crowded shard for one that is emptier by this share of its limit.
const FILL_GAP: f32 = 0.2;
/// Parts leave a busy shard for one whose lanes have less than this share of its lanes' load.
const LOAD_RATIO: f32 = 0.75;
/// A move must close this share of the gap, or many small ones would follow each other.
const USEFUL_SHARE: f32 = 1.0 / 16.0;
/// So no part that fills less of a shard than this is moved off it for being crowded.
pub(super) const SLIGHT_FILL: f32 = FILL_GAP * USEFUL_SHARE;

pub fn for_room(facts: Facts<'_>, path: &str, volume: &Volume, shards: &Shards) -> Option<Job> {
    best_part(facts, path, volume, shards, Purpose::Room)
}

pub fn for_rate(facts: Facts<'_>, path: &str, volume: &Volume, shards: &Shards) -> Option<Job> {
    let is_filling = volume.parts.keys().any(|&it| facts.history.is_filling(it, facts.now));
    let may_move = !is_filling && facts.history.may_move_for_load(path, facts.now);
    may_move.then(|| best_part(facts, path, volume, shards, Purpose::Rate))?
}

/// Moves the part that does most for the shard that has most, among those that any part can help.
fn best_part(
    facts @ Facts { view, history, limits, .. }: Facts<'_>,
    path: &str,
    volume: &Volume,
    shards: &Shards,
    purpose: Purpose,
) -> Option<Job> {
    let holders = Holders::of(facts, volume);
    let judge = |source, bytes, to| {
        let (from, load) = (view.shard_of(source)?.0, view.load_of(source));
        let (high, low) = (purpose.of(shards.giver(from)), purpose.of(&shards[to]));
        let (giver, taker) =
            (shards.giver(from).without(bytes, load), shards[to].with(bytes, load));
        let is_due = match purpose {
            Purpose::Room => {
                high > CROWDED_FILL && high - low > FILL_GAP && taker.fill() <= MOST_FILL
            }
            // A partition's load is taken to be that of its largest volume.
            Purpose::Rate => {
                (high > limits.busy && low < high * LOAD_RATIO && taker.fill() <= CROWDED_FILL)
                    && view.largest_in(source)?.0 == path
            }
        };
        let worse = purpose.of(&giver).max(purpose.of(&taker));
        let is_useful = is_due && !taker.is_full && worse < high - (high - low) * USEFUL_SHARE;
        let place = is_useful.then(|| holders.place_for(source, to, bytes, purpose))??;
        let rank = (history.suspicion(source, place), -high, worse, low);
        Some((rank, place, Flow { source, from, to, bytes, load }))
    };
    // That a rename has left a directory elsewhere is no reason to take a volume from its home.
    let is_spread = volume.table.directories.keys().any(|it| has_boundary(volume, it));
    let parts = volume.parts.iter().filter(|&(&id, _)| is_spread || id != volume.table.home);
    let moves =
        parts.flat_map(|(&id, part)| shards.iter().map(move |(to, _)| (id, part.bytes, to)));
    let moves = moves.filter_map(|(id, bytes, to)| judge(id, bytes, to));
    let (_, to, flow) = moves.min_by(|a, b| a.0.partial_cmp(&b.0).expect("they are numbers"))?;
    Some(Job::single(path, Reason::UnevenShards, Interval::below(path), to, flow))
}

/// How many bytes a shard that is nearly full should give to another, if any. They leave the two
/// level, unless the other has less room than that.
fn relief_bytes(giver: &Shard, taker: &Shard) -> Option<u64> {
    let gap = giver.fill() - taker.fill();
    let is_due = giver.fill() > MOST_FILL && taker.fill() < MOST_FILL && !taker.is_full;
    let fill_per_byte = 1.0 / giver.limit_bytes as f32 + 1.0 / taker.limit_bytes as f32;
    let bytes = ((gap / fill_per_byte) as u64).min(taker.bytes_below(RELIEF_FILL));
    (is_due && gap > RELIEF_FILL - MOST_FILL).then_some(bytes)
}

/// Whether the shard is nearly full, while another has room for any volume.
pub(super) fn can_be_relieved(view: &View, shard: &Shard, shards: &Shards) -> bool {
    shards.iter().any(|(id, taker)| relief_bytes(shard, taker).is_some() && view.can_host(id))
}

/// The larger partitions of the shards that can be relieved. Their volumes must be in the view.
pub fn on_full_shards(view: &View) -> impl Iterator<Item = PartitionId> {
    let shards = Shards::of(view);
    let is_due =
        move |&id: &_| view.shard_of(id).is_some_and(|it| can_be_relieved(view, it.1, &shards));
    view.sizes.keys().copied().filter(is_due)
}

/// A part that could leave a nearly full shard, or give up a piece, for a shard with room.
pub struct Relief<'a> {
    pub volume: &'a str,
    source: PartitionId,
    bytes: u64,
    from: ShardId,
    to: ShardId,
    place: Destination,
}

fn all_reliefs<'a>(facts @ Facts { view, .. }: Facts<'a>, shards: &Shards) -> Vec<Relief<'a>> {
    let mut all = Vec::new();
    let any_is_full = shards.iter().any(|(_, shard)| shard.fill() > MOST_FILL);
    for (path, volume) in view.volumes.iter().filter(|_| any_is_full) {
        let holders = Holders::of(facts, volume);
        for (&source, part) in volume.parts.iter().filter(|(_, part)| part.bytes > 0) {
            let Some((from, _)) = view.shard_of(source) else { continue };
            all.extend(shards.iter().filter_map(|(to, taker)| {
                relief_bytes(shards.giver(from), taker)?;
                let place = holders.any_place_for(source, to)?;
                Some(Relief { volume: path, source, bytes: part.bytes, from, to, place })
            }));
        }
    }
    all
}

/// The partitions that are too large to bring relief whole.
pub fn to_cut(facts: Facts<'_>, shards: &Shards) -> impl Iterator<Item = PartitionId> {
    let Facts { view, limits, .. } = facts;
    let all = all_reliefs(facts, shards).into_iter();
    all.filter(move |it| Some(it.bytes) > it.most_bytes(view, limits, shards)).map(|it| it.source)
}

/// Shards that have stopped volumes come first. Then the largest parts do, so that few volumes are
/// disturbed, each with the emptiest shard. A shard that an operator has given to other volumes is
/// the last resort.
pub fn reliefs<'a>(facts: Facts<'a>, shards: &Shards) -> Vec<Relief<'a>> {
    let mut all = all_reliefs(facts, shards);
    all.sort_by(|a, b| shards[a.to].fill().total_cmp(&shards[b.to].fill()));
    all.sort_by_cached_key(|it| {
        let need = Reverse((shards.giver(it.from).is_full, it.bytes));
        (facts.history.suspicion(it.source, it.place), it.intrudes(facts.view), need)
    });
    all
}

impl Relief<'_> {
    /// Whether it would put the volume in a partition that is pinned for another.
    fn intrudes(&self, view: &View) -> bool {
        let parts = &view.volumes[self.volume].parts;
        matches!(self.place, Destination::Partition(id) if !parts.contains_key(&id))
    }

    /// Whether no move has failed lately with either of its ends.
    pub fn is_above_suspicion(&self, history: &History) -> bool {
        history.suspicion(self.source, self.place) == Suspicion::default()
    }

    fn most_bytes(&self, view: &View, limits: &Limits, shards: &Shards) -> Option<u64> {
        let bytes = relief_bytes(shards.giver(self.from), &shards[self.to])?;
        Some(bytes.min(view.partition_bytes(limits)))
    }

    /// `None` if the jobs before it have brought relief enough, or the part cannot be cut.
    pub fn job(&self, facts: Facts<'_>, shards: &Shards) -> Option<Job> {
        let Facts { view, history, limits, .. } = facts;
        let &Relief { volume, source, bytes, from, to, place } = self;
        let most_bytes = self.most_bytes(view, limits, shards)?;
        let (interval, share) = if bytes <= most_bytes {
            (Interval::below(volume), 1.0)
        } else {
            let points = view.contents.get(&source)?;
            view.largest_in(source).filter(|(largest, _)| *largest == volume)?;
            let piece_bytes = view.partition_bytes(limits) as f64 * PIECE_SHARE;
            let most_share = piece_bytes.min(most_bytes as f64) / bytes as f64;
            let profile = Profile::new(points.clone());
            // A piece's size is only a guess from its entries. If the last relief went the other way, it
            // may have overshot, and one of the same size would do so again.
            let undone = history.last_relief(volume).filter(|it| (it.from, it.to) == (to, from));
            let half = undone.map(|it| it.bytes as f64 / bytes as f64 / 2.0);
            let damped = half.map(|it| it.clamp(most_share / 4.0, most_share));
            damped.into_iter().chain([most_share]).find_map(|it| profile.tail_within(volume, it))?
        };
        let (bytes, load) = ((bytes as f64 * share) as u64, view.load_of(source) * share as f32);
        let flow = Flow { source, from, to, bytes, load };
        Some(Job::single(volume, Reason::FullShard, interval, place, flow))
    }
}
