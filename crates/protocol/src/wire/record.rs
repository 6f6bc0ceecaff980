//! How commands and queries lie end to end, so that a lane can pass over those of other lanes
//! without decoding them.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::value::{Command, Placed, Query, ReplyTo};
use crate::{ClientId, ConnId, NodeId, PartitionId, Principal, Seq, Tag, codec};

/// Room for the longest encoding of a [`Sender`] or a head.
const MAX_PART_BYTES: usize = 5 + 8 + 3 * 10;

/// A [`Placed`] or a [`Query`] as it is encoded.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Record<'a> {
    pub partition: PartitionId,
    /// A command's [`Sender`]. It is left out where it would repeat the one before.
    #[serde(with = "serde_bytes")]
    sender: &'a [u8],
    /// All the other fields.
    #[serde(with = "serde_bytes")]
    head: &'a [u8],
    /// What the state machine is given.
    #[serde(with = "serde_bytes")]
    pub bytes: &'a [u8],
}

/// What the commands of one packet have in common. It would be a third of a small command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sender {
    unbatcher: NodeId,
    conn: ConnId,
    principal: Principal,
    client: ClientId,
    floor: Seq,
}

#[derive(Serialize, Deserialize)]
struct PlacedHead {
    tag: Tag,
    seq: Seq,
    offset: u32,
    width: u32,
}

/// A command that is encoded for one place in a slice. See [`Placed::after`].
struct Sequel<'a> {
    placed: Placed<'a>,
    sender: Option<Sender>,
}

/// The records that lie end to end in some bytes, up to the first that is garbled.
pub struct Records<'a> {
    rest: &'a [u8],
    sender: &'a [u8],
}

impl<'a> Iterator for Records<'a> {
    type Item = Record<'a>;

    #[inline]
    fn next(&mut self) -> Option<Record<'a>> {
        let mut from = std::mem::take(&mut self.rest);
        let partition = PartitionId(take_number(&mut from)?.try_into().ok()?);
        let sender = Some(take_bytes(&mut from)?).filter(|own| !own.is_empty());
        let (head, bytes) = (take_bytes(&mut from)?, take_bytes(&mut from)?);
        *self = Records { rest: from, sender: sender.unwrap_or(self.sender) };
        Some(Record { partition, sender: self.sender, head, bytes })
    }
}

impl<'a> Record<'a> {
    #[inline]
    pub fn each(bytes: &'a [u8]) -> Records<'a> {
        Records { rest: bytes, sender: &[] }
    }

    /// Decodes commands, and passes over any that are garbled.
    #[inline]
    pub fn commands(records: impl Iterator<Item = Self>) -> impl Iterator<Item = Placed<'a>> {
        let mut last: (&[u8], Option<Sender>) = (&[], None);
        records.filter_map(move |Record { partition, sender, head, bytes }| {
            if !std::ptr::eq(sender, last.0) {
                last = (sender, codec::decode(sender).ok());
            }
            let Sender { unbatcher, conn, principal, client, floor } = last.1?;
            let PlacedHead { tag, seq, offset, width } = codec::decode(head).ok()?;
            let reply_to = ReplyTo { unbatcher, conn, tag };
            let command = Command { reply_to, principal, client, seq, floor, width, bytes };
            Some(Placed { partition, offset, command })
        })
    }

    #[inline]
    pub fn query(self) -> Option<Query<'a>> {
        let Record { partition, head, bytes, .. } = self;
        let (principal, reply_to) = codec::decode(head).ok()?;
        Some(Query { partition, principal, reply_to, bytes })
    }
}

impl<'a> Placed<'a> {
    /// A shorter encoding, for the end of a slice whose last command had the sender `last`.
    #[inline]
    pub fn after(self, last: &mut Option<Sender>) -> impl Serialize + use<'a> {
        let Command { reply_to, principal, client, floor, .. } = self.command;
        let ReplyTo { unbatcher, conn, .. } = reply_to;
        let sender = Sender { unbatcher, conn, principal, client, floor };
        Sequel { placed: self, sender: (last.replace(sender) != Some(sender)).then_some(sender) }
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
fn encode<'a>(part: &impl Serialize, buffer: &'a mut [u8; MAX_PART_BYTES]) -> &'a [u8] {
    postcard::to_slice(part, buffer).expect("any part fits")
}

impl Serialize for Sequel<'_> {
    #[inline]
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Placed { partition, offset, command } = self.placed;
        let Command { reply_to, seq, width, bytes, .. } = command;
        let [for_sender, for_head] = &mut [[0; MAX_PART_BYTES]; 2];
        let sender = self.sender.map_or(&[][..], |sender| encode(&sender, for_sender));
        let head = encode(&PlacedHead { tag: reply_to.tag, seq, offset, width }, for_head);
        Record { partition, sender, head, bytes }.serialize(to)
    }
}

impl Serialize for Placed<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.after(&mut None).serialize(to)
    }
}

impl Serialize for Query<'_> {
    #[inline]
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Query { partition, principal, reply_to, bytes } = *self;
        let buffer = &mut [0; MAX_PART_BYTES];
        let head = encode(&(principal, reply_to), buffer);
        Record { partition, sender: &[], head, bytes }.serialize(to)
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
    use crate::wire::frontend::MAX_COMMAND_BYTES;

    #[test]
    fn the_largest_commands_read_back_though_senders_are_left_out() {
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
        let other = Placed { command: Command { floor: Seq(1), ..command }, ..placed };
        let (all, mut last, mut encoded) = ([placed, placed, other, placed], None, Vec::new());
        all.iter().for_each(|placed| codec::append(&placed.after(&mut last), &mut encoded));
        assert!(Record::commands(Record::each(&encoded)).eq(all));
        assert!(Record::commands(Record::each(&encoded).skip(1)).eq(all[1..].iter().copied()));
        assert!(encoded.len() < codec::encode(&all).len());
        assert_eq!(Record::each(&encoded[..encoded.len() - 1]).count(), 3);
    }
}
