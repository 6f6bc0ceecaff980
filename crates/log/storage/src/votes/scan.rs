//! What can be read of one segment, and how much of that is known to have been synced.

use std::io;

use gridlog_protocol::codec;
use gridlog_protocol::disk::Record;
use gridlog_protocol::wire::vote::VoteHeader;

use super::ledger::{Ledger, Place, Summary};
use super::mirror::Commit;
use super::segment::{Entry, FORMAT, Head, Name, PAGES_BEFORE_HEAD, entry_at};
use crate::checkpoint::is_damage;
use crate::frame::{self, Salt};
use crate::fs::{RetryingReader, read_around_errors};
use crate::{File, Fs};

/// A segment whose preamble is sound. Its file is not held open.
pub struct Opened<F> {
    fs: F,
    pub number: u64,
    pub file_bytes: u64,
    pub salt: Salt,
    /// `None` if it is damaged.
    pub head: Option<Head>,
}

/// Every frame of a segment that verifies.
#[derive(Default)]
pub struct Scan {
    pub records: Vec<(Place, Scanned)>,
    /// All before this offset was synced, as a mark or a closing frame proves.
    pub synced_end: u64,
    /// From the head to this offset no frame is missing.
    pub unbroken_end: u64,
    /// Where the last complete commit before that offset ends.
    closed_end: u64,
    /// Where the last frame or unreadable page ends.
    pub used_end: u64,
    /// What each sound mark says, and where it lies. The older comes first.
    pub marks: Vec<(u64, u64)>,
    pub has_bad_page: bool,
    /// The file is shorter than its head says.
    pub is_short: bool,
}

/// A record, or as much of one as a start needs.
pub enum Scanned {
    /// A vote before [`Scan::synced_end`]. Its value stays on disk, since it need not be written again.
    SyncedVote(VoteHeader),
    Whole(Record),
}

impl Scanned {
    pub fn vote(&self) -> Option<VoteHeader> {
        match self {
            Scanned::SyncedVote(header) => Some(header.clone()),
            Scanned::Whole(Record::Vote(vote)) => Some(vote.header()),
            Scanned::Whole(_) => None,
        }
    }

    pub fn enter_in(&self, ledger: &mut Ledger, place: Place) {
        match self {
            Scanned::SyncedVote(vote) => ledger.vote(vote, place),
            Scanned::Whole(record) => ledger.enter(record, place),
        }
    }
}

/// An [`Entry::Copy`] and the unbroken records after it, which count only once they are closed.
struct Copying {
    from: u64,
    end: u64,
    records: Vec<(Place, Scanned)>,
}

impl Scan {
    /// Whether the marks show that all acknowledged commits were read.
    ///
    /// A power cut can ruin only the mark that is being written. A short file has had one fault
    /// already, so it needs both: the missing one could have covered what was cut off.
    pub fn reaches_its_mark(&self) -> bool {
        let needed_marks = if self.is_short { 2 } else { 1 };
        self.marks.len() >= needed_marks && self.synced_end <= self.unbroken_end
    }

    /// What `head` and the records add up to.
    pub fn summary(&self, head: &Head) -> Summary {
        let mut ledger = Ledger::default();
        ledger.resume(&head.summary);
        self.records.iter().for_each(|(place, record)| record.enter_in(&mut ledger, *place));
        ledger.summary
    }
}

impl<F: Fs> Opened<F> {
    /// `None` if the preamble is damaged. One of another version is an error.
    pub fn read(fs: &F, number: u64) -> io::Result<Option<Opened<F>>> {
        let file = fs.open(&Name::Segment.numbered(number))?;
        let reader = &mut RetryingReader { file: &file, offset: 0 };
        let Some(salt) = unless_damaged(FORMAT.read(reader))? else { return Ok(None) };
        let mut payload = Vec::new();
        reader.offset = PAGES_BEFORE_HEAD * file.page_bytes();
        let read = frame::read(salt.at(reader.offset), reader, &mut payload);
        let entry = unless_damaged(read)?.and_then(|_| codec::decode(&payload).ok());
        let head = entry.and_then(Head::from_entry);
        Ok(Some(Opened { fs: fs.clone(), number, file_bytes: file.size()?, salt, head }))
    }

    pub fn open(&self) -> io::Result<F::File> {
        self.fs.open(&Name::Segment.numbered(self.number))
    }

    pub fn page_bytes(&self) -> u64 {
        self.fs.page_bytes()
    }

    /// Whether the file is shorter than its head says.
    pub fn is_short(&self) -> bool {
        self.head.as_ref().is_some_and(|head| self.file_bytes < head.size_bytes)
    }

    /// Reads up to `end`. Lengths cannot be trusted after a bad frame, so from there every offset
    /// is tried. An unreadable page counts as a garbled one.
    pub fn scan(&self, end: u64, buffer: &mut Vec<u8>) -> io::Result<Scan> {
        self.scan_with(end, &[], u64::MAX, buffer)
    }

    /// Reads it all, and takes the commits that it lacks beyond its mark from their `mirrored` copies.
    pub fn scan_newest(&self, mirrored: &[Commit], buffer: &mut Vec<u8>) -> io::Result<Scan> {
        let scan = self.scan(u64::MAX, buffer)?;
        let held_end = scan.synced_end.max(scan.closed_end);
        let is_lacking = |it: &&Commit| it.salt == self.salt && it.offset >= held_end;
        let lacking = Vec::from_iter(mirrored.iter().filter(is_lacking));
        if lacking.is_empty() {
            return Ok(scan);
        }
        // Only the file itself can prove what it holds. Whatever is taken from a mirror must be copied.
        self.scan_with(u64::MAX, &lacking, scan.synced_end, buffer)
    }

    /// Nothing beyond `most_synced` counts as synced, whatever the frames say.
    fn scan_with(
        &self,
        end: u64,
        mirrored: &[&Commit],
        most_synced: u64,
        bytes: &mut Vec<u8>,
    ) -> io::Result<Scan> {
        bytes.clear();
        bytes.resize(self.file_bytes.min(end) as usize, 0);
        let (_, bad_pages) = read_around_errors(&self.open()?, 0, bytes)?;
        for commit in mirrored {
            let span = commit.offset as usize..commit.offset as usize + commit.bytes.len();
            bytes.resize(bytes.len().max(span.end), 0);
            bytes[span].copy_from_slice(&commit.bytes);
        }
        let page_bytes = self.page_bytes();
        let mut scan = Scan {
            unbroken_end: PAGES_BEFORE_HEAD * page_bytes,
            used_end: bad_pages.last().map_or(0, |page| page.end),
            has_bad_page: !bad_pages.is_empty(),
            is_short: self.is_short(),
            ..Scan::default()
        };
        let (mut offset, mut copy) = (page_bytes, None::<Copying>);
        while let Some(rest) = bytes.get(offset as usize..) {
            let Some((entry, bytes)) = entry_at(self.salt, offset, rest) else {
                offset += 1;
                continue;
            };
            let mut next = (offset + bytes).next_multiple_of(page_bytes);
            copy.take_if(|copy| copy.end != offset);
            match entry {
                Entry::Record(record) => {
                    let place = Place { segment: self.number, offset, bytes };
                    let records = copy.as_mut().map_or(&mut scan.records, |it| &mut it.records);
                    records.push(match record.into_owned() {
                        Record::Vote(vote) if offset < scan.synced_end => {
                            (place, Scanned::SyncedVote(vote.header()))
                        }
                        record => (place, Scanned::Whole(record)),
                    });
                    next = offset + bytes;
                }
                Entry::Copy(from) => copy = Some(Copying { from, end: next, records: Vec::new() }),
                Entry::Close(synced_end) => {
                    scan.synced_end = synced_end.clamp(scan.synced_end, most_synced);
                    if offset == scan.unbroken_end {
                        scan.closed_end = next;
                    }
                    if let Some(Copying { from, records, .. }) = copy.take() {
                        scan.records.retain(|(place, _)| place.offset < from);
                        scan.records.extend(records);
                        if from <= scan.unbroken_end {
                            scan.unbroken_end = next;
                        }
                    }
                }
                Entry::Mark(end) => {
                    scan.synced_end = end.clamp(scan.synced_end, most_synced);
                    scan.marks.push((end, offset));
                }
                Entry::Head(_) | Entry::NamedHead(..) => {}
            }
            match &mut copy {
                Some(copy) => copy.end = next,
                None if offset == scan.unbroken_end => scan.unbroken_end = next,
                None => {}
            }
            (offset, scan.used_end) = (next, scan.used_end.max(next));
        }
        scan.marks.sort();
        Ok(scan)
    }
}

fn unless_damaged<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    match read {
        Err(error) if is_damage(&error) => Ok(None),
        read => read.map(Some),
    }
}
