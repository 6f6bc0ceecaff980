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
use super::varint::{self, take_u32, take_u64};
use crate::{ClientId, ConnId, NodeId, PartitionId, Principal, Seq, Tag, codec};

/// Room for a record's number, its [`Sender`], its head and the three lengths.
const MAX_FRONT_BYTES: usize = 128;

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
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sender {
    unbatcher: NodeId,
    conn: ConnId,
    principal: Principal,
    client: ClientId,
    floor: Seq,
}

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

/// Writes all that precedes a record's last string, straight into the end of its buffer.
struct Front<'a> {
    bytes: &'a mut [u8; MAX_FRONT_BYTES],
    length: usize,
}

impl Front<'_> {
    /// Appends a record. `strings` writes its first two.
    #[inline(always)]
    fn append(
        partition: PartitionId,
        strings: impl FnOnce(&mut Front<'_>),
        last: &[u8],
        to: &mut Vec<u8>,
    ) {
        let start = to.len();
        to.extend_from_slice(&[0; MAX_FRONT_BYTES]);
        let bytes = to.last_chunk_mut().expect("it has just been added");
        let mut front = Front { bytes, length: 0 };
        front.number(partition.0.into());
        strings(&mut front);
        front.number(last.len() as u64);
        let length = front.length;
        to.truncate(start + length);
        to.extend_from_slice(last);
    }

    /// A string of under 128 bytes, whose length therefore takes one.
    #[inline(always)]
    fn string(&mut self, fields: impl FnOnce(&mut Self)) {
        let start = self.length;
        self.length += 1;
        fields(self);
        self.bytes[start] = (self.length - start - 1) as u8;
    }

    #[inline(always)]
    fn number(&mut self, number: u64) {
        self.length += varint::put(number, &mut self.bytes[self.length..]);
    }

    #[inline(always)]
    fn conn(&mut self, conn: ConnId) {
        self.bytes[self.length..][..8].copy_from_slice(&conn.0.to_le_bytes());
        self.length += 8;
    }
}

/// The entries that lie end to end in some bytes, up to the first that is garbled.
pub struct Entries<'a> {
    rest: &'a [u8],
    sender: &'a [u8],
    recipients: &'a [u8],
}

/// The same without the addressed records.
pub struct Records<'a>(Entries<'a>);

impl Entries<'_> {
    /// How many bytes follow the last entry that it gave.
    #[inline]
    pub(super) fn unread_bytes(&self) -> usize {
        self.rest.len()
    }
}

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

    /// The offsets of all the positions that it takes, unless it is garbled. `broadcast` is that of its batch.
    #[inline]
    pub fn offsets(&self, broadcast: &'a [u8]) -> Option<Range<u64>> {
        match self {
            Entry::Command(it) => {
                let PlacedHead { offset, width, .. } = PlacedHead::decode(it.head)?;
                Some(u64::from(offset)..u64::from(offset) + u64::from(width))
            }
            Entry::Addressed(it) => it.open(broadcast).map(|it| it.offsets()),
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
    /// Who sent the command, unless that is garbled.
    #[inline]
    pub(super) fn principal(&mut self, record: Record<'a>) -> Option<Principal> {
        self.sender_of(record).map(|it| it.principal)
    }

    #[inline(always)]
    fn sender_of(&mut self, Record { sender, .. }: Record<'a>) -> Option<Sender> {
        if !std::ptr::eq(sender, self.encoded_sender) {
            (self.encoded_sender, self.sender) = (sender, Sender::decode(sender));
        }
        self.sender
    }

    /// `None` if the command is garbled.
    #[inline]
    pub fn decode(&mut self, record: Record<'a>) -> Option<Placed<'a>> {
        let Record { partition, head, bytes, .. } = record;
        let Sender { unbatcher, conn, principal, client, floor } = self.sender_of(record)?;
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

impl Placed<'_> {
    /// Adds it to a slice whose last command had the sender `last`, which need not be repeated.
    #[inline]
    pub fn append_after(self, last: &mut Option<Sender>, to: &mut Vec<u8>) {
        let Command { reply_to, principal, client, seq, floor, width, bytes } = self.command;
        let ReplyTo { unbatcher, conn, tag } = reply_to;
        let sender = Some(Sender { unbatcher, conn, principal, client, floor });
        let is_new = *last != sender;
        let strings = |front: &mut Front<'_>| {
            front.string(|it| {
                if is_new {
                    *last = sender;
                    it.number(unbatcher.0.into());
                    it.conn(conn);
                    it.number(principal.0);
                    it.number(client.0);
                    it.number(floor.0);
                }
            });
            front.string(|it| {
                it.number(tag.0);
                it.number(seq.0);
                it.number(self.offset.into());
                it.number(width.into());
            });
        };
        Front::append(self.partition, strings, bytes, to);
    }
}

impl Query<'_> {
    #[inline]
    pub fn append(&self, to: &mut Vec<u8>) {
        let strings = |front: &mut Front<'_>| {
            front.string(|_| {});
            front.string(|it| {
                it.number(self.principal.0);
                it.number(self.reply_to.unbatcher.0.into());
                it.conn(self.reply_to.conn);
                it.number(self.reply_to.tag.0);
            });
        };
        Front::append(self.partition, strings, self.bytes, to);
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

/// For the few that do not go straight into a batch.
fn serialize_record<S: Serializer>(
    append: impl FnOnce(&mut Vec<u8>),
    to: S,
) -> Result<S::Ok, S::Error> {
    let mut encoded = Vec::new();
    append(&mut encoded);
    codec::decode::<Record>(&encoded).expect("it has just been encoded").serialize(to)
}

impl Serialize for Placed<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        serialize_record(|bytes| self.append_after(&mut None, bytes), to)
    }
}

impl Serialize for Query<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        serialize_record(|bytes| self.append(bytes), to)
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
    use crate::Route;
    use crate::wire::frontend::{MAX_COMMAND_BYTES, Request, Response, append_result};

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
    fn usual_requests_decode_as_with_the_codec_whatever_one_byte_is_and_wherever_they_end() {
        let (tag, partition, bytes) = (Tag(1 << 40), PartitionId(u16::MAX), &[7; 130]);
        let (client, seq, floor) = (ClientId(u64::MAX), Seq(200), Seq(3));
        let (route, width) = (Route::One(partition), u32::MAX);
        let write = Request::Write { tag, client, seq, floor, route, width, command: bytes };
        for request in [write, Request::Read { tag, partition, query: bytes }] {
            let sound = codec::encode(&request);
            assert_eq!(Request::take_usual(&mut &sound[..]), Some(request));
            let cut = (0..sound.len()).map(|length| sound[..length].to_vec());
            let places = (0..40).flat_map(|at| (0..=u8::MAX).map(move |byte| (at, byte)));
            let changed =
                places.map(|(at, byte)| [&sound[..at], &[byte], &sound[at + 1..]].concat());
            for encoded in cut.chain(changed) {
                let (mut ours, mut theirs) = (&encoded[..], &encoded[..]);
                if let Some(request) = Request::take_usual(&mut ours) {
                    assert_eq!(codec::take(&mut theirs), Ok(request));
                }
                assert_eq!(ours, theirs);
            }
        }
    }

    #[test]
    fn records_have_the_codecs_bytes_for_numbers_of_every_length() {
        for number in (0..64).flat_map(|bits| [1 << bits, u64::MAX >> bits]).chain([0]) {
            let (short, partition) = (number as u32, PartitionId(number as u16));
            let (unbatcher, conn, tag) = (NodeId(short), ConnId(!number), Tag(number));
            let (principal, client) = (Principal(number ^ 1), ClientId(number ^ 2));
            let (seq, floor, width) = (Seq(number ^ 3), Seq(number ^ 4), short ^ 5);
            let (reply_to, bytes) =
                (ReplyTo { unbatcher, conn, tag }, &vec![7; short as usize % 999]);
            let encode = |sender, head| codec::encode(&Record { partition, sender, head, bytes });
            let sender = codec::encode(&(unbatcher, conn, principal, client, floor));
            let head = codec::encode(&(tag, seq, short ^ 6, width));
            let of_query = codec::encode(&(principal, reply_to));

            let (mut last, mut all) = (None, Vec::new());
            let command = Command { reply_to, principal, client, seq, floor, width, bytes };
            let placed = Placed { partition, offset: short ^ 6, command };
            placed.append_after(&mut last, &mut all);
            placed.append_after(&mut last, &mut all);
            Query { partition, principal, reply_to, bytes }.append(&mut all);
            let expected = [encode(&sender, &head), encode(&[], &head), encode(&[], &of_query)];
            assert_eq!(all, expected.concat());
        }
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
        all.iter().for_each(|placed| placed.append_after(&mut last, &mut encoded));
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
