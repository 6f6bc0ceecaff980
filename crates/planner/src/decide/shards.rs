//! Chooses shards for new pieces, and evens out the shards that a spread volume is on.

use std::collections::BTreeMap;

use gridlog_protocol::{PartitionId, ShardId};

use super::{Destination, Facts, Job, Piece, Reason};
use crate::interval::Interval;
use crate::view::{Shard, View, Volume};

/// No piece is sent to a shard that it would fill beyond this share of its memory limit.
pub const MOST_FILL: f32 = 0.8;
/// Pieces leave a shard that is fuller than this, for one that is emptier by this much.
pub(super) const CROWDED_FILL: f32 = 0.6;
const FILL_GAP: f32 = 0.2;
/// Pieces leave a busy shard for one whose lanes have less than this share of its lanes' load.
const LOAD_RATIO: f32 = 0.75;

/// What a piece is moved for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Rate,
    Room,
}

/// The shards as they will be once the pieces that have been placed so far have moved.
pub struct Shards(BTreeMap<ShardId, Shard>);

impl Shards {
    pub fn of(view: &View) -> Shards {
        Shards(view.shards.clone())
    }

    /// Takes `count` pieces, each of this size and load, off `source`, and gives each to the shard
    /// that then has least. Neighbouring pieces go to different shards where those are level.
    pub fn place(
        &mut self,
        source: ShardId,
        count: usize,
        bytes: u64,
        load: f32,
        purpose: Purpose,
    ) -> Vec<ShardId> {
        self.0.entry(source).and_modify(|shard| {
            shard.state_bytes = shard.state_bytes.saturating_sub(bytes * count as u64);
            shard.load -= load * count as f32;
        });
        self.add(source, count, bytes, load, purpose)
    }

    /// Counts entries that are about to be added to a shard, and will stay there.
    pub fn expect(&mut self, shard: ShardId, bytes: u64) {
        self.0.entry(shard).and_modify(|shard| shard.state_bytes += bytes);
    }

    /// Places `count` pieces that are yet to be filled. Those that fit nowhere stay on `source`.
    pub fn place_new(&mut self, source: ShardId, count: usize, bytes: u64) -> Vec<ShardId> {
        self.add(source, count, bytes, 0.0, Purpose::Room)
    }

    fn add(
        &mut self,
        source: ShardId,
        count: usize,
        bytes: u64,
        load: f32,
        purpose: Purpose,
    ) -> Vec<ShardId> {
        let grown = |shard: &Shard| Shard {
            state_bytes: shard.state_bytes + bytes,
            load: shard.load + load,
            ..*shard
        };
        let place_one = |_| {
            let all = self.0.iter().map(|(&id, shard)| (id, grown(shard)));
            let open = all.filter(|(id, shard)| *id == source || shard.fill() <= MOST_FILL);
            let best = open.min_by(|(_, a), (_, b)| purpose.of(a).total_cmp(&purpose.of(b)));
            self.0.extend(best);
            best.map_or(source, |(id, _)| id)
        };
        (0..count).map(place_one).collect()
    }

    /// Leaves out a shard, unless it is the only one.
    pub fn avoid(&mut self, shard: ShardId) {
        if self.0.len() > 1 {
            self.0.remove(&shard);
        }
    }
}

impl Purpose {
    fn of(self, shard: &Shard) -> f32 {
        match self {
            Purpose::Rate => shard.load_per_lane(),
            Purpose::Room => shard.fill(),
        }
    }
}

/// Moves one partition's part of a spread volume from the shard that has most to the one that has
/// least. Volumes that are not spread stay where operators have put them.
pub fn even_out(facts: Facts<'_>) -> Option<Job> {
    even_out_for(facts, Purpose::Room).or_else(|| even_out_for(facts, Purpose::Rate))
}

fn even_out_for(Facts { view, history, limits, .. }: Facts<'_>, purpose: Purpose) -> Option<Job> {
    let by_purpose = |a: &(_, &Shard), b: &(_, &Shard)| purpose.of(a.1).total_cmp(&purpose.of(b.1));
    let (&from, most) = view.shards.iter().max_by(by_purpose)?;
    let (&to, least) = view.shards.iter().min_by(by_purpose)?;
    let (high, low) = (purpose.of(most), purpose.of(least));
    let is_uneven = match purpose {
        Purpose::Room => high > CROWDED_FILL && high - low > FILL_GAP,
        Purpose::Rate => high > limits.busy && low < high * LOAD_RATIO,
    };
    // What the worse of the two shards would have after a move, if the move is allowed.
    let after = |path: &str, volume: &Volume, id: PartitionId| {
        let (bytes, load) = (volume.parts[&id].bytes, view.load_of(id));
        let (state_bytes, left) = (most.state_bytes.saturating_sub(bytes), most.load - load);
        let giver = Shard { state_bytes, load: left, ..*most };
        let taker =
            Shard { state_bytes: least.state_bytes + bytes, load: least.load + load, ..*least };
        let is_allowed = view.shard_of(id)?.0 == from
            && view.largest_in(id)?.0 == path
            && (2..limits.most_holders).contains(&volume.parts.len())
            && match purpose {
                Purpose::Room => taker.fill() <= MOST_FILL,
                Purpose::Rate => taker.fill() <= CROWDED_FILL && history.may_move_for_load(path),
            };
        is_allowed.then(|| purpose.of(&giver).max(purpose.of(&taker)))
    };
    let volumes = view.volumes.iter().filter(|_| is_uneven);
    let parts = volumes.flat_map(|(path, it)| it.parts.keys().map(move |&id| (path, it, id)));
    let moves = parts.filter_map(|(path, volume, id)| Some((after(path, volume, id)?, path, id)));
    // A move must close a fair part of the gap, or many small ones would follow each other.
    let useful = moves.filter(|&(worse, ..)| worse < high - (high - low) / 16.0);
    let (_, path, partition) = useful.min_by(|a, b| a.0.total_cmp(&b.0))?;
    let (interval, from) = (Interval::below(path), Some(partition));
    let pieces = vec![Piece { interval, from, to: Destination::UnusedOn(to) }];
    Some(Job { volume: path.clone(), reason: Reason::UnevenShards, pieces, merges: Vec::new() })
}
