//! A stretch of one shard's journal, as an archive stores it.

use bytes::Bytes;
use gridlog_protocol::wire::status::StateHash;
use gridlog_protocol::wire::value::Value;
use gridlog_protocol::{ShardId, Slot};
use gridlog_storage::frame::{BadFrame, Format};
use serde::{Deserialize, Serialize};

use crate::manifest::JOURNAL;
use crate::place::{Object, Part, checksum};

pub(crate) const SEGMENT: Format = Format { kind: *b"glarchiv", version: 1 };
/// A reader allocates no more than this, whatever a segment claims. A follower's are far smaller.
const MOST_UNPACKED_BYTES: usize = 128 << 20;

/// What a listing of the store tells of a segment. All but the last two fields are in its name.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Segment {
    pub shard: ShardId,
    pub first: Slot,
    pub last: Slot,
    /// The least and the greatest of its slots' times, or zero if none has one.
    pub earliest_ms: u64,
    pub latest_ms: u64,
    pub checksum: String,
    pub bytes: u64,
    pub stored_ms: u64,
}

/// The stored form. It says where it belongs, so that one which was put elsewhere is not replayed.
#[derive(Serialize, Deserialize)]
pub(crate) struct Packed {
    pub timeline: String,
    pub shard: ShardId,
    pub first: Slot,
    /// A hash on which two replicas have agreed, of this segment's slots or of an earlier one.
    pub state_hash: Option<StateHash>,
    unpacked_bytes: u64,
    /// A journal part of a plain backup, as one LZ4 block.
    compressed: Bytes,
}

/// When the slot was given out. A change of membership has no time.
pub(super) fn time_of(value: &Value) -> Option<u64> {
    Some(value.stamp.wall_ms).filter(|&ms| ms > 0)
}

/// An LZ4 block that holds `bytes` as they are. Slots have several tenants' paths, and the size of an
/// upload would show whether one had guessed another's. A packed slot is compressed already.
fn literal_block(bytes: &[u8]) -> Vec<u8> {
    let mut block = vec![(bytes.len().min(15) as u8) << 4];
    if let Some(more) = bytes.len().checked_sub(15) {
        block.extend(std::iter::repeat_n(u8::MAX, more / 255).chain([(more % 255) as u8]));
    }
    block.extend_from_slice(bytes);
    block
}

impl Segment {
    /// `values` must not be empty.
    pub fn pack(
        (timeline, shard): (&str, ShardId),
        first: Slot,
        values: &[Value],
        state_hash: Option<StateHash>,
    ) -> (Segment, Vec<u8>) {
        let unpacked = JOURNAL.encode(&values);
        assert!(unpacked.len() <= MOST_UNPACKED_BYTES, "no reader would take this segment");
        let (timeline, unpacked_bytes) = (timeline.into(), unpacked.len() as u64);
        let compressed = literal_block(&unpacked).into();
        let packed = Packed { timeline, shard, first, state_hash, unpacked_bytes, compressed };
        let (bytes, times) = (SEGMENT.encode(&packed), values.iter().filter_map(time_of));
        let segment = Segment {
            shard,
            first,
            last: first.plus(values.len() as u64 - 1),
            earliest_ms: times.clone().min().unwrap_or_default(),
            latest_ms: times.max().unwrap_or_default(),
            checksum: checksum(&bytes),
            bytes: bytes.len() as u64,
            stored_ms: 0,
        };
        (segment, bytes)
    }

    /// `None` for an object in a timeline's journal folder that is not named like a segment.
    pub fn listed(object: &Object) -> Option<Segment> {
        let (shard, name) = object.name.split_once('/')?;
        let [last, first, earliest, latest, checksum] =
            Vec::from_iter(name.split('-')).try_into().ok()?;
        let segment = Segment {
            shard: ShardId(shard.parse().ok()?),
            first: Slot(first.parse().ok()?),
            last: Slot(last.parse().ok()?),
            earliest_ms: earliest.parse().ok()?,
            latest_ms: latest.parse().ok()?,
            checksum: checksum.into(),
            bytes: object.bytes,
            stored_ms: object.stored_ms,
        };
        let is_checksum = checksum.len() == 32 && u128::from_str_radix(checksum, 16).is_ok();
        let is_range = Slot(0) < segment.first && segment.first <= segment.last;
        let is_sound = is_checksum && is_range && segment.last < Slot::MAX;
        (is_sound && segment.name() == object.name).then_some(segment)
    }

    /// What sorts just before the names, in a shard's folder, of the segments that end at `slot` or later.
    pub fn name_before(slot: Slot) -> String {
        format!("{:016}", slot.0)
    }

    fn name(&self) -> String {
        let Segment { shard, first, last, earliest_ms, latest_ms, checksum, .. } = self;
        let (last, first) = (Segment::name_before(*last), first.0);
        format!("{shard}/{last}-{first}-{earliest_ms}-{latest_ms}-{checksum}")
    }

    pub fn part_of(&self, timeline: &str) -> Part {
        let name = format!("{timeline}/journal/{}", self.name());
        Part { name, bytes: self.bytes, checksum: self.checksum.clone() }
    }
}

impl Packed {
    /// Fails unless the segment was made for this shard of this timeline.
    pub fn decode(bytes: &[u8], timeline: &str, shard: ShardId) -> Result<Packed, BadFrame> {
        let packed: Packed = SEGMENT.decode(bytes)?;
        let is_own = packed.timeline == timeline && packed.shard == shard;
        is_own.then_some(packed).ok_or(BadFrame::WrongKind)
    }

    pub fn values(&self) -> Result<Vec<Value>, BadFrame> {
        if self.unpacked_bytes > MOST_UNPACKED_BYTES as u64 {
            return Err(BadFrame::Damaged);
        }
        let unpacked = lz4_flex::block::decompress(&self.compressed, self.unpacked_bytes as usize);
        JOURNAL.decode(&unpacked.map_err(|_| BadFrame::Damaged)?)
    }

    /// Its slots after `after`, up to `through`. Fails if it begins too late to follow `after`.
    pub fn values_between(&self, after: Slot, through: Slot) -> Result<Vec<Value>, BadFrame> {
        let overlap = after.next().0.checked_sub(self.first.0).ok_or(BadFrame::Damaged)?;
        let later = self.values()?.into_iter().skip(overlap as usize);
        Ok(later.take(through.0.saturating_sub(after.0) as usize).collect())
    }
}

#[cfg(test)]
mod tests {
    use gridlog_protocol::wire::value::{Batch, Body, Stamp};

    use super::*;

    const OWN: (&str, ShardId) = ("timeline", ShardId(1));

    fn slots_5_to_8() -> (Vec<Value>, Segment, Vec<u8>) {
        let values =
            [30, 0, 10, 20].map(|wall_ms| Value::no_op(Stamp { wall_ms, ..<_>::default() }));
        let (segment, bytes) = Segment::pack(OWN, Slot(5), &values, None);
        (values.into(), segment, bytes)
    }

    #[test]
    fn a_segments_size_does_not_show_whether_a_slot_repeats_another() {
        let slot = |path: &'static [u8]| {
            let batch = Batch { broadcast: path.into(), ..Batch::default() };
            Value { stamp: Stamp::default(), body: Body::Batches(vec![batch]) }
        };
        let size = |guess| {
            let values = [slot(b"/clinic/merger-plans/annex.pdf"), slot(guess)];
            Segment::pack(OWN, Slot(5), &values, None).0.bytes
        };
        assert_eq!(
            size(b"/clinic/merger-plans/annex.pdf"),
            size(b"/clinic/a-wrong-guess/bids.txt")
        );
    }

    #[test]
    fn a_literal_block_of_any_length_is_read_as_lz4() {
        for length in (1..600).chain([100_000]) {
            let bytes = vec![7; length];
            assert_eq!(lz4_flex::block::decompress(&literal_block(&bytes), length).unwrap(), bytes);
        }
    }

    #[test]
    fn a_name_tells_the_slots_and_their_times() {
        let (_, segment, _) = slots_5_to_8();
        assert_eq!((segment.last, segment.earliest_ms, segment.latest_ms), (Slot(8), 10, 30));
        let listed = |name| Segment::listed(&Object { name, bytes: segment.bytes, stored_ms: 0 });
        assert_eq!(listed(segment.name()).as_ref(), Some(&segment));
        assert_eq!(listed(segment.name() + ".partial"), None);
    }

    #[test]
    fn a_segment_is_cut_at_both_ends_and_never_fills_a_hole() {
        let (values, _, bytes) = slots_5_to_8();
        let packed = Packed::decode(&bytes, OWN.0, OWN.1).unwrap();
        assert_eq!(packed.values_between(Slot(4), Slot(9)).unwrap(), values);
        assert_eq!(packed.values_between(Slot(5), Slot(7)).unwrap(), values[1..3]);
        assert!(packed.values_between(Slot(3), Slot(7)).is_err());
    }

    #[test]
    fn a_segment_from_elsewhere_or_of_any_claimed_size_is_refused() {
        let (_, _, bytes) = slots_5_to_8();
        assert!(Packed::decode(&bytes, "other", OWN.1).is_err());
        assert!(Packed::decode(&bytes, OWN.0, ShardId(0)).is_err());
        let packed = Packed::decode(&bytes, OWN.0, OWN.1).unwrap();
        assert!(Packed { unpacked_bytes: u64::MAX, ..packed }.values().is_err());
    }
}
