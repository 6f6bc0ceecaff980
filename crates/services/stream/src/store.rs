//! One partition of the service: the streams whose names hash to it.

mod compaction;
mod tombstones;

use std::io;
use std::ops::Bound::{Excluded, Included, Unbounded};

use gridlog_machine::checked::Checked;
use gridlog_machine::parts::{Costs, Labels, Parts, Reclaiming};
use gridlog_machine::{
    Growth, LogFormat, MAX_COMMAND_BYTES, Moment, PartitionId, StateMachine, alteration, codec,
};
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use self::tombstones::Delete;
use crate::api::{
    Answer, Info, MAX_PAGE_BYTES, Op, Rejection, Request, Retention, WhenFull, volume_of,
};
use crate::batch;
use crate::numbering::Numbering;
use crate::records::{Mark, Records};

/// About what a stream takes beside its name and its records.
const STREAM_OVERHEAD_BYTES: u64 = 288;
/// Finding the ends of a page means a scan of two chunks, which takes about as long as this many
/// lookups when records have 64 bytes.
const LOOKUPS_IN_A_READ: usize = 32;
/// The answer to a list looks at this many streams at most, so that it costs no more than a read.
const STREAMS_IN_A_LISTING: usize = 32;
/// A partition with more tombstones than this stays in memory, since each read would restore them all.
const MOST_DORMANT_TOMBSTONES: usize = 64;
/// In a checkpoint, this follows the header of a stream that has been deleted.
const DELETED: &[u8] = &[1];
/// Before that, this and a [`Numbering`] follow the header of a stream whose positions have jumped.
const JUMPED: &[u8] = &[2];

/// The state machine. A deleted stream keeps its end, so that a position never names two records.
#[derive(Clone)]
pub struct Store {
    partition: Checked<PartitionId>,
    streams: RedBlackTreeMapSync<String, Stream>,
    /// Sums over the streams.
    digest: u64,
    bytes_by_account: Vec<(PartitionId, u64)>,
    /// The log position of the last delete of a stream that had records. It is zero before format 5.
    last_delete: Checked<u64>,
    /// The latest of those deletes, the oldest first. It is empty before format 7.
    recent_deletes: Checked<Vec<Delete>>,
}

#[derive(Clone)]
struct Stream {
    name_hash: u64,
    retention: Retention,
    /// Its marks count in indexes, which `numbering` turns into positions.
    records: Records,
    numbering: Numbering,
    is_deleted: bool,
    /// Its digest after the last change, which is checked at each use.
    checksum: u64,
}

/// What a checkpoint has before each stream's chunks.
#[derive(Serialize, Deserialize)]
struct Header<'a> {
    name: &'a str,
    retention: Retention,
    held_from: Mark,
    first: Mark,
    end: Mark,
}

impl StateMachine for Store {
    const NAME: &'static str = "stream";
    const VERSION: u32 = 1;
    const PARTS: Parts<Self> = Parts::NONE.with_costs().with_reclaiming().with_labels();

    fn new(partition: PartitionId) -> Store {
        let (streams, digest, bytes_by_account, last_delete) = Default::default();
        let (partition, recent_deletes) = (Checked::new(partition), Checked::default());
        Store { partition, streams, digest, bytes_by_account, last_delete, recent_deletes }
    }

    fn apply(&mut self, at: Moment, command: &[u8], result: &mut Vec<u8>) {
        // Format 4 did not know these, and so did not judge their names.
        let is_unknown = at.format < LogFormat::V5
            && codec::decode::<Request>(command)
                .is_ok_and(|it| it.is_about_deleted() || matches!(it.op, Op::Follow { .. }));
        let request = if is_unknown { Err(Rejection::Invalid) } else { self.own(command) };
        let answer = request.and_then(|request| self.write(request, at));
        codec::append(&answer.unwrap_or_else(Answer::Rejected), result);
    }

    fn read(&self, _log_ms: u64, query: &[u8], result: &mut Vec<u8>) {
        if let Err(rejection) = self.own(query).and_then(|request| self.answer(request, result)) {
            codec::append(&Answer::Rejected(rejection), result);
        }
    }

    fn digest(&self) -> u64 {
        let deletes = self.recent_deletes.iter().map(Delete::digest);
        deletes.fold(self.digest.wrapping_add(*self.last_delete), u64::wrapping_add)
    }

    fn size_bytes(&self) -> u64 {
        self.bytes_by_account.iter().map(|&(_, bytes)| bytes).sum()
    }

    fn checkpoint(&self, to: &mut dyn io::Write) -> io::Result<()> {
        let mut head = codec::encode(&(self.streams.size() as u64));
        if *self.last_delete != 0 {
            codec::append(&self.last_delete, &mut head);
        }
        if !self.recent_deletes.is_empty() {
            codec::append(&self.recent_deletes, &mut head);
        }
        write_piece(&head, to)?;
        for (name, Stream { retention, records, numbering, is_deleted, .. }) in &self.streams {
            let (held_from, first, end) = (records.held_from(), records.first(), records.end());
            let header = Header { name, retention: *retention, held_from, first, end };
            let mark = if *is_deleted { DELETED } else { &[] };
            let mut piece = codec::encode(&header);
            if numbering.has_jumps() {
                piece.extend(JUMPED);
                codec::append(numbering, &mut piece);
            }
            write_piece(&[&piece, mark].concat(), to)?;
            for chunk in records.chunks() {
                to.write_all(&(chunk.len() as u32).to_le_bytes())?;
                chunk.pieces(0..chunk.len()).try_for_each(|piece| to.write_all(piece))?;
            }
        }
        Ok(())
    }

    fn restore(partition: PartitionId, from: &mut dyn io::BufRead) -> io::Result<Store> {
        let (mut store, mut header, mut chunk) = (Store::new(partition), Vec::new(), Vec::new());
        let mut head = read_piece(from, &mut header)?;
        let count: u64 = codec::take(&mut head).map_err(invalid)?;
        if !head.is_empty() {
            store.last_delete = codec::take(&mut head).map_err(invalid)?;
        }
        if !head.is_empty() {
            store.recent_deletes = codec::decode(head).map_err(invalid)?;
        }
        for _ in 0..count {
            let mut piece = read_piece(from, &mut header)?;
            let Header { name, retention, held_from, first, end } =
                codec::take(&mut piece).map_err(invalid)?;
            let mut numbering = Numbering::default();
            if let Some(rest) = piece.strip_prefix(JUMPED) {
                piece = rest;
                numbering = codec::take(&mut piece).map_err(invalid)?;
            }
            let is_deleted = match piece {
                [] => false,
                DELETED => true,
                _ => return Err(invalid("a stream's header is too long")),
            };
            let mut records = Records::starting_at(held_from);
            while records.end().position < end.position {
                records.append(read_piece(from, &mut chunk)?);
            }
            let is_held = (held_from.position..=end.position).contains(&first.position);
            if !(is_held && records.end() == end && records.mark_at(first.position) == first) {
                return Err(invalid("a stream's records do not match its header"));
            }
            records.trim(first);
            store.change(name, |it| {
                *it = Stream { retention, records, numbering, is_deleted, ..*it }
            });
        }
        Ok(store)
    }

    fn audit(&self) -> Result<(), String> {
        let mut digest = 0u64;
        for (name, stream) in &self.streams {
            if stream.name_hash != xxh3_64(name.as_bytes()) || !stream.records.is_sound() {
                return Err(format!("the stream {name:?} does not match its digest"));
            }
            digest = digest.wrapping_add(stream.digest());
        }
        if digest == self.digest && self.last_delete.is_intact() && self.recent_deletes.is_intact()
        {
            Ok(())
        } else {
            Err("its streams do not match their digest".into())
        }
    }
}

impl Costs for Store {
    const ACCOUNTS_SINCE: LogFormat = LogFormat::V5;

    fn lookups(_query: &[u8]) -> usize {
        LOOKUPS_IN_A_READ
    }

    fn account_of(here: PartitionId, command: &[u8]) -> PartitionId {
        Request::parse(command).map_or(here, |request| account(request.stream))
    }

    fn bytes_of_other_accounts(&self) -> Vec<(PartitionId, u64)> {
        self.bytes_by_account
            .iter()
            .copied()
            .filter(|&(it, _)| it != *self.partition.checked())
            .collect()
    }
}

impl Reclaiming for Store {
    fn is_dormant(&self) -> bool {
        self.streams.size() <= MOST_DORMANT_TOMBSTONES
            && self.streams.values().all(|it| it.is_deleted)
    }

    fn compact(&mut self, cursor: &[u8], budget_bytes: &mut u64) -> Option<Vec<u8>> {
        self.relocate(cursor, budget_bytes)
    }
}

/// All the streams of a volume run out of memory as one, or a tenant could pass for many small ones.
fn account(stream: &str) -> PartitionId {
    PartitionId::of(volume_of(stream).as_bytes())
}

impl Labels for Store {
    fn operation(request: &[u8]) -> Option<&'static str> {
        codec::decode::<Request>(request).ok().map(|it| it.op.into())
    }

    fn error(result: &[u8]) -> Option<&'static str> {
        if let Ok(Answer::Rejected(why)) = codec::decode(result) { Some(why.into()) } else { None }
    }
}

impl Store {
    /// The request, if it really is for this partition. The client chose the route.
    fn own<'a>(&self, request: &'a [u8]) -> Result<Request<'a>, Rejection> {
        let request = Request::parse(request)?;
        if request.belongs_in(*self.partition.checked()) {
            Ok(request)
        } else {
            Err(Rejection::Invalid)
        }
    }

    fn write(&mut self, request: Request<'_>, at: Moment) -> Result<Answer<'static>, Rejection> {
        let (name, may_grow) = (request.stream, at.growth == Growth::Allowed);
        let before = self.get(name).map(Stream::info);
        match request.op {
            Op::Append { if_end, packed } => {
                let mut first = admit(before, if_end, packed, may_grow)?;
                self.recall(name);
                self.change(name, |stream| first = stream.append(packed, at));
                Ok(Answer::Appended { first })
            }
            Op::Trim { before: position } => {
                let index = self.find(name)?.index_of(position)?;
                Ok(Answer::Info(self.change(name, |Stream { records, .. }| {
                    records.trim(records.mark_at(index.max(records.first().position)));
                })))
            }
            Op::Retain { .. } if !may_grow && self.stored(name).is_none() => {
                Err(Rejection::NoSpace)
            }
            Op::Retain { max_bytes, when_full } => {
                self.recall(name);
                Ok(Answer::Info(self.change(name, |Stream { retention, .. }| {
                    retention.max_bytes = max_bytes.unwrap_or(retention.max_bytes);
                    retention.when_full = when_full.unwrap_or(retention.when_full);
                })))
            }
            Op::Delete { if_end } => {
                let end = self.find(name)?.info().end;
                if if_end.is_some_and(|expected| expected != end) {
                    return Err(Rejection::EndMismatch { end });
                }
                self.change(name, |stream| {
                    stream.records.trim(stream.records.end());
                    (stream.retention, stream.is_deleted) = (Retention::DEFAULT, true);
                });
                if at.format >= LogFormat::V5 {
                    self.shorten_tombstone(name);
                    if end > 0 {
                        self.note_delete(name, at);
                    }
                }
                Ok(Answer::Deleted)
            }
            Op::Forget => Ok(Answer::Count(self.forget(name, at))),
            Op::Read { .. } | Op::Follow { .. } | Op::Info | Op::List { .. } | Op::CountDeleted => {
                Err(Rejection::Invalid)
            }
        }
    }

    fn get(&self, name: &str) -> Option<&Stream> {
        self.stored(name).or_else(|| self.tombstone_of(name))
    }

    /// Looks a key up, and [reports](alteration) if the answer may come from altered memory.
    fn stored(&self, name: &str) -> Option<&Stream> {
        let found = self.streams.get(name);
        match found {
            Some(stream) => stream.check(name),
            None => self.check_neighbours(name),
        }
        found
    }

    /// A search that an altered name has misled ends next to that name.
    fn check_neighbours(&self, name: &str) {
        let before = self.streams.range::<str, _>((Unbounded, Included(name))).next_back();
        let after = self.streams.range::<str, _>((Excluded(name), Unbounded)).next();
        before.into_iter().chain(after).for_each(|(name, stream)| stream.check(name));
    }

    fn find(&self, name: &str) -> Result<&Stream, Rejection> {
        match self.get(name).ok_or(Rejection::NotFound)? {
            stream if stream.is_deleted => Err(Rejection::Deleted { end: stream.info().end }),
            stream => Ok(stream),
        }
    }

    /// Every change comes through here, which makes a new or deleted stream, enforces its retention
    /// and keeps the sums true.
    fn change(&mut self, name: &str, change: impl FnOnce(&mut Stream)) -> Info {
        if !self.streams.contains_key(name) {
            let (name_hash, records) = (xxh3_64(name.as_bytes()), Records::default());
            let stream = Stream {
                name_hash,
                retention: Retention::DEFAULT,
                records,
                numbering: Numbering::default(),
                is_deleted: false,
                checksum: 0,
            };
            self.digest = self.digest.wrapping_add(stream.digest());
            *self.bytes_of_account(name) +=
                STREAM_OVERHEAD_BYTES + name.len() as u64 + stream.size_bytes();
            self.streams.insert_mut(name.into(), stream);
        }
        let stream = self.streams.get_mut(name).expect("it has been made");
        let (old_digest, old_bytes) = (stream.digest(), stream.size_bytes());
        stream.is_deleted = false;
        change(stream);
        if stream.retention.when_full == WhenFull::Trim {
            stream.records.trim_to_fit(stream.retention.max_bytes);
        }
        stream.checksum = stream.digest();
        self.digest = self.digest.wrapping_sub(old_digest).wrapping_add(stream.checksum);
        let (new_bytes, info) = (stream.size_bytes(), stream.info());
        let bytes = self.bytes_of_account(name);
        *bytes = *bytes - old_bytes + new_bytes;
        info
    }

    fn remove(&mut self, name: &str) {
        let Some((digest, bytes)) = self.stored(name).map(|it| (it.digest(), it.size_bytes()))
        else {
            return;
        };
        self.streams.remove_mut(name);
        self.digest = self.digest.wrapping_sub(digest);
        *self.bytes_of_account(name) -= STREAM_OVERHEAD_BYTES + name.len() as u64 + bytes;
        self.bytes_by_account.retain(|&(_, bytes)| bytes > 0);
    }

    fn bytes_of_account(&mut self, stream: &str) -> &mut u64 {
        let (account, all) = (account(stream), &mut self.bytes_by_account);
        let index = all.binary_search_by_key(&account, |&(it, _)| it).unwrap_or_else(|index| {
            all.insert(index, (account, 0));
            index
        });
        &mut all[index].1
    }

    fn answer(&self, request: Request<'_>, result: &mut Vec<u8>) -> Result<(), Rejection> {
        let stream = || self.find(request.stream);
        match request.op {
            Op::Read { from, max_bytes } => stream()?.read(from, max_bytes, result),
            Op::Follow { from, last_delete } => {
                self.follow(request.stream, from, last_delete, result)
            }
            Op::Info => stream().map(|it| codec::append(&Answer::Info(it.info()), result)),
            Op::List { after } => {
                self.list(request.stream, after, result);
                Ok(())
            }
            Op::CountDeleted => {
                let count = self.tombstones_in(request.stream).len() as u64;
                codec::append(&Answer::Count(count), result);
                Ok(())
            }
            Op::Append { .. }
            | Op::Trim { .. }
            | Op::Retain { .. }
            | Op::Delete { .. }
            | Op::Forget => Err(Rejection::Invalid),
        }
    }

    /// Appends the answer to an [`Op::Follow`].
    fn follow(
        &self,
        name: &str,
        mut from: Option<u64>,
        seen_delete: Option<u64>,
        result: &mut Vec<u8>,
    ) -> Result<(), Rejection> {
        let (stream, last_delete) = (self.get(name), *self.last_delete.checked());
        // A floor has an offset of zero, and so has a stream that was made from one, until it is trimmed.
        let untrimmed = stream.filter(|it| it.records.first().offset == 0);
        if let Some(stream) =
            untrimmed.filter(|_| seen_delete.is_some_and(|it| self.has_lost_nothing(name, it)))
        {
            from = from.max(Some(stream.info().first));
        }
        let end = stream.map_or(0, |it| it.info().end);
        if stream.is_none_or(|it| it.is_deleted) && from.is_none_or(|from| from == end) {
            codec::append(&Answer::Absent { end, last_delete }, result);
            return Ok(());
        }
        self.find(name)?.read(from, MAX_PAGE_BYTES, result)
    }

    /// Appends an encoded [`Answer::Listing`], which names nothing outside `top`.
    fn list(&self, top: &str, after: Option<&str>, result: &mut Vec<u8>) {
        let prefix = if top.is_empty() { String::new() } else { format!("{top}/") };
        let start = after.filter(|&it| *it >= *prefix).map_or(Included(&*prefix), Excluded);
        self.check_neighbours(after.unwrap_or_default().max(&prefix));
        let below = self.streams.range::<str, _>((start, Unbounded));
        let below = below.inspect(|(name, stream)| stream.check(name));
        let itself = self.streams.get_key_value(top).filter(|_| after.is_none());
        let mut all = itself.into_iter().chain(below.take_while(|it| it.0.starts_with(&prefix)));
        let (mut streams, mut last) = (Vec::new(), None);
        for (name, stream) in all.by_ref().take(STREAMS_IN_A_LISTING) {
            last = Some(name.as_str());
            if !stream.is_deleted {
                codec::append(&(name, stream.info()), &mut streams);
            }
        }
        let more_after = all.next().and(last);
        codec::append(&Answer::Listing { streams: &streams, more_after }, result);
    }
}

/// Judges an append to a stream that may not exist yet, and gives the stream's end.
fn admit(
    stream: Option<Info>,
    if_end: Option<u64>,
    packed: &[u8],
    may_grow: bool,
) -> Result<u64, Rejection> {
    let largest_record = batch::check(packed)?;
    let new = Info { first: 0, end: 0, bytes: 0, retention: Retention::DEFAULT };
    let Info { end, bytes, retention: Retention { max_bytes, when_full }, .. } =
        stream.unwrap_or(new);
    let needed = match when_full {
        WhenFull::Refuse => bytes + packed.len() as u64,
        WhenFull::Trim => largest_record,
    };
    match if_end {
        Some(expected) if expected != end => Err(Rejection::EndMismatch { end }),
        _ if needed > max_bytes => Err(Rejection::Full { max_bytes }),
        _ if !may_grow => Err(Rejection::NoSpace),
        _ => Ok(end),
    }
}

impl Stream {
    fn check(&self, name: &str) {
        if self.name_hash != xxh3_64(name.as_bytes()) || self.checksum != self.digest() {
            alteration::report("a stream does not match its checksum");
        }
    }

    fn info(&self) -> Info {
        let [first, end] =
            [self.records.first(), self.records.end()].map(|it| self.position_of(it));
        Info { first, end, bytes: self.records.kept_bytes(), retention: self.retention }
    }

    /// Returns the position of the first record.
    fn append(&mut self, packed: &[u8], at: Moment) -> u64 {
        let start = self.records.end();
        if !packed.is_empty() {
            self.numbering.on_append(start.position, at);
        }
        self.records.append(packed);
        self.position_of(start)
    }

    fn position_of(&self, mark: Mark) -> u64 {
        self.numbering.position_of(mark.position)
    }

    /// Fails for a position that this stream has never reached.
    fn index_of(&self, position: u64) -> Result<u64, Rejection> {
        match self.position_of(self.records.end()) {
            end if position > end => Err(Rejection::BeyondEnd { end }),
            _ => self.numbering.index_of(position),
        }
    }

    fn size_bytes(&self) -> u64 {
        self.records.size_bytes() + self.numbering.size_bytes()
    }

    fn digest(&self) -> u64 {
        let Info { first, end, bytes, retention: Retention { max_bytes, when_full } } = self.info();
        let flags = when_full as u64 | u64::from(self.is_deleted) << 8;
        let facts =
            [first, end, bytes, max_bytes, flags, self.records.digest() ^ self.numbering.digest()];
        xxh3_64_with_seed(facts.map(u64::to_le_bytes).as_flattened(), self.name_hash)
    }

    /// Appends an encoded [`Answer::Page`], whose records are copied straight from their chunks.
    fn read(
        &self,
        from: Option<u64>,
        max_bytes: u32,
        result: &mut Vec<u8>,
    ) -> Result<(), Rejection> {
        let Info { first, end, .. } = self.info();
        let from = match from.map(|position| self.index_of(position)).transpose()? {
            None => self.records.first(),
            Some(index) if index < self.records.first().position => {
                return Err(Rejection::Trimmed { first });
            }
            Some(index) => self.records.mark_at(index),
        };
        let to = self.records.end_of_page(from, max_bytes.min(MAX_PAGE_BYTES).into());
        // The records of a page have consecutive positions.
        let jump = self.numbering.next_jump(from.position).filter(|&index| index < to.position);
        let to = jump.map_or(to, |index| self.records.mark_at(index));
        let first = self.position_of(from);
        let length = (to.offset - from.offset) as usize;
        codec::append(
            &Answer::Page { first, next: first + (to.position - from.position), end, packed: &[] },
            result,
        );
        // The encoding ends with the length of `packed`, which is one byte for an empty one.
        result.pop();
        codec::append(&length, result);
        result.reserve(length);
        self.records.between(from, to).for_each(|piece| result.extend_from_slice(piece));
        Ok(())
    }
}

fn write_piece(piece: &[u8], to: &mut dyn io::Write) -> io::Result<()> {
    to.write_all(&(piece.len() as u32).to_le_bytes())?;
    to.write_all(piece)
}

fn read_piece<'a>(from: &mut dyn io::BufRead, piece: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
    let mut length = [0; 4];
    from.read_exact(&mut length)?;
    let length = u32::from_le_bytes(length) as usize;
    if length > MAX_COMMAND_BYTES {
        return Err(invalid("a chunk is too long"));
    }
    piece.resize(length, 0);
    from.read_exact(piece)?;
    Ok(piece)
}

fn invalid(why: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_answer_relies_on_a_streams_altered_name_or_retention() {
        let alterations: [fn(&mut Store); 3] = [
            |it| it.streams.get_mut("orders").unwrap().retention.max_bytes ^= 1,
            |it| it.streams.get_mut("orders").unwrap().is_deleted = true,
            |it| {
                let stream = it.streams["orders"].clone();
                it.streams = it.streams.remove("orders").insert("nrders".into(), stream);
            },
        ];
        for (index, alter) in alterations.into_iter().enumerate() {
            let mut store = Store::new(PartitionId(1));
            ["a", "orders", "z"].into_iter().for_each(|name| _ = store.change(name, |_| {}));
            let reports = |store: &Store| {
                [("orders", Op::Info), ("", Op::List { after: None })].map(|(stream, op)| {
                    _ = store.answer(Request { stream, op }, &mut Vec::new());
                    alteration::take().is_some()
                })
            };
            assert_eq!(reports(&store), [false; 2]);
            alter(&mut store);
            assert_eq!(reports(&store), [true; 2], "alteration {index}");
        }
    }
}
