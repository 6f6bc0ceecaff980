//! An acceptor's promises and votes, in a log of segments.
//!
//! ```text
//! votes/segment-7   a head, two marks, and commits that each begin on a new page
//!       segment-8   the newest takes the writes
//!       newest-8    empty: it only shows that segment 8 should be there
//!       spare-3     written beforehand or recycled, because a file that grows is slow to sync
//!       mirror-0    on a slow disk, a copy of one of the last two commits
//! ```
//!
//! A *mark* says how far a segment has been synced, and lies apart from the commits that it speaks
//! of. A write is acknowledged only once a durable mark covers it, or it has a durable [`mirror`]. So a
//! bad frame before the mark is damage, and one beyond it loses no write that was acknowledged.
//!
//! Sound records beyond the mark are kept, since a later mark may have been damaged. They may be only
//! in the cache after a failed sync, so a start copies them to a new segment before it reports them.
//! On a full disk the copy goes to the unused pages of the same segment.
//!
//! A *head* sums up all that came before it and lists the older segments, so any of them can be
//! dropped once trimmed, and none can go missing unseen. If an older segment turns out to hold more than
//! the head says, because its damage has passed, a start writes that again too.

mod false_alarm;
mod ledger;
mod mirror;
mod overlap;
mod recovery;
pub mod reverted;
mod scan;
mod segment;
mod space;
mod spares;

use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};
use std::io;

use gridlog_protocol::disk::{DiskEvent, DiskJob, LOAD_LIMIT_BYTES, Record, Recovered};
use gridlog_protocol::wire::message::Progress;
use gridlog_protocol::wire::vote::Vote;
use gridlog_protocol::{FormatId, Slot, Ticket};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::ledger::{Ledger, Place, Summary};
use self::mirror::Mirrors;
use self::overlap::Overlap;
pub use self::segment::VoteLogOwner;
use self::segment::{Entry, Head, Name, Segment, Tail, frame_bytes};
use self::spares::Spares;
use crate::Fs;
use crate::frame::{BadFrame, Salt};

const FOLDER: &str = "votes";
/// How many jobs may wait for a disk that has no room at all.
const MAX_BACKLOG_JOBS: usize = 1 << 18;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VoteLogOptions {
    /// Segments are sized between these two, by how much is untrimmed.
    pub min_segment_bytes: u64,
    pub max_segment_bytes: u64,
    /// Held in a file for when the disk is full, so that no other program can take it.
    pub reserve_bytes: u64,
    /// The disk counts as full with less than this free, beyond twice the untrimmed log.
    pub low_space_bytes: u64,
}

impl Default for VoteLogOptions {
    fn default() -> VoteLogOptions {
        VoteLogOptions {
            min_segment_bytes: 1 << 20,
            max_segment_bytes: 32 << 20,
            reserve_bytes: gridlog_protocol::disk::RESERVE_BYTES as u64,
            low_space_bytes: 64 << 20,
        }
    }
}

/// Every one of these is fatal: the log must not be used again until it is reopened.
#[derive(Debug, thiserror::Error)]
pub enum VoteLogError {
    #[error("the disk under the vote log failed: {0}; check the disk, then restart the node")]
    Io(#[from] io::Error),
    #[error("the vote for slot {0} is damaged on disk; restart the node, and it will catch up")]
    Damaged(Slot),
    #[error("cannot read the vote log's file {FOLDER}/{name}: {cause}")]
    Unreadable { name: String, cause: BadFrame },
    #[error(
        "the file {FOLDER}/{name} belongs to {found}, and this is {wanted}; put back this node's \
         own `{FOLDER}` folder, or move this one aside, and the node will catch up"
    )]
    OtherOwner { name: String, found: VoteLogOwner, wanted: VoteLogOwner },
    #[error("there is already a vote log, and a node is formatted only once; just start the node")]
    AlreadyFormatted,
    #[error("the disk has no room for the vote log; free some space, then try again")]
    NoRoom,
}

pub struct VoteLog<F: Fs> {
    fs: F,
    owner: VoteLogOwner,
    options: VoteLogOptions,
    salts: SmallRng,
    ledger: Ledger,
    segments: BTreeMap<u64, Segment<F::File>>,
    /// The number of the last segment that was begun.
    newest: u64,
    /// Segments that could not be read. They are kept until the log is whole, since the fault may
    /// pass and they may hold the last copy of a vote.
    unusable: Vec<String>,
    spares: Spares<F>,
    overlap: Option<Overlap<F::File>>,
    mirrors: Mirrors<F::File>,
    /// Whether the last sync included a mirror of its commit.
    is_mirrored: bool,
    /// How large the next commits may be: about the largest of the last few.
    commit_bytes: u64,
    /// Empty between calls, unless the disk has no room at all.
    backlog: VecDeque<DiskJob>,
    /// The last write that awaits a sync.
    staged: Option<Ticket>,
    /// The last write that is synced, if its mark awaits the next sync.
    unmarked: Option<Ticket>,
    /// The last write whose mark or mirror is durable, if it has yet to be acknowledged.
    marked: Option<Ticket>,
    written_since_tending: bool,
    /// See [`leave_room_for_file`](Self::leave_room_for_file).
    neighbours_file_bytes: u64,
    most_slots: usize,
    reported_full: bool,
    reported_half_full: bool,
    reported_exhausted: bool,
}

/// A segment that is not yet synced, and still has the name of a spare.
struct Draft<F> {
    spare: String,
    segment: Segment<F>,
    /// Where its first votes lie.
    places: Vec<Place>,
}

impl<F: Fs> VoteLog<F> {
    /// As [`format_after`](Self::format_after), for a new log with default IDs. For tests.
    pub fn format(data: &F, options: VoteLogOptions) -> Result<(), VoteLogError> {
        let (slot, id, owner) = Default::default();
        VoteLog::format_after(slot, id, data, owner, options)
    }

    /// Makes the log of an acceptor that has never voted, in its data folder. All up to `slot`
    /// counts as trimmed. `id` must be fresh, so that peers can tell this disk from any other.
    pub fn format_after(
        slot: Slot,
        id: FormatId,
        data: &F,
        owner: VoteLogOwner,
        options: VoteLogOptions,
    ) -> Result<(), VoteLogError> {
        if !data.folder(FOLDER)?.list()?.is_empty() {
            return Err(VoteLogError::AlreadyFormatted);
        }
        let (mut log, _) = VoteLog::open(data, owner, options, id.0)?;
        let progress = Record::Progress(Progress { committed: slot, trimmed: slot });
        log.run([DiskJob::Write(Ticket::default(), vec![progress, Record::Formatted(id)])])?;
        if !log.backlog.is_empty() {
            return Err(VoteLogError::NoRoom);
        }
        log.close()
    }

    /// Reads the log in a data folder, or starts one that is not whole. Whatever it reports is
    /// durable. `seed` must be fresh for each start: the segments' salts come from it.
    ///
    /// After [`VoteLogError::NoRoom`] it may be tried again.
    pub fn open(
        data: &F,
        owner: VoteLogOwner,
        options: VoteLogOptions,
        seed: u64,
    ) -> Result<(VoteLog<F>, Recovered), VoteLogError> {
        let fs = data.folder(FOLDER)?;
        let mut found = recovery::recover(&fs, owner)?;
        let spares = Spares::open(fs.clone(), options.reserve_bytes)?;
        if found.is_damaged {
            // Damage is recorded for good, and the disk may merely have been out of reach.
            spares.probe()?;
            found = recovery::recover(&fs, owner)?;
        }
        if found.is_damaged {
            tracing::error!("the vote log is damaged; this acceptor will catch up before it votes");
        }
        let mut log = VoteLog {
            spares,
            fs,
            owner,
            options,
            salts: SmallRng::seed_from_u64(seed),
            ledger: found.ledger,
            segments: found.segments,
            newest: found.newest,
            unusable: found.unusable,
            overlap: None,
            mirrors: Mirrors::new(),
            is_mirrored: false,
            commit_bytes: 0,
            backlog: VecDeque::new(),
            staged: None,
            unmarked: None,
            marked: None,
            written_since_tending: false,
            neighbours_file_bytes: 0,
            most_slots: space::MAX_UNTRIMMED_SLOTS,
            reported_full: false,
            reported_half_full: false,
            reported_exhausted: false,
        };
        if found.can_continue {
            log.mark_newest()?;
        } else {
            log.copy_unproven(found.unproven, found.unsummed, found.tail)?;
        }
        log.spares.prepare(0)?;
        Ok((log, found.recovered))
    }

    /// Does the jobs in order, with one sync for each unbroken run of writes, and one more if the
    /// last needs its mark. If even the reserve is used up they wait, and a later call or [`tend`](Self::tend)
    /// reports them.
    pub fn run(
        &mut self,
        jobs: impl IntoIterator<Item = DiskJob>,
    ) -> Result<Vec<DiskEvent>, VoteLogError> {
        let mut events = self.run_pipelined(jobs)?;
        if self.has_unmarked_write() {
            self.sync()?;
        }
        events.extend(self.acknowledge());
        Ok(events)
    }

    /// As [`run`](Self::run), but leaves the last mark to the sync of the next commit, and so leaves
    /// the last writes unacknowledged. If no more writes are waiting, call `run` next.
    pub fn run_pipelined(
        &mut self,
        jobs: impl IntoIterator<Item = DiskJob>,
    ) -> Result<Vec<DiskEvent>, VoteLogError> {
        let mut events = Vec::new();
        self.backlog.extend(jobs);
        while let Some(job) = self.backlog.pop_front() {
            match job {
                DiskJob::Write(ticket, mut records) => {
                    self.stage(&mut records)?;
                    if !records.is_empty() {
                        self.backlog.push_front(DiskJob::Write(ticket, records));
                        break;
                    }
                    self.staged = Some(ticket);
                }
                DiskJob::Load(ticket, slots) => {
                    events.extend(self.commit()?);
                    events.push(DiskEvent::Loaded(ticket, self.load(&slots)?));
                }
            }
        }
        events.extend(self.commit()?);
        if self.backlog.len() > MAX_BACKLOG_JOBS {
            return Err(VoteLogError::NoRoom);
        }
        Ok(events)
    }

    /// Whether a write has been synced, and needs one more sync before it is acknowledged.
    pub fn has_unmarked_write(&self) -> bool {
        self.unmarked.is_some()
    }

    /// Does what no vote should wait for: recycles trimmed segments, prepares part of the next,
    /// watches the free space, and does the deferred syncs once writes pause. Call it after
    /// passing on the events of each [`run`](Self::run), and some ten times a second when idle.
    pub fn tend(&mut self) -> Result<Vec<DiskEvent>, VoteLogError> {
        self.leave_trimmed_segment()?;
        self.begin_overlap_if_due()?;
        self.recycle()?;
        let mut events = if self.backlog.is_empty() { Vec::new() } else { self.run([])? };
        let is_idle = !std::mem::take(&mut self.written_since_tending);
        if is_idle && self.owes_a_sync() {
            self.sync()?;
        }
        events.extend(self.acknowledge());
        self.spares.shed(is_idle, self.is_short_of_space()?)?;
        self.yield_next_segment()?;
        self.spares.prepare(self.next_segment_due_bytes())?;
        self.report_space(&mut events)?;
        Ok(events)
    }

    /// Does the deferred syncs, so that the next start has nothing to copy.
    pub fn close(mut self) -> Result<(), VoteLogError> {
        while self.owes_a_sync() {
            self.sync()?;
        }
        Ok(mirror::remove(&self.fs)?)
    }

    fn active(&mut self) -> Option<&mut Segment<F::File>> {
        self.segments.get_mut(&self.newest)
    }

    /// Takes records from the front for as long as there is room.
    fn stage(&mut self, records: &mut Vec<Record>) -> io::Result<()> {
        let mut taken = 0;
        while let Some(record) = records.get(taken) {
            match self.active().map_or(Err(0), |segment| segment.stage(record)) {
                Ok(place) => {
                    self.ledger.enter(record, place);
                    self.stage_in_overlap(record)?;
                    // A large commit would otherwise be in memory twice.
                    let limit_bytes = self.small_commit_bytes() * 2;
                    self.active().expect("it took the record").spill(limit_bytes)?;
                    self.written_since_tending = true;
                    // A quiet cluster is never idle, for its leader ticks.
                    if matches!(record, Record::Vote(vote) if vote.value.batches().is_empty()) {
                        self.spares.on_lull();
                    }
                    taken += 1;
                }
                Err(needed_bytes) if self.begin_segment(&[], needed_bytes)? => {}
                Err(_) => break,
            }
        }
        records.drain(..taken);
        Ok(())
    }

    /// Syncs the staged writes, and acknowledges those whose mark or mirror shared that sync.
    fn commit(&mut self) -> io::Result<Option<DiskEvent>> {
        self.sync_staged()?;
        let synced = if self.is_mirrored { &mut self.marked } else { &mut self.unmarked };
        *synced = self.staged.take().or(*synced);
        Ok(self.acknowledge())
    }

    fn acknowledge(&mut self) -> Option<DiskEvent> {
        self.marked.take().map(DiskEvent::Synced)
    }

    fn sync_staged(&mut self) -> io::Result<()> {
        let bytes = self.active().map_or(0, |segment| segment.staged_bytes());
        if bytes == 0 {
            return Ok(());
        }
        self.commit_bytes = (bytes + self.fs.page_bytes()).max(self.commit_bytes * 7 / 8);
        self.sync()
    }

    /// Whether a mark, a spare or a name is not durable yet.
    fn owes_a_sync(&self) -> bool {
        let (mut spares, has_unsynced_names) = self.spares.unsynced();
        self.segments.get(&self.newest).is_some_and(|active| !active.is_mark_durable())
            || self.overlap.is_some()
            || spares.next().is_some()
            || has_unsynced_names
    }

    /// Commits the staged records. All else that awaits a sync gets one at the same time.
    fn sync(&mut self) -> io::Result<()> {
        let is_renaming = self.overlap.as_ref().is_some_and(Overlap::is_renaming);
        let mut copies = self.should_mirror().then(Vec::new);
        let previous = self.overlap.as_mut().map(|overlap| &mut overlap.previous);
        let mut open = Vec::new();
        for segment in self.segments.get_mut(&self.newest).into_iter().chain(previous) {
            open.push((segment.write_commit(copies.as_mut())?, segment));
        }
        let (spares, has_unsynced_names) = self.spares.unsynced();
        let mut files =
            Vec::from_iter(open.iter().filter_map(|(_, it)| it.open_file()).chain(spares));
        let mirror = self.mirrors.write(&self.fs, &copies.unwrap_or_default())?;
        files.extend(mirror.as_ref().map(|it| it.file));
        let has_new_mirror = mirror.as_ref().is_some_and(|it| it.is_new);
        self.fs.sync_together(&files, is_renaming || has_unsynced_names || has_new_mirror)?;
        self.is_mirrored = mirror.is_some();
        self.spares.on_synced();
        // If that write lies in a segment that has been closed since, the next head covers it.
        self.marked = self.unmarked.take().or(self.marked);
        open.into_iter().try_for_each(|(has_commit, segment)| segment.on_synced(has_commit))?;
        self.advance_overlap()
    }

    fn load(&self, slots: &[Slot]) -> Result<Vec<Vote>, VoteLogError> {
        let (mut votes, mut bytes, mut opened) = (Vec::new(), 0, None);
        for &slot in slots {
            let Some(place) = self.ledger.place_of(slot) else { continue };
            let segment = &self.segments[&place.segment];
            opened.take_if(|(number, _)| *number != place.segment);
            let file = match (segment.open_file(), &mut opened) {
                (Some(file), _) => file,
                (None, Some((_, file))) => file,
                (None, none) => match self.fs.open(&Name::Segment.numbered(place.segment)) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {
                        return Err(VoteLogError::Damaged(slot));
                    }
                    file => &none.insert((place.segment, file?)).1,
                },
            };
            let vote = segment.load(file, place)?;
            votes.push(vote.ok_or(VoteLogError::Damaged(slot))?);
            bytes += place.bytes as usize;
            if bytes > LOAD_LIMIT_BYTES {
                break;
            }
        }
        Ok(votes)
    }

    /// Moves on to a segment that holds `votes`, and has room for `needed_bytes` more. False if
    /// the disk has none.
    fn begin_segment(&mut self, votes: &[Record], needed_bytes: u64) -> io::Result<bool> {
        self.end_overlap()?;
        self.sync_staged()?;
        let usual_bytes = self.options.min_segment_bytes;
        let Some(mut next) = self.draft_segment(votes, needed_bytes, usual_bytes)? else {
            return Ok(false);
        };
        // It is named only once its head is durable, so a segment without a head is damaged.
        next.segment.sync_mark()?;
        self.fs.rename(&next.spare, &Name::Segment.numbered(self.newest + 1))?;
        self.fs.sync_dir()?;
        self.segments.values_mut().for_each(Segment::close);
        self.newest += 1;
        self.segments.insert(self.newest, next.segment);
        votes.iter().zip(next.places).for_each(|(vote, place)| self.ledger.enter(vote, place));
        self.mark_newest()?;
        Ok(true)
    }

    /// Writes the next segment's head and `votes` to a spare, of `usual_bytes` if there is room.
    fn draft_segment(
        &mut self,
        votes: &[Record],
        needed_bytes: u64,
        usual_bytes: u64,
    ) -> io::Result<Option<Draft<F::File>>> {
        let mut head = Head {
            owner: self.owner,
            number: self.newest + 1,
            size_bytes: u64::MAX,
            summary: self.ledger.summary.clone(),
            older: self.segments.values().map(|segment| segment.manifest).collect(),
        };
        let bytes = votes.iter().map(|vote| frame_bytes(&Entry::Record(Cow::Borrowed(vote))));
        let least_bytes =
            head.least_segment_bytes(bytes.sum::<u64>() + needed_bytes, self.fs.page_bytes());
        let Some(spare) = self.spares.take(least_bytes, usual_bytes)? else { return Ok(None) };
        head.size_bytes = spare.size_bytes;
        let (segment, places) =
            Segment::begin(self.fs.open(&spare.name)?, Salt(self.salts.random()), &head, votes)?;
        Ok(Some(Draft { spare: spare.name, segment, places }))
    }

    /// Makes the records durable that a start found beyond the mark or only in older segments, and
    /// leaves the tail behind.
    fn copy_unproven(
        &mut self,
        unproven: Vec<(Place, Record)>,
        unsummed: Vec<Record>,
        tail: Option<Tail>,
    ) -> Result<(), VoteLogError> {
        // A new segment's head sums up the other records.
        let is_live_vote = |(place, record): &&(Place, Record)| match record {
            Record::Vote(vote) => self.ledger.place_of(vote.slot) == Some(*place),
            Record::Retract(slot) => self.ledger.place_of(*slot).is_none(),
            _ => false,
        };
        let votes: Vec<_> = unproven.iter().filter(is_live_vote).map(|it| it.1.clone()).collect();
        let all: Vec<_> = unproven.into_iter().map(|(_, record)| record).chain(unsummed).collect();
        // On a full disk a new segment would take the reserve, and waste what is left of this one.
        let is_copied = self.is_full()? && self.reopen_newest(tail, &all)?
            || self.begin_segment(&votes, 0)?
            || self.reopen_newest(tail, &all)?;
        if is_copied {
            mirror::remove(&self.fs)?;
        }
        if is_copied || all.is_empty() { Ok(()) } else { Err(VoteLogError::NoRoom) }
    }

    /// Goes on in the newest segment, beyond its tail. False if that is damaged or has no room.
    fn reopen_newest(&mut self, tail: Option<Tail>, unproven: &[Record]) -> io::Result<bool> {
        let (fs, name) = (self.fs.clone(), Name::Segment.numbered(self.newest));
        let Some((tail, segment)) = tail.zip(self.active()) else { return Ok(false) };
        let Some(places) = segment.reopen_after(fs.open(&name)?, tail, unproven)? else {
            return Ok(false);
        };
        unproven.iter().zip(places).for_each(|(record, place)| self.ledger.enter(record, place));
        self.mark_newest()?;
        Ok(true)
    }

    fn mark_newest(&self) -> io::Result<()> {
        if self.move_marker()? { self.fs.sync_dir() } else { Ok(()) }
    }

    /// Has the marker name the newest segment, and says whether that is a change.
    fn move_marker(&self) -> io::Result<bool> {
        let marker = Name::Newest.numbered(self.newest);
        match Name::Newest.numbers(&self.fs)?.pop() {
            Some(number) if number == self.newest => return Ok(false),
            Some(number) => self.fs.rename(&Name::Newest.numbered(number), &marker)?,
            None => drop(self.fs.create(&marker)?),
        }
        Ok(true)
    }

    /// Call it only when nothing is staged, so that what the ledger says is durable.
    fn recycle(&mut self) -> io::Result<()> {
        // A start may still depend on the previous segment.
        if self.overlap.is_some() {
            return Ok(());
        }
        let Summary { whole, progress, .. } = self.ledger.summary;
        let is_spent = |_: &u64, segment: &mut Segment<_>| {
            segment.manifest.highest <= progress.trimmed && (whole || !segment.has_bad_page)
        };
        // The last sound head sums up the others and lists them. It is not the newest segment's if
        // that one is damaged, and there has been no room for another.
        let last_head = self.segments.keys().next_back().copied().unwrap_or_default();
        let mut spent = Vec::new();
        for (number, segment) in self.segments.extract_if(..last_head, is_spent) {
            match segment.has_bad_page {
                true => self.unusable.push(Name::Segment.numbered(number)),
                false => spent.push(Name::Segment.numbered(number)),
            }
        }
        if whole {
            self.unusable.drain(..).try_for_each(|name| self.fs.remove(&name))?;
        }
        self.spares.recycle(spent)
    }

    /// How much of the log lies beyond its first untrimmed vote, padding included.
    fn untrimmed_bytes(&self) -> u64 {
        let Some(lowest) = self.ledger.first_place() else { return 0 };
        let trimmed = self.ledger.summary.progress.trimmed;
        let live = self.segments.iter().filter(|(_, segment)| segment.manifest.highest > trimmed);
        // The lowest slot may have been voted on again, or copied, long after the others.
        let is_first = live.clone().next().is_some_and(|(&number, _)| number == lowest.segment);
        let bytes: u64 = live.map(|(_, segment)| segment.manifest.end).sum();
        bytes.saturating_sub(if is_first { lowest.offset } else { 0 })
    }

    /// How much of the next segment should be ready by now: all of it when this one is half used.
    fn next_segment_due_bytes(&self) -> u64 {
        let VoteLogOptions { min_segment_bytes, max_segment_bytes, .. } = self.options;
        let size = self.untrimmed_bytes().clamp(min_segment_bytes, max_segment_bytes);
        let used = self.segments.get(&self.newest).map_or(1.0, Segment::share_used);
        (size as f64 * (2.0 * used).min(1.0)) as u64
    }
}
