//! How commands and queries lie end to end, so that a lane can pass over those of other lanes
//! without decoding them.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::value::{Command, Placed, Query, ReplyTo};
use crate::{ClientId, PartitionId, Principal, Seq, codec};

/// Room for the longest encoding of a [`PlacedHead`].
const MAX_HEAD_BYTES: usize = 3 * 5 + 8 + 5 * 10;

/// A [`Placed`] or a [`Query`] as it is encoded.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Record<'a> {
    pub partition: PartitionId,
    /// All its other fields.
    #[serde(with = "serde_bytes")]
    head: &'a [u8],
    /// What the state machine is given.
    #[serde(with = "serde_bytes")]
    pub bytes: &'a [u8],
}

#[derive(Serialize, Deserialize)]
struct PlacedHead {
    client: ClientId,
    seq: Seq,
    floor: Seq,
    offset: u32,
    width: u32,
    principal: Principal,
    reply_to: ReplyTo,
}

impl<'a> Record<'a> {
    /// Ends at the first that is garbled.
    #[inline]
    pub fn each(mut rest: &'a [u8]) -> impl Iterator<Item = Record<'a>> {
        std::iter::from_fn(move || {
            let mut from = std::mem::take(&mut rest);
            let partition = PartitionId(take_number(&mut from)?.try_into().ok()?);
            let (head, bytes) = (take_bytes(&mut from)?, take_bytes(&mut from)?);
            rest = from;
            Some(Record { partition, head, bytes })
        })
    }

    #[inline]
    pub fn placed(self) -> Option<Placed<'a>> {
        let Record { partition, head, bytes } = self;
        let PlacedHead { client, seq, floor, offset, width, principal, reply_to } =
            codec::decode(head).ok()?;
        let command = Command { reply_to, principal, client, seq, floor, width, bytes };
        Some(Placed { partition, offset, command })
    }

    #[inline]
    pub fn query(self) -> Option<Query<'a>> {
        let Record { partition, head, bytes } = self;
        Some(Query { partition, reply_to: codec::decode(head).ok()?, bytes })
    }
}

/// A varint of up to four bytes, which is enough for any partition or length.
#[inline]
fn take_number(from: &mut &[u8]) -> Option<usize> {
    let mut number = 0;
    for shift in [0, 7, 14, 21] {
        let &byte = from.split_off_first()?;
        number |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

#[inline]
fn take_bytes<'a>(from: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_number(from)?;
    from.split_off(..length)
}

#[inline]
fn serialize<S: Serializer>(
    partition: PartitionId,
    head: &impl Serialize,
    bytes: &[u8],
    to: S,
) -> Result<S::Ok, S::Error> {
    let mut buffer = [0; MAX_HEAD_BYTES];
    let head = postcard::to_slice(head, &mut buffer).expect("any head fits");
    Record { partition, head, bytes }.serialize(to)
}

impl Serialize for Placed<'_> {
    #[inline]
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Command { reply_to, principal, client, seq, floor, width, bytes } = self.command;
        let head =
            PlacedHead { client, seq, floor, offset: self.offset, width, principal, reply_to };
        serialize(self.partition, &head, bytes, to)
    }
}

impl Serialize for Query<'_> {
    #[inline]
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        serialize(self.partition, &self.reply_to, self.bytes, to)
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for Placed<'a> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Record::deserialize(from)?.placed().ok_or_else(|| de::Error::custom("a garbled command"))
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for Query<'a> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Record::deserialize(from)?.query().ok_or_else(|| de::Error::custom("a garbled query"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frontend::MAX_COMMAND_BYTES;
    use crate::{ConnId, NodeId, Tag};

    #[test]
    fn the_largest_command_reads_back_both_ways() {
        let (most, bytes) = (u64::MAX, &vec![7; MAX_COMMAND_BYTES][..]);
        let command = Command {
            reply_to: ReplyTo { unbatcher: NodeId(u32::MAX), conn: ConnId(most), tag: Tag(most) },
            principal: Principal(most),
            client: ClientId(most - 1),
            seq: Seq(most - 2),
            floor: Seq(most - 3),
            width: u32::MAX,
            bytes,
        };
        let placed = Placed { partition: PartitionId(u16::MAX), offset: u32::MAX - 1, command };
        let encoded = codec::encode(&(placed, placed));
        assert!(Record::each(&encoded).map(Record::placed).eq([Some(placed); 2]));
        assert!(codec::decode_each(&encoded).eq([Ok(placed), Ok(placed)]));
        assert_eq!(Record::each(&encoded[..encoded.len() - 1]).count(), 1);
    }
}
