//! Reading the log back, and telling a torn tail from damage. Nothing here writes to a segment,
//! except to repeat a mark.

use std::collections::BTreeMap;
use std::io;

use gridlog_protocol::Slot;
use gridlog_protocol::disk::{Record, Recovered};
use gridlog_protocol::wire::vote::VoteHeader;

use super::VoteLogError;
use super::false_alarm::FalseAlarm;
use super::ledger::{Ledger, Place, Summary};
use super::mirror::{self, Commit};
use super::scan::{Opened, Scanned};
use super::segment::{Manifest, Name, Segment, Tail, VoteLogOwner};
use crate::Fs;

pub struct Found<F> {
    pub recovered: Recovered,
    pub ledger: Ledger,
    pub segments: BTreeMap<u64, Segment<F>>,
    pub newest: u64,
    /// Something that was synced cannot be read, and no head allows for that yet.
    pub is_damaged: bool,
    /// Nothing is damaged or torn, and the newest segment is open for more records.
    pub can_continue: bool,
    /// How the newest segment ends, unless something is damaged.
    pub tail: Option<Tail>,
    /// Records that were read, but that no mark proves to be durable. A sync would not make them
    /// so, if an earlier one has failed. `recovered` and `ledger` count them, but no segment does.
    pub unproven: Vec<(Place, Record)>,
    /// What only older segments say, since they could not be read when the newest head was written.
    /// It must be written again before they are recycled.
    pub unsummed: Vec<Record>,
    /// The names of segments of which nothing is used.
    pub unusable: Vec<String>,
}

/// The state of a recovery that has read some of the segments, oldest first.
struct Replay<F: Fs> {
    /// Holds each segment in turn. The allocator would keep a buffer of each size.
    buffer: Vec<u8>,
    ledger: Ledger,
    votes: BTreeMap<Slot, VoteHeader>,
    segments: BTreeMap<u64, Segment<F::File>>,
    unproven: Vec<(Place, Record)>,
    unsummed: Vec<Record>,
    /// What the newest head lists, if the segment that it heads is sound.
    expected: Option<Vec<Manifest>>,
    tail: Option<Tail>,
    /// Whether both marks of the newest segment are sound, nothing lies beyond what they prove, and
    /// nothing is `unsummed`.
    is_clean: bool,
}

pub fn recover<F: Fs>(fs: &F, owner: VoteLogOwner) -> Result<Found<F::File>, VoteLogError> {
    let numbers = Name::Segment.numbers(fs)?;
    let newest = numbers.last().copied().max(Name::Newest.numbers(fs)?.pop()).unwrap_or(0);
    let opened = open_segments(fs, &numbers, owner)?;
    // A process that was killed leaves names that can be read but are not yet durable.
    fs.sync_dir()?;
    let last_head = opened.iter().rev().find_map(|segment| segment.head.clone());
    let mut replay = Replay::new(opened.iter().map(|it| it.file_bytes).max().unwrap_or(0));
    let false_alarm = FalseAlarm::find(&opened, newest, &mut replay.buffer)?;
    for segment in opened {
        match &last_head {
            Some(head) if segment.number < head.number => {
                let is_it = |it: &&Manifest| (it.number, it.salt) == (segment.number, segment.salt);
                if let Some(listed) = head.older.iter().find(is_it) {
                    replay.older_segment(segment, Some(listed.end))?;
                }
            }
            // Nothing shows whose votes it holds.
            _ if segment.head.is_none() => {}
            _ if segment.number < newest => replay.older_segment(segment, None)?,
            _ => replay.newest_segment(segment, mirror::read(fs)?)?,
        }
    }
    if let Some(alarm) = false_alarm {
        replay.withdraw(&alarm);
    }
    let unusable = numbers.into_iter().filter(|number| !replay.segments.contains_key(number));
    let unusable = unusable.map(|number| Name::Segment.numbered(number)).collect();
    Ok(replay.finish(fs, newest, unusable)?)
}

/// Reads every head, so that a log which must be refused is left as it is.
fn open_segments<F: Fs>(
    fs: &F,
    numbers: &[u64],
    wanted: VoteLogOwner,
) -> Result<Vec<Opened<F>>, VoteLogError> {
    let mut opened = Vec::new();
    for &number in numbers {
        let name = Name::Segment.numbered(number);
        let segment = Opened::read(fs, number).map_err(|error| {
            let unreadable = |cause| VoteLogError::Unreadable { name: name.clone(), cause };
            error.downcast().map_or_else(VoteLogError::Io, unreadable)
        })?;
        match segment.as_ref().and_then(|segment| segment.head.as_ref()) {
            Some(head) if head.owner != wanted => {
                return Err(VoteLogError::OtherOwner { name, found: head.owner, wanted });
            }
            Some(head) if head.number != number => {}
            _ => opened.extend(segment),
        }
    }
    Ok(opened)
}

impl<F: Fs> Replay<F> {
    fn new(largest_segment_bytes: u64) -> Replay<F> {
        let buffer = Vec::with_capacity(largest_segment_bytes as usize);
        let (ledger, votes, segments, unproven, unsummed) = Default::default();
        let (expected, tail, is_clean) = (None, None, false);
        Replay { buffer, ledger, votes, segments, unproven, unsummed, expected, tail, is_clean }
    }

    /// Its end is unknown if the heads of all later segments are damaged.
    fn older_segment(&mut self, opened: Opened<F>, end: Option<u64>) -> io::Result<()> {
        let scan = opened.scan(end.unwrap_or(u64::MAX), &mut self.buffer)?;
        let end = end.unwrap_or(scan.synced_end);
        self.segment(opened, end, scan.records, scan.has_bad_page);
        Ok(())
    }

    /// Only the newest segment can have a torn tail, and only beyond what it proves to be synced.
    fn newest_segment(
        &mut self,
        opened: Opened<F>,
        mirrored: Option<Vec<Commit>>,
    ) -> io::Result<()> {
        let mut scan =
            opened.scan_newest(mirrored.as_deref().unwrap_or_default(), &mut self.buffer)?;
        if let Some(head) = &opened.head
            && let Some(&(_, newer)) = scan.marks.last()
            && scan.reaches_its_mark()
        {
            scan.records.retain(|(place, _)| place.offset < scan.unbroken_end);
            self.expected = Some(head.older.clone());
            self.unsummed = self.ledger.summary.beyond(&scan.summary(head));
            // Later commits could join up with whatever a tear has left.
            let are_both_marks_sound = scan.marks.len() == 2;
            self.is_clean = scan.used_end <= scan.synced_end
                && are_both_marks_sound
                && !scan.is_short
                // A mirror that cannot be read now could later replace another commit at its offset.
                && mirrored.is_none()
                && self.unsummed.is_empty();
            // The marks have the second and third pages. An only one must not be written over.
            let other = 3 * opened.page_bytes() - newer;
            let marks = if are_both_marks_sound { [newer, other] } else { [other, newer] };
            let end = scan.used_end.max(scan.synced_end);
            let size_bytes = head.size_bytes.min(opened.file_bytes);
            self.tail = Some(Tail { end, size_bytes, marks, are_both_marks_sound });
        }
        self.segment(opened, scan.synced_end, scan.records, scan.has_bad_page);
        Ok(())
    }

    fn segment(
        &mut self,
        Opened { number, salt, head, .. }: Opened<F>,
        end: u64,
        records: Vec<(Place, Scanned)>,
        has_bad_page: bool,
    ) {
        let mut segment = Segment::closed(Manifest { end, ..Manifest::empty(number, salt) });
        segment.has_bad_page = has_bad_page;
        head.iter().for_each(|head| self.ledger.resume(&head.summary));
        for (place, record) in records {
            record.enter_in(&mut self.ledger, place);
            self.votes.extend(record.vote().map(|vote| (vote.slot, vote)));
            if let Scanned::Whole(Record::Retract(slot)) = &record {
                self.votes.remove(slot);
            }
            match record {
                Scanned::SyncedVote(vote) => {
                    assert!(place.offset < end, "a synced vote lies beyond its segment's end");
                    segment.manifest.include_slot(vote.slot, place.offset);
                }
                Scanned::Whole(record) if place.offset < end => {
                    segment.manifest.include(&record, place.offset)
                }
                Scanned::Whole(record) => self.unproven.push((place, record)),
            }
        }
        self.segments.insert(number, segment);
    }

    /// Whether everything that was ever synced, and is not trimmed, has been read.
    fn is_intact(&self) -> bool {
        self.expected.as_ref().is_some_and(|older| self.has_read(older))
    }

    fn has_read(&self, segments: &[Manifest]) -> bool {
        segments.iter().all(|wanted| {
            wanted.highest <= self.ledger.summary.progress.trimmed
                || self.segments.get(&wanted.number).is_some_and(|found| found.manifest == *wanted)
        })
    }

    /// Makes the log whole again, if it has all that it held before the alarm and has taken since.
    fn withdraw(&mut self, alarm: &FalseAlarm) {
        let is_kept = |vote: &VoteHeader| {
            vote.slot <= self.ledger.summary.progress.trimmed
                || self.votes.get(&vote.slot).is_some_and(|kept| kept.ballot >= vote.ballot)
        };
        let lacks_nothing =
            self.is_intact() && self.has_read(&alarm.older) && alarm.votes.iter().all(is_kept);
        if lacks_nothing && !self.ledger.summary.whole {
            tracing::info!("the vote log was taken for damaged, but lacks nothing");
            (self.ledger.summary.whole, self.is_clean) = (true, false);
            self.unsummed.push(Record::Whole);
        }
    }

    fn finish(mut self, fs: &F, newest: u64, unusable: Vec<String>) -> io::Result<Found<F::File>> {
        let is_damaged = !self.is_intact() && newest > 0;
        if is_damaged {
            (self.ledger.summary.whole, self.ledger.summary.heir) = (false, None);
            self.ledger.summary.format = None;
            // A later `Whole` must follow a head that allows for the damage.
            self.tail = None;
        }
        if let Some(tail) = self.tail.filter(|_| self.is_clean) {
            let file = fs.open(&Name::Segment.numbered(newest))?;
            self.segments.get_mut(&newest).expect("it was read").reopen(file, tail)?;
        }
        let Summary {
            whole,
            format,
            history,
            roster,
            log,
            heir,
            promised,
            progress,
            membership,
            last_write,
            partners,
            voter_name,
        } = self.ledger.summary.clone();
        let votes = self.votes.into_values().filter(|vote| vote.slot > progress.trimmed).collect();
        let recovered = Recovered {
            whole,
            format,
            history,
            roster,
            log,
            heir,
            promised,
            progress,
            membership,
            votes,
            last_write,
            partners,
            voter_name,
            can_keep_record: false,
            resume: None,
        };
        let Replay { ledger, segments, unproven, unsummed, tail, is_clean, .. } = self;
        let can_continue = tail.is_some() && is_clean;
        Ok(Found {
            recovered,
            ledger,
            segments,
            newest,
            is_damaged,
            can_continue,
            tail,
            unproven,
            unsummed,
            unusable,
        })
    }
}
