//! One file of the log. Its size never changes, so a sync has only data to write.

use std::borrow::Cow;
use std::io;

use gridlog_protocol::disk::{Record, Vote};
use gridlog_protocol::{Slot, codec};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::ledger::{Place, Summary};
use crate::frame::{self, Format, HEADER_BYTES, PREAMBLE_BYTES, Salt};
use crate::{File, Fs};

pub const FORMAT: Format = Format { kind: *b"votes   ", version: 1 };
const SEAL_BYTES: u64 = HEADER_BYTES as u64 + 1;

/// The kinds of file in the log's folder.
#[derive(Clone, Copy)]
pub enum Name {
    Segment,
    Newest,
    Spare,
}

/// The payload of a frame.
#[derive(Serialize, Deserialize)]
pub enum Entry<'a> {
    Head(Cow<'a, Head>),
    Record(Cow<'a, Record>),
    /// Everything before this was synced before this was written.
    Seal,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Head {
    pub number: u64,
    pub size_bytes: u64,
    pub summary: Summary,
    pub older: Vec<Manifest>,
}

/// What a segment should be found to hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub number: u64,
    /// Of the offsets of its readable votes. Damage that has been made good is already left out,
    /// which is how it is told from new damage.
    pub fingerprint: u64,
    pub highest: Slot,
}

pub struct Segment<F> {
    pub file: F,
    pub manifest: Manifest,
    salt: Salt,
    size_bytes: u64,
    /// Where `staged` will go.
    end: u64,
    staged: Vec<u8>,
    seal_is_durable: bool,
}

impl Name {
    pub fn numbered(self, number: u64) -> String {
        format!("{}{number:010}", self.prefix())
    }

    /// Those of the files of this kind, in order.
    pub fn numbers(self, fs: &impl Fs) -> io::Result<Vec<u64>> {
        let number = |name: &String| name.strip_prefix(self.prefix())?.parse().ok();
        Ok(fs.list()?.iter().filter_map(number).collect())
    }

    fn prefix(self) -> &'static str {
        match self {
            Name::Segment => "segment-",
            Name::Newest => "newest-",
            Name::Spare => "spare-",
        }
    }
}

impl Head {
    /// How much of a segment with this head is not available to a record.
    pub fn overhead_bytes(&self) -> u64 {
        let head = codec::encode(&Entry::Head(Cow::Borrowed(self)));
        (PREAMBLE_BYTES + HEADER_BYTES + head.len()) as u64 + 2 * SEAL_BYTES
    }
}

impl Manifest {
    pub fn include(&mut self, record: &Record, offset: u64) {
        if let Record::Vote(vote) = record {
            self.fingerprint = self.fingerprint.wrapping_add(xxh3_64(&offset.to_le_bytes()));
            self.highest = self.highest.max(vote.slot);
        }
    }
}

impl<F: File> Segment<F> {
    /// Turns a spare into a segment, durably. The new salt voids whatever it held.
    pub fn begin(file: F, salt: Salt, head: &Head) -> io::Result<Segment<F>> {
        let manifest = Manifest { number: head.number, ..Manifest::default() };
        let mut segment = Segment::closed(file, salt, manifest);
        segment.size_bytes = head.size_bytes;
        segment.staged = FORMAT.preamble(salt);
        segment.push(&Entry::Head(Cow::Borrowed(head)));
        segment.commit()?;
        Ok(segment)
    }

    /// A segment that takes no more records.
    pub fn closed(file: F, salt: Salt, manifest: Manifest) -> Segment<F> {
        let staged = Vec::new();
        Segment { file, manifest, salt, size_bytes: 0, end: 0, staged, seal_is_durable: true }
    }

    /// Takes records again from `end`, before which everything is durable.
    pub fn reopen(&mut self, end: u64, size_bytes: u64, is_sealed: bool) -> io::Result<()> {
        (self.end, self.size_bytes) = (end, size_bytes);
        if !is_sealed {
            self.seal()?;
        }
        self.sync_seal()
    }

    pub fn close(&mut self) {
        (self.size_bytes, self.staged) = (0, Vec::new());
    }

    /// Adds a record to the next commit, or says how many bytes it needs if they are not left.
    pub fn stage(&mut self, record: &Record) -> Result<Place, u64> {
        let place = self.push(&Entry::Record(Cow::Borrowed(record)));
        if place.offset + place.bytes + SEAL_BYTES > self.size_bytes {
            self.staged.truncate((place.offset - self.end) as usize);
            return Err(place.bytes);
        }
        self.manifest.include(record, place.offset);
        Ok(place)
    }

    /// Makes the staged records durable, and seals them. The seal rides on the next sync.
    pub fn commit(&mut self) -> io::Result<()> {
        if self.staged.is_empty() {
            return Ok(());
        }
        self.write()?;
        self.file.sync()?;
        self.seal()
    }

    pub fn sync_seal(&mut self) -> io::Result<()> {
        if !std::mem::replace(&mut self.seal_is_durable, true) {
            self.file.sync()?;
        }
        Ok(())
    }

    /// `None` if it has been damaged.
    pub fn load(&self, place: Place) -> io::Result<Option<Vote>> {
        let mut bytes = vec![0; place.bytes as usize];
        self.file.read_at(place.offset, &mut bytes)?;
        Ok(match entry_at(self.salt, place.offset, &bytes) {
            Some((Entry::Record(Cow::Owned(Record::Vote(vote))), _)) => Some(vote),
            _ => None,
        })
    }

    pub fn share_used(&self) -> f64 {
        self.end as f64 / self.size_bytes.max(1) as f64
    }

    fn seal(&mut self) -> io::Result<()> {
        self.seal_is_durable = false;
        self.push(&Entry::Seal);
        self.write()
    }

    fn push(&mut self, entry: &Entry) -> Place {
        let start = self.staged.len();
        let offset = self.end + start as u64;
        frame::append_value(self.salt.at(offset), &mut self.staged, entry);
        Place { segment: self.manifest.number, offset, bytes: (self.staged.len() - start) as u64 }
    }

    fn write(&mut self) -> io::Result<()> {
        self.file.write_at(self.end, &self.staged)?;
        self.end += self.staged.len() as u64;
        self.staged.clear();
        Ok(())
    }
}

/// The entry that `bytes` start with, if they lay at `offset`, and the size of its frame.
pub fn entry_at(salt: Salt, offset: u64, bytes: &[u8]) -> Option<(Entry<'static>, u64)> {
    let (payload, _) = frame::split(salt.at(offset), bytes).ok()?;
    Some((codec::decode(payload).ok()?, (HEADER_BYTES + payload.len()) as u64))
}
