//! Reading the log back, and telling a torn tail from damage.

use std::collections::BTreeMap;
use std::io;

use gridlog_protocol::Slot;
use gridlog_protocol::disk::{Record, Recovered, VoteHeader};

use super::VoteLogError;
use super::ledger::{Ledger, Place, Summary};
use super::segment::{Entry, FORMAT, Head, Manifest, Name, Segment, entry_at};
use crate::frame::{BadFrame, PREAMBLE_BYTES, Salt};
use crate::{File, Fs};

pub struct Found<F> {
    pub recovered: Recovered,
    pub ledger: Ledger,
    pub segments: BTreeMap<u64, Segment<F>>,
    pub newest: u64,
    /// Nothing is damaged, and the newest segment is open for more records.
    pub can_continue: bool,
    /// Segments of which nothing can be read.
    pub unreadable: Vec<String>,
}

/// Every frame of a segment that verifies.
struct Scan {
    salt: Salt,
    file_bytes: u64,
    entries: Vec<(Place, Entry<'static>)>,
}

/// The state of a recovery that has read some of the segments, oldest first.
struct Replay<F> {
    ledger: Ledger,
    votes: BTreeMap<Slot, VoteHeader>,
    segments: BTreeMap<u64, Segment<F>>,
    /// What the newest head lists, if the segment that it heads is sound.
    expected: Option<Vec<Manifest>>,
}

pub fn recover<F: Fs>(fs: &F) -> Result<Found<F::File>, VoteLogError> {
    // A process that was killed leaves changes that can be read but are not yet durable.
    fs.sync_dir()?;
    let numbers = Name::Segment.numbers(fs)?;
    let newest = numbers.last().copied().max(Name::Newest.numbers(fs)?.pop()).unwrap_or(0);
    let mut replay = Replay::new();
    let mut unreadable = Vec::new();
    for number in numbers {
        let name = Name::Segment.numbered(number);
        let file = fs.open(&name)?;
        match Scan::of(number, &file.read_all()?) {
            Ok(scan) if number == newest => replay.newest_segment(number, file, scan)?,
            Ok(scan) => replay.segment(number, file, &scan),
            Err(bad @ BadFrame::UnknownVersion { .. }) => {
                return Err(VoteLogError::Unreadable(bad));
            }
            Err(_) => unreadable.push(name),
        }
    }
    Ok(replay.finish(newest, unreadable))
}

impl Scan {
    /// Lengths cannot be trusted after a bad frame, so from there every offset is tried.
    fn of(segment: u64, file: &[u8]) -> Result<Scan, BadFrame> {
        let (salt, _) = FORMAT.split(file)?;
        let mut scan = Scan { salt, file_bytes: file.len() as u64, entries: Vec::new() };
        let mut offset = PREAMBLE_BYTES as u64;
        while offset < scan.file_bytes {
            match entry_at(salt, offset, &file[offset as usize..]) {
                Some((entry, bytes)) => {
                    scan.entries.push((Place { segment, offset, bytes }, entry));
                    offset += bytes;
                }
                None => offset += 1,
            }
        }
        Ok(scan)
    }

    /// How many entries come before the first bad frame, and where they end.
    fn unbroken(&self) -> (usize, u64) {
        let mut end = PREAMBLE_BYTES as u64;
        for (count, (place, _)) in self.entries.iter().enumerate() {
            if place.offset != end {
                return (count, end);
            }
            end += place.bytes;
        }
        (self.entries.len(), end)
    }

    /// The head, unless something that was synced is missing from this segment.
    fn sound_head(&self, number: u64) -> Option<Head> {
        let (unbroken, strays) = self.entries.split_at(self.unbroken().0);
        let (_, Entry::Head(head)) = unbroken.first()? else { return None };
        let sound = head.number == number
            && head.size_bytes <= self.file_bytes
            && !strays.iter().any(|(_, entry)| matches!(entry, Entry::Seal));
        sound.then(|| head.clone().into_owned())
    }
}

impl<F: File> Replay<F> {
    fn new() -> Replay<F> {
        let (votes, segments) = Default::default();
        Replay { ledger: Ledger::default(), votes, segments, expected: None }
    }

    fn segment(&mut self, number: u64, file: F, scan: &Scan) {
        let mut manifest = Manifest { number, ..Manifest::default() };
        for (place, entry) in &scan.entries {
            match entry {
                Entry::Head(head) => self.ledger.resume(&head.summary),
                Entry::Record(record) => {
                    manifest.include(record, place.offset);
                    self.ledger.enter(record, *place);
                    if let Record::Vote(vote) = &**record {
                        self.votes.insert(vote.slot, vote.header());
                    }
                }
                Entry::Seal => {}
            }
        }
        self.segments.insert(number, Segment::closed(file, scan.salt, manifest));
    }

    /// Only the newest segment can have a torn tail.
    fn newest_segment(&mut self, number: u64, file: F, mut scan: Scan) -> io::Result<()> {
        let Some(head) = scan.sound_head(number) else {
            file.sync()?;
            self.segment(number, file, &scan);
            return Ok(());
        };
        // Whole frames beyond the tear must go, or later writes could join up with them.
        let (count, end) = scan.unbroken();
        if let Some((last, _)) = scan.entries.drain(count..).next_back() {
            file.write_at(end, &vec![0; (last.offset + last.bytes - end) as usize])?;
        }
        file.sync()?;
        self.segment(number, file, &scan);
        self.expected = Some(head.older);
        let is_sealed = matches!(scan.entries.last(), Some((_, Entry::Seal)));
        let segment = self.segments.get_mut(&number).expect("it was just read");
        segment.reopen(end, head.size_bytes, is_sealed)
    }

    /// Whether everything that was ever synced, and is not trimmed, has been read.
    fn is_intact(&self) -> bool {
        let is_there = |wanted: &Manifest| {
            wanted.highest <= self.ledger.summary.progress.trimmed
                || self.segments.get(&wanted.number).is_some_and(|found| found.manifest == *wanted)
        };
        self.expected.as_ref().is_some_and(|older| older.iter().all(is_there))
    }

    fn finish(mut self, newest: u64, unreadable: Vec<String>) -> Found<F> {
        let can_continue = self.is_intact();
        if !can_continue && newest > 0 {
            tracing::error!("the vote log is damaged; this acceptor will catch up before it votes");
            self.ledger.summary.whole = false;
            // A later `Whole` must follow a head that allows for the damage.
            self.segments.values_mut().for_each(Segment::close);
        }
        let Summary { whole, promised, progress, membership } = self.ledger.summary.clone();
        let votes = self.votes.into_values().filter(|vote| vote.slot > progress.trimmed).collect();
        let recovered = Recovered { whole, promised, progress, membership, votes };
        let Replay { ledger, segments, .. } = self;
        Found { recovered, ledger, segments, newest, can_continue, unreadable }
    }
}
