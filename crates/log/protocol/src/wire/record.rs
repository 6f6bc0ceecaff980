//! How commands, queries and addressed records lie end to end, so that a lane can pass over those of
//! other lanes without decoding them.
//!
//! Each is a number followed by three byte strings. For a command or a query, the number is its
//! partition. For an addressed record it is one more than the highest partition, and the first
//! string lists the recipients. An empty first string stands for that of the last such record.

use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::addressed::{Envelope, Head};
use super::value::{Command, Placed, Query, ReplyTo};
use super::varint::{take_u32, take_u64};
use crate::{ClientId, ConnId, NodeId, PartitionId, Principal, Seq, Tag, codec};

/// Room for the longest encoding of a [`Sender`] or a head.
const MAX_PART_BYTES: usize = 5 + 8 + 3 * 10;

/// What an addressed record has in the place of a partition.
const ADDRESSED: u32 = 1 << 16;

/// One of a shard's records in a batch, not yet decoded.
#[derive(Clone, Copy, Debug)]
pub enum Entry<'a> {
    Command(Record<'a>),
    Addressed(Envelope<'a>),
}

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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Sender {
    unbatcher: NodeId,
    conn: ConnId,
    principal: Principal,
    client: ClientId,
    floor: Seq,
}

#[derive(Serialize)]
struct PlacedHead {
    tag: Tag,
    seq: Seq,
    offset: u32,
    width: u32,
}

impl Sender {
    #[inline(always)]
    fn decode(mut bytes: &[u8]) -> Option<Sender> {
        let from = &mut bytes;
        let (unbatcher, conn) = (NodeId(take_u32(from)?), take_conn(from)?);
        let (principal, client) = (Principal(take_u64(from)?), ClientId(take_u64(from)?));
        let floor = Seq(take_u64(from)?);
        bytes.is_empty().then_some(Sender { unbatcher, conn, principal, client, floor })
    }
}

impl PlacedHead {
    #[inline(always)]
    fn decode(mut bytes: &[u8]) -> Option<PlacedHead> {
        let from = &mut bytes;
        let (tag, seq) = (Tag(take_u64(from)?), Seq(take_u64(from)?));
        let (offset, width) = (take_u32(from)?, take_u32(from)?);
        bytes.is_empty().then_some(PlacedHead { tag, seq, offset, width })
    }
}

/// A command that is encoded for one place in a slice. See [`Placed::after`].
struct Sequel<'a> {
    placed: Placed<'a>,
    sender: Option<Sender>,
}

/// The entries that lie end to end in some bytes, up to the first that is garbled.
pub struct Entries<'a> {
    rest: &'a [u8],
    sender: &'a [u8],
    recipients: &'a [u8],
}

/// The same without the addressed records.
pub struct Records<'a>(Entries<'a>);

impl<'a> Iterator for Entries<'a> {
    type Item = Entry<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Entry<'a>> {
        let mut from = std::mem::take(&mut self.rest);
        let number = take_number(&mut from)?;
        let first = Some(take_bytes(&mut from)?).filter(|own| !own.is_empty());
        let (head, bytes) = (take_bytes(&mut from)?, take_bytes(&mut from)?);
        let entry = if let Ok(partition) = number.try_into().map(PartitionId) {
            self.sender = first.unwrap_or(self.sender);
            Entry::Command(Record { partition, sender: self.sender, head, bytes })
        } else if number == ADDRESSED as usize {
            self.recipients = first.unwrap_or(self.recipients);
            Entry::Addressed(Envelope { recipients: self.recipients, head, body: bytes })
        } else {
            return None;
        };
        self.rest = from;
        Some(entry)
    }
}

impl<'a> Iterator for Records<'a> {
    type Item = Record<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Record<'a>> {
        loop {
            if let Entry::Command(record) = self.0.next()? {
                return Some(record);
            }
        }
    }
}

impl<'a> Entry<'a> {
    #[inline]
    pub fn each(bytes: &'a [u8]) -> Entries<'a> {
        Entries { rest: bytes, sender: &[], recipients: &[] }
    }

    /// Its place in the batch, unless its head is garbled.
    #[inline]
    pub fn offset(&self) -> Option<u32> {
        match self {
            Entry::Command(it) => PlacedHead::decode(it.head).map(|it| it.offset),
            Entry::Addressed(it) => codec::decode(it.head).ok().map(|it: Head| it.offset),
        }
    }

    /// The offsets of all the positions that it takes, unless it is garbled.
    #[inline]
    pub fn offsets(&self) -> Option<Range<u64>> {
        match self {
            Entry::Command(it) => {
                let PlacedHead { offset, width, .. } = PlacedHead::decode(it.head)?;
                Some(u64::from(offset)..u64::from(offset) + u64::from(width))
            }
            Entry::Addressed(it) => it.open().map(|it| it.offsets()),
        }
    }
}

/// Where an [`Entry`] lies in its buffer, so that it can be read without those before it.
#[derive(Clone, Debug)]
pub struct Location {
    /// `None` for an addressed record.
    partition: Option<PartitionId>,
    /// The three byte strings. The first may be that of an earlier record.
    strings: [Range<u32>; 3],
}

impl Location {
    /// The locations of the entries that [`Entry::each`] gives.
    #[inline]
    pub fn each(buffer: &[u8]) -> impl Iterator<Item = Location> {
        let range = |string: &[u8]| {
            // An empty string need not point into the buffer.
            let start = string.as_ptr().addr().wrapping_sub(buffer.as_ptr().addr());
            let start = start.min(buffer.len()) as u32;
            start..start + string.len() as u32
        };
        Entry::each(buffer).map(move |entry| {
            let (partition, [first, head, rest]) = match entry {
                Entry::Command(it) => (Some(it.partition), [it.sender, it.head, it.bytes]),
                Entry::Addressed(it) => (None, [it.recipients, it.head, it.body]),
            };
            Location { partition, strings: [range(first), range(head), range(rest)] }
        })
    }

    /// The partition of a command or a query. An addressed record has none.
    #[inline]
    pub fn partition(&self) -> Option<PartitionId> {
        self.partition
    }

    /// The bytes that are the record's own.
    #[inline]
    pub fn span(&self) -> Range<usize> {
        self.strings[1].start as usize..self.strings[2].end as usize
    }

    /// `buffer` must be the one in which it was found.
    #[inline]
    pub fn entry_in<'a>(&self, buffer: &'a [u8]) -> Entry<'a> {
        let string = |index: usize| {
            let Range { start, end } = self.strings[index];
            &buffer[start as usize..end as usize]
        };
        let (first, head, bytes) = (string(0), string(1), string(2));
        match self.partition {
            Some(partition) => Entry::Command(Record { partition, sender: first, head, bytes }),
            None => Entry::Addressed(Envelope { recipients: first, head, body: bytes }),
        }
    }
}

/// Decodes the commands of one shard's records, and decodes a sender only when it changes.
#[derive(Default)]
pub struct CommandDecoder<'a> {
    encoded_sender: &'a [u8],
    sender: Option<Sender>,
}

impl<'a> CommandDecoder<'a> {
    /// `None` if the command is garbled.
    #[inline]
    pub fn decode(&mut self, record: Record<'a>) -> Option<Placed<'a>> {
        let Record { partition, sender, head, bytes } = record;
        if !std::ptr::eq(sender, self.encoded_sender) {
            (self.encoded_sender, self.sender) = (sender, Sender::decode(sender));
        }
        let Sender { unbatcher, conn, principal, client, floor } = self.sender?;
        let PlacedHead { tag, seq, offset, width } = PlacedHead::decode(head)?;
        let reply_to = ReplyTo { unbatcher, conn, tag };
        let command = Command { reply_to, principal, client, seq, floor, width, bytes };
        Some(Placed { partition, offset, command })
    }
}

impl<'a> Record<'a> {
    #[inline]
    pub fn each(bytes: &'a [u8]) -> Records<'a> {
        Records(Entry::each(bytes))
    }

    /// Decodes commands, and passes over any that are garbled.
    #[inline]
    pub fn commands(records: impl Iterator<Item = Self>) -> impl Iterator<Item = Placed<'a>> {
        let mut decoder = CommandDecoder::default();
        records.filter_map(move |record| decoder.decode(record))
    }

    #[inline]
    pub fn query(self) -> Option<Query<'a>> {
        let Record { partition, mut head, bytes, .. } = self;
        let from = &mut head;
        let (principal, unbatcher) = (Principal(take_u64(from)?), NodeId(take_u32(from)?));
        let reply_to = ReplyTo { unbatcher, conn: take_conn(from)?, tag: Tag(take_u64(from)?) };
        head.is_empty().then_some(Query { partition, principal, reply_to, bytes })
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

pub(super) fn append_envelope(envelope: Envelope<'_>, to: &mut Vec<u8>) {
    let parts = [envelope.recipients, envelope.head, envelope.body].map(serde_bytes::Bytes::new);
    codec::append(&(ADDRESSED, parts), to);
}

#[inline(always)]
fn take_conn(from: &mut &[u8]) -> Option<ConnId> {
    let (&bytes, rest) = from.split_first_chunk()?;
    *from = rest;
    Some(ConnId(u64::from_le_bytes(bytes)))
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
    use crate::wire::frontend::{MAX_COMMAND_BYTES, Response, append_result};

    #[test]
    fn the_quick_forms_agree_with_the_codec_whatever_one_byte_is() {
        let reply_to =
            ReplyTo { unbatcher: NodeId(300), conn: ConnId(u64::MAX - 9), tag: Tag(1 << 40) };
        let (principal, client) = (Principal(u64::MAX), ClientId(1 << 60));
        let sound = [
            codec::encode(&(reply_to.unbatcher, reply_to.conn, principal, client, Seq(200))),
            codec::encode(&(reply_to.tag, Seq(200), u32::MAX, 1u32)),
            codec::encode(&(principal, reply_to)),
        ];
        for (sound, byte) in sound.iter().flat_map(|it| (0..=u8::MAX).map(move |byte| (it, byte))) {
            for at in 0..sound.len() {
                let mut head = sound.clone();
                head[at] = byte;
                let sender = Sender::decode(&head)
                    .map(|it| (it.unbatcher, it.conn, it.principal, it.client, it.floor));
                assert_eq!(sender, codec::decode(&head).ok());
                let placed =
                    PlacedHead::decode(&head).map(|it| (it.tag, it.seq, it.offset, it.width));
                assert_eq!(placed, codec::decode(&head).ok());
                let record =
                    Record { partition: PartitionId(1), sender: &[], head: &head, bytes: &[] };
                assert_eq!(
                    record.query().map(|it| (it.principal, it.reply_to)),
                    codec::decode(&head).ok()
                );
            }
        }
        let (tag, result, mut appended) = (reply_to.tag, &[7; 200], Vec::new());
        append_result(tag, result, &mut appended);
        assert_eq!(appended, codec::encode(&Response::Result { tag, result }));
    }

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
        let located = Location::each(&encoded).map(|it| match it.entry_in(&encoded) {
            Entry::Command(record) => record,
            Entry::Addressed(_) => panic!("there are only commands"),
        });
        assert!(Record::commands(located.skip(1)).eq(all[1..].iter().copied()));
        assert!(encoded.len() < codec::encode(&all).len());
        assert_eq!(Record::each(&encoded[..encoded.len() - 1]).count(), 3);
    }
}
