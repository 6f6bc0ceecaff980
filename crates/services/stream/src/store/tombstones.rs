//! What is kept of deleted streams.
//!
//! **Invariant: a name never gives out a position twice.** A deleted stream leaves a *tombstone* with its
//! end. From format 5 on, that of a long name is kept under a hash of the name. A volume's tombstones can
//! also be *forgotten*: each partition then keeps only the highest of their ends, as a *floor* from which
//! every new stream of the volume starts there.
//!
//! Both are stored as deleted streams. Their keys have a NUL, which no stream's name may have.

use std::ops::Bound::{Included, Unbounded};

use gridlog_machine::{LogFormat, Moment};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Store, Stream};
use crate::api::volume_of;
use crate::numbering::{Numbering, first_of_generation};
use crate::records::{Mark, Records};

/// The names in one partition have similar unseeded hashes.
const SEED: u64 = 1;
/// A follower can tell that it has missed nothing, unless its partition has had more deletes between two of its polls.
const REMEMBERED_DELETES: usize = 8;

/// The delete of a stream that had records.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Delete {
    /// The position of the partition's last delete before this one.
    previous: u64,
    name_hash: u32,
}

impl Delete {
    pub fn digest(&self) -> u64 {
        xxh3_64_with_seed(&self.name_hash.to_le_bytes(), self.previous)
    }
}

fn short_hash(name: &str) -> u32 {
    xxh3_64_with_seed(name.as_bytes(), SEED) as u32
}

/// The key of a volume's floor. An empty `volume` stands for all.
fn floor_key(volume: &str) -> String {
    format!("{volume}/\0")
}

/// The key of a name's tombstone, if that is shorter than the name.
fn short_key(name: &str) -> Option<String> {
    let hash = xxh3_64_with_seed(name.as_bytes(), SEED);
    Some(format!("{}{hash:016x}", floor_key(volume_of(name)))).filter(|it| it.len() < name.len())
}

impl Store {
    pub(super) fn note_delete(&mut self, name: &str, at: Moment) {
        if at.format >= LogFormat::V7 {
            let mut recent = self.recent_deletes.edit();
            let forgotten = recent.len().saturating_sub(REMEMBERED_DELETES - 1);
            recent.drain(..forgotten);
            recent.push(Delete { previous: *self.last_delete, name_hash: short_hash(name) });
        }
        self.last_delete.set(at.position.0);
    }

    /// Whether it is certain that no delete after the one at `seen` has dropped records of this name.
    pub(super) fn has_lost_nothing(&self, name: &str, seen: u64) -> bool {
        let recent = self.recent_deletes.checked();
        let later = recent.iter().position(|it| it.previous == seen).map(|it| &recent[it..]);
        seen == *self.last_delete.checked()
            || later.is_some_and(|all| all.iter().all(|it| it.name_hash != short_hash(name)))
    }

    /// What stands for a name that is not itself a key.
    pub(super) fn tombstone_of(&self, name: &str) -> Option<&Stream> {
        let floors =
            || [volume_of(name), ""].into_iter().filter_map(|it| self.stored(&floor_key(it)));
        let own = short_key(name).and_then(|key| self.stored(&key));
        own.or_else(|| floors().max_by_key(|it| it.info().end))
    }

    /// Moves the tombstone of a stream that has just been deleted to its short key, if it has one.
    pub(super) fn shorten_tombstone(&mut self, name: &str) {
        if let Some((key, old)) = short_key(name).zip(self.stored(name).cloned()) {
            self.remove(name);
            self.put_tombstone(&key, old.records.end().position, old.numbering);
        }
    }

    /// Puts a name's tombstone under the name itself, before a stream is made there.
    pub(super) fn recall(&mut self, name: &str) {
        if !self.streams.contains_key(name)
            && let Some(old) = self.tombstone_of(name).cloned()
        {
            short_key(name).inspect(|key| self.remove(key));
            self.put_tombstone(name, old.records.end().position, old.numbering);
        }
    }

    /// The keys and the ends that [`forget`](Self::forget) would replace.
    pub(super) fn tombstones_in(&self, volume: &str) -> Vec<(String, u64)> {
        let prefix = if volume.is_empty() { String::new() } else { format!("{volume}/") };
        let below = self.streams.range::<str, _>((Included(&*prefix), Unbounded));
        let all = below
            .take_while(|it| it.0.starts_with(&prefix))
            .chain(self.streams.get_key_value(volume));
        let (floor, mut tombstones) = (floor_key(volume), Vec::new());
        for (key, stream) in all {
            stream.check(key);
            if stream.is_deleted && *key != floor {
                tombstones.push((key.clone(), stream.info().end));
            }
        }
        tombstones
    }

    /// Replaces the volume's tombstones by its floor, and returns how many there were.
    pub(super) fn forget(&mut self, volume: &str, at: Moment) -> u64 {
        let tombstones = self.tombstones_in(volume);
        tombstones.iter().for_each(|(key, _)| self.remove(key));
        if let Some(end) = tombstones.iter().map(|&(_, end)| end).max().filter(|&end| end > 0) {
            // One name's end may be in the gap that a restore has left in another's positions.
            let end = end.max(first_of_generation(at));
            self.put_tombstone(&floor_key(volume), end, Numbering::default());
        }
        tombstones.len() as u64
    }

    /// It never lowers the end under a key.
    fn put_tombstone(&mut self, key: &str, index: u64, numbering: Numbering) {
        if self.stored(key).is_some_and(|it| it.info().end > numbering.position_of(index)) {
            return;
        }
        self.change(key, |stream| {
            stream.records = Records::starting_at(Mark { position: index, offset: 0 });
            (stream.numbering, stream.is_deleted) = (numbering, true);
        });
    }
}
