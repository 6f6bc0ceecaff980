//! One file of the log. Its size never changes, so a sync has only data to write.
//!
//! ```text
//! preamble | mark | mark | head | records, close | records, close | leftovers of an earlier use
//! ```
//!
//! Each `|` is the start of a page. Apart from the marks, no page is written twice, since a power
//! cut may ruin all of a page that is being written. One stretch of damage cannot take both a
//! mark and a commit without the head.

use std::borrow::Cow;
use std::{fmt, io};

use gridlog_protocol::disk::Record;
use gridlog_protocol::wire::vote::Vote;
use gridlog_protocol::{Ballot, ClusterId, NodeId, Slot, codec};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::ledger::{Place, Summary};
use super::mirror::Commit;
use crate::frame::{self, Format, HEADER_BYTES, Salt};
use crate::fs::read_around_errors;
use crate::{File, Fs};

pub const FORMAT: Format = Format { kind: *b"votes   ", version: 3 };
/// The most that the frame of an [`Entry::Close`] takes: a header, a tag and an offset.
const CLOSE_BYTES: u64 = HEADER_BYTES as u64 + 1 + 10;
/// How many pages lie before the head: the preamble's, and the two marks'.
pub const PAGES_BEFORE_HEAD: u64 = 3;

/// The offset of the mark to write next, and that of the other, which is durable.
pub type Marks = [u64; 2];

/// How the newest segment ends, if nothing before its last mark is damaged.
#[derive(Clone, Copy)]
pub struct Tail {
    /// Where the last frame or unreadable page ends.
    pub end: u64,
    pub size_bytes: u64,
    pub marks: Marks,
    pub are_both_marks_sound: bool,
}

/// The acceptor whose votes a log holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoteLogOwner {
    pub cluster: ClusterId,
    pub node: NodeId,
}

/// The kinds of file in the log's folder.
#[derive(Clone, Copy)]
pub enum Name {
    Segment,
    Newest,
    Spare,
    Mirror,
}

/// The payload of a frame. After all but a record, the rest of the page is padding.
#[derive(Serialize, Deserialize)]
pub enum Entry<'a> {
    Head(Cow<'a, Head>),
    Record(Cow<'a, Record>),
    /// Ends a commit. All before this offset, where the one before it ended, had been synced by then.
    Close(u64),
    /// All before this offset has been synced.
    Mark(u64),
    /// Begins a commit that copies the sound records from this offset on. Once the commit is
    /// complete it takes their place, and nothing between that offset and this frame counts.
    Copy(u64),
    /// A head whose summary has this voter's name.
    NamedHead(Cow<'a, Head>, Ballot),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Head {
    pub owner: VoteLogOwner,
    pub number: u64,
    pub size_bytes: u64,
    pub summary: Summary,
    pub older: Vec<Manifest>,
}

/// What a segment should be found to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub number: u64,
    pub salt: Salt,
    /// Where its last commit ends. Nothing beyond that counts.
    pub end: u64,
    /// Of the offsets of its readable votes and retractions. Damage that has been made good is already
    /// left out, which is how it is told from new damage.
    pub fingerprint: u64,
    pub highest: Slot,
}

pub struct Segment<F> {
    /// Only a segment that may take records holds its file open, so a log may have any number.
    file: Option<F>,
    /// The next commit will go at its `end`.
    pub manifest: Manifest,
    /// A page of it could not be read, so the file is not to be used again.
    pub has_bad_page: bool,
    size_bytes: u64,
    /// Where it ended when this process began to add records.
    start: u64,
    /// How much of the next commit is already in the file. `staged` is the rest.
    spilled_bytes: u64,
    staged: Vec<u8>,
    marks: Marks,
    mark_is_durable: bool,
}

impl fmt::Display for VoteLogOwner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "node {} of cluster {}", self.node, self.cluster)
    }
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
            Name::Mirror => "mirror-",
        }
    }
}

impl Head {
    /// The head that `entry` holds, if it is one.
    pub fn from_entry(entry: Entry) -> Option<Head> {
        let (mut head, voter_name) = match entry {
            Entry::Head(head) => (head.into_owned(), None),
            Entry::NamedHead(head, name) => (head.into_owned(), Some(name)),
            _ => return None,
        };
        head.summary.voter_name = voter_name;
        Some(head)
    }

    fn entry(&self) -> Entry<'_> {
        match self.summary.voter_name {
            Some(name) => Entry::NamedHead(Cow::Borrowed(self), name),
            None => Entry::Head(Cow::Borrowed(self)),
        }
    }

    /// The size of the smallest segment with this head that has room for `record_bytes`.
    pub fn least_segment_bytes(&self, record_bytes: u64, page_bytes: u64) -> u64 {
        let head_pages = frame_bytes(&self.entry()).div_ceil(page_bytes);
        let commit_pages = (record_bytes + CLOSE_BYTES).div_ceil(page_bytes);
        (PAGES_BEFORE_HEAD + head_pages + commit_pages) * page_bytes
    }
}

impl Manifest {
    pub fn empty(number: u64, salt: Salt) -> Manifest {
        Manifest { number, salt, end: 0, fingerprint: 0, highest: Slot::default() }
    }

    pub fn include(&mut self, record: &Record, offset: u64) {
        if let Record::Vote(Vote { slot, .. }) | Record::Retract(slot) = record {
            self.include_slot(*slot, offset);
        }
    }

    /// For a vote or a retraction.
    pub fn include_slot(&mut self, slot: Slot, offset: u64) {
        self.fingerprint = self.fingerprint.wrapping_add(xxh3_64(&offset.to_le_bytes()));
        self.highest = self.highest.max(slot);
    }
}

impl<F: File> Segment<F> {
    /// Turns a spare into a segment that holds `records`, and says where those lie. It must be synced
    /// before it is named. The new salt voids whatever the spare held.
    pub fn begin(
        file: F,
        salt: Salt,
        head: &Head,
        records: &[Record],
    ) -> io::Result<(Segment<F>, Vec<Place>)> {
        let mut segment = Segment::closed(Manifest::empty(head.number, salt));
        segment.file = Some(file);
        let page_bytes = segment.file().page_bytes();
        (segment.size_bytes, segment.marks) = (head.size_bytes, [page_bytes, 2 * page_bytes]);
        segment.staged = FORMAT.preamble(salt);
        segment.staged.resize((PAGES_BEFORE_HEAD * page_bytes) as usize, 0);
        segment.push_last(&head.entry());
        let stage = |record| segment.stage(record).expect("the spare was chosen to fit them");
        let places: Vec<_> = records.iter().map(stage).collect();
        if !places.is_empty() {
            segment.push_last(&Entry::Close(0));
        }
        segment.write_staged()?;
        segment.start = segment.manifest.end;
        segment.write_last_page()?;
        // The marks may share the first sync, since nobody reads a spare.
        segment.write_mark()?;
        segment.write_mark()?;
        Ok((segment, places))
    }

    /// Has the next sync save the file's size. If a sync failed while the spare grew, XFS shows the
    /// larger size until a reboot, but stores only as much of it as later writes reach.
    fn write_last_page(&self) -> io::Result<()> {
        let page_bytes = self.file().page_bytes();
        let offset = (self.size_bytes - 1) / page_bytes * page_bytes;
        if offset < self.manifest.end {
            return Ok(());
        }
        self.file().overwrite(offset, &vec![0; (self.size_bytes - offset) as usize])
    }

    /// A segment that takes no more records.
    pub fn closed(manifest: Manifest) -> Segment<F> {
        let (file, size_bytes, start, spilled_bytes, staged, marks) = Default::default();
        let (has_bad_page, mark_is_durable) = (false, true);
        Segment {
            file,
            manifest,
            has_bad_page,
            size_bytes,
            start,
            spilled_bytes,
            staged,
            marks,
            mark_is_durable,
        }
    }

    /// Takes records again from its end, before which everything is durable. The newer of two marks
    /// is written again, since a failed sync may have forgotten it. An only mark gets no equal twin,
    /// or the next start could not tell which of the two is durable.
    pub fn reopen(&mut self, file: F, tail: Tail) -> io::Result<()> {
        self.file = Some(file);
        (self.size_bytes, self.start, self.marks) =
            (tail.size_bytes, self.manifest.end, tail.marks);
        if tail.are_both_marks_sound {
            self.write_mark()?;
        }
        self.sync_mark()
    }

    /// Takes records again after a tail that is torn or unproven, of which `records` are the sound
    /// ones. They are copied to fresh pages beyond it, durably. Says where they now lie, or gives
    /// `None` if they do not fit.
    pub fn reopen_after(
        &mut self,
        file: F,
        tail: Tail,
        records: &[Record],
    ) -> io::Result<Option<Vec<Place>>> {
        let (synced_end, page_bytes) = (self.manifest.end, file.page_bytes());
        let start = tail.end.next_multiple_of(page_bytes);
        let bytes = records.iter().map(|it| frame_bytes(&Entry::Record(Cow::Borrowed(it))));
        let copy_bytes = (bytes.sum::<u64>() + CLOSE_BYTES).next_multiple_of(page_bytes);
        if start + page_bytes + copy_bytes > tail.size_bytes {
            return Ok(None);
        }
        self.reopen(file, tail)?;
        self.manifest.end = start;
        self.push_last(&Entry::Copy(synced_end));
        let stage = |record| self.stage(record).expect("they were found to fit");
        let places = records.iter().map(stage).collect();
        self.commit_after(synced_end)?;
        self.sync_mark()?;
        Ok(Some(places))
    }

    pub fn close(&mut self) {
        (self.file, self.size_bytes, self.staged) = (None, 0, Vec::new());
    }

    /// `None` if it takes no more records.
    pub fn open_file(&self) -> Option<&F> {
        self.file.as_ref()
    }

    fn file(&self) -> &F {
        self.open_file().expect("a closed segment has no room for records")
    }

    /// Adds a record to the next commit, or says how many bytes it needs if they are not left.
    pub fn stage(&mut self, record: &Record) -> Result<Place, u64> {
        let place = self.push(&Entry::Record(Cow::Borrowed(record)));
        let end = place.offset + place.bytes + CLOSE_BYTES;
        let fits = |file: &F| end.next_multiple_of(file.page_bytes()) <= self.size_bytes;
        if !self.open_file().is_some_and(fits) {
            self.staged.truncate(self.staged.len() - place.bytes as usize);
            return Err(place.bytes);
        }
        self.manifest.include(record, place.offset);
        Ok(place)
    }

    pub fn staged_bytes(&self) -> u64 {
        self.spilled_bytes + self.staged.len() as u64
    }

    /// Writes the whole pages of the next commit, with no sync, once `limit_bytes` are in memory.
    /// Such a commit cannot be mirrored.
    pub fn spill(&mut self, limit_bytes: u64) -> io::Result<()> {
        let (held_bytes, page_bytes) = (self.staged.len() as u64, self.file().page_bytes());
        if held_bytes > limit_bytes.max(page_bytes) {
            let bytes = held_bytes / page_bytes * page_bytes;
            let offset = self.manifest.end + self.spilled_bytes;
            self.file().overwrite(offset, &self.staged[..bytes as usize])?;
            self.staged.drain(..bytes as usize);
            self.spilled_bytes += bytes;
        }
        Ok(())
    }

    /// Writes the staged records as one commit, and says whether there were any. The caller must
    /// sync the file, and then call [`on_synced`](Self::on_synced). The commit is added to any `copies`.
    pub fn write_commit(&mut self, copies: Option<&mut Vec<Commit>>) -> io::Result<bool> {
        let has_records = self.staged_bytes() > 0;
        if has_records {
            let Manifest { salt, end: offset, .. } = self.manifest;
            self.push_last(&Entry::Close(offset));
            if let Some(copies) = copies {
                assert_eq!(self.spilled_bytes, 0, "only a small commit is mirrored");
                copies.push(Commit { salt, offset, bytes: self.staged.clone() });
            }
            self.write_staged()?;
        }
        Ok(has_records)
    }

    /// Marks a new commit as durable. The mark rides on the next sync.
    pub fn on_synced(&mut self, has_new_commit: bool) -> io::Result<()> {
        self.mark_is_durable = true;
        if has_new_commit { self.write_mark() } else { Ok(()) }
    }

    pub fn is_mark_durable(&self) -> bool {
        self.mark_is_durable
    }

    fn commit_after(&mut self, synced_end: u64) -> io::Result<()> {
        self.push_last(&Entry::Close(synced_end));
        self.write_staged()?;
        self.file().sync()?;
        self.write_mark()
    }

    pub fn sync_mark(&mut self) -> io::Result<()> {
        if !std::mem::replace(&mut self.mark_is_durable, true) {
            self.file().sync()?;
        }
        Ok(())
    }

    /// Reads a vote from this segment's `file`. `None` if it has been damaged.
    pub fn load(&self, file: &F, place: Place) -> io::Result<Option<Vote>> {
        let mut bytes = vec![0; place.bytes as usize];
        read_around_errors(file, place.offset, &mut bytes)?;
        Ok(match entry_at(self.manifest.salt, place.offset, &bytes) {
            Some((Entry::Record(Cow::Owned(Record::Vote(vote))), _)) => Some(vote),
            _ => None,
        })
    }

    /// Of the room that it had for records.
    pub fn share_used(&self) -> f64 {
        match self.size_bytes.saturating_sub(self.start) {
            0 => 1.0,
            room_bytes => (self.manifest.end - self.start) as f64 / room_bytes as f64,
        }
    }

    pub fn unused_bytes(&self) -> u64 {
        self.size_bytes.saturating_sub(self.manifest.end)
    }

    /// The marks take turns, so that a power cut which ruins this one leaves the one before.
    fn write_mark(&mut self) -> io::Result<()> {
        let (offset, page_bytes) = (self.marks[0], self.file().page_bytes() as usize);
        let mut page = Vec::with_capacity(page_bytes);
        let mark = Entry::Mark(self.manifest.end);
        frame::append_value(self.manifest.salt.at(offset), &mut page, &mark);
        page.resize(page_bytes, 0);
        self.marks.reverse();
        self.mark_is_durable = false;
        self.file().overwrite(offset, &page)
    }

    fn push(&mut self, entry: &Entry) -> Place {
        let start = self.staged.len();
        let offset = self.manifest.end + self.staged_bytes();
        frame::append_value(self.manifest.salt.at(offset), &mut self.staged, entry);
        Place { segment: self.manifest.number, offset, bytes: (self.staged.len() - start) as u64 }
    }

    /// Pushes the last frame of a page. The padding is written too: the kernel would first read a
    /// page that is written only in part, and the page may be unreadable.
    fn push_last(&mut self, entry: &Entry) {
        self.push(entry);
        let padded_bytes = self.staged.len().next_multiple_of(self.file().page_bytes() as usize);
        self.staged.resize(padded_bytes, 0);
    }

    fn write_staged(&mut self) -> io::Result<()> {
        self.manifest.end += std::mem::take(&mut self.spilled_bytes);
        self.file().overwrite(self.manifest.end, &self.staged)?;
        self.manifest.end += self.staged.len() as u64;
        self.staged.clear();
        Ok(())
    }
}

pub fn frame_bytes(entry: &Entry) -> u64 {
    (HEADER_BYTES + codec::encode(entry).len()) as u64
}

/// The entry that `bytes` start with, if they lay at `offset`, and the size of its frame.
pub fn entry_at(salt: Salt, offset: u64, bytes: &[u8]) -> Option<(Entry<'static>, u64)> {
    let (payload, _) = frame::split(salt.at(offset), bytes).ok()?;
    Some((codec::decode(payload).ok()?, (HEADER_BYTES + payload.len()) as u64))
}
