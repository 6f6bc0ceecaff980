//! An acceptor's promises and votes, in a log of segments.
//!
//! ```text
//! votes/segment-7   preamble, head, records, seal, records, seal, leftovers of an earlier use
//!       segment-8   the newest takes the writes
//!       newest-8    empty: it only shows that segment 8 should be there
//!       spare-3     written beforehand or recycled, because a file that grows is slow to sync
//! ```
//!
//! A *seal* follows each sync. A bad frame before a seal is damage, and one after the last seal is
//! a write that was never acknowledged. A *head* sums up all that came before it and lists the
//! older segments, so any of them can be dropped once trimmed, and none can go missing unseen.

mod ledger;
mod recovery;
mod segment;
mod spares;

use std::collections::{BTreeMap, VecDeque};
use std::io;

use gridlog_protocol::disk::{DiskEvent, DiskJob, LOAD_LIMIT_BYTES, Record, Recovered, Vote};
use gridlog_protocol::{Slot, Ticket};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::ledger::Ledger;
use self::segment::{Head, Name, Segment};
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
    /// The disk counts as full with less than this free, until it has twice as much.
    pub low_space_bytes: u64,
}

impl Default for VoteLogOptions {
    fn default() -> VoteLogOptions {
        VoteLogOptions {
            min_segment_bytes: 1 << 20,
            max_segment_bytes: 32 << 20,
            reserve_bytes: 4 << 20,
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
    #[error("cannot read the vote log: {0}")]
    Unreadable(BadFrame),
    #[error("there is already a vote log, and a node is formatted only once; just start the node")]
    AlreadyFormatted,
    #[error("the disk has no room for the vote log; free some space, then try again")]
    NoRoom,
}

pub struct VoteLog<F: Fs> {
    fs: F,
    options: VoteLogOptions,
    salts: SmallRng,
    ledger: Ledger,
    segments: BTreeMap<u64, Segment<F::File>>,
    /// The number of the last segment that was begun.
    newest: u64,
    spares: Spares<F>,
    /// Empty between calls, unless the disk has no room at all.
    backlog: VecDeque<DiskJob>,
    /// The last write that awaits a sync.
    staged: Option<Ticket>,
    written_since_tending: bool,
    reported_full: bool,
}

impl<F: Fs> VoteLog<F> {
    /// Makes the log of an acceptor that has never voted, in its data folder.
    pub fn format(data: &F, options: VoteLogOptions) -> Result<(), VoteLogError> {
        if !data.folder(FOLDER)?.list()?.is_empty() {
            return Err(VoteLogError::AlreadyFormatted);
        }
        let (mut log, _) = VoteLog::open(data, options, 0)?;
        log.run([DiskJob::Write(Ticket::default(), vec![Record::Whole])])?;
        if !log.backlog.is_empty() {
            return Err(VoteLogError::NoRoom);
        }
        Ok(log.sync_seal()?)
    }

    /// Reads the log in a data folder, or starts one that is not whole. Whatever it reports is
    /// durable. `seed` must be fresh for each start: the segments' salts come from it.
    pub fn open(
        data: &F,
        options: VoteLogOptions,
        seed: u64,
    ) -> Result<(VoteLog<F>, Recovered), VoteLogError> {
        let fs = data.folder(FOLDER)?;
        let found = recovery::recover(&fs)?;
        let mut log = VoteLog {
            spares: Spares::open(fs.clone(), options.reserve_bytes)?,
            fs,
            options,
            salts: SmallRng::seed_from_u64(seed),
            ledger: found.ledger,
            segments: found.segments,
            newest: found.newest,
            backlog: VecDeque::new(),
            staged: None,
            written_since_tending: false,
            reported_full: false,
        };
        if found.can_continue {
            log.mark_newest()?;
        }
        if found.can_continue || log.begin_segment(0)? {
            // Either these were trimmed, or the new head says that the log is not whole.
            found.unreadable.iter().try_for_each(|name| log.fs.remove(name))?;
        }
        log.spares.prepare(0)?;
        Ok((log, found.recovered))
    }

    /// Does the jobs in order, with one sync for each unbroken run of writes. If even the reserve
    /// is used up they wait, and a later call or [`tend`](Self::tend) reports them.
    pub fn run(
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

    /// Does what no vote should wait for: recycles trimmed segments, prepares part of the next,
    /// watches the free space, and makes the last seal durable once writes pause. Call it after
    /// passing on the events of each [`run`](Self::run), and some ten times a second when idle.
    pub fn tend(&mut self) -> Result<Vec<DiskEvent>, VoteLogError> {
        self.recycle()?;
        let mut events = self.run([])?;
        if !std::mem::take(&mut self.written_since_tending) {
            self.sync_seal()?;
        }
        self.spares.prepare(self.next_segment_due_bytes())?;
        if self.is_full()? != self.reported_full {
            self.reported_full = !self.reported_full;
            events.push(DiskEvent::Full(self.reported_full));
        }
        Ok(events)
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
                    self.written_since_tending = true;
                    taken += 1;
                }
                Err(needed_bytes) if self.begin_segment(needed_bytes)? => {}
                Err(_) => break,
            }
        }
        records.drain(..taken);
        Ok(())
    }

    fn commit(&mut self) -> io::Result<Option<DiskEvent>> {
        self.active().map_or(Ok(()), Segment::commit)?;
        Ok(self.staged.take().map(DiskEvent::Synced))
    }

    fn sync_seal(&mut self) -> io::Result<()> {
        self.active().map_or(Ok(()), Segment::sync_seal)
    }

    fn load(&self, slots: &[Slot]) -> Result<Vec<Vote>, VoteLogError> {
        let (mut votes, mut bytes) = (Vec::new(), 0);
        for &slot in slots {
            let Some(place) = self.ledger.place_of(slot) else { continue };
            let vote = self.segments[&place.segment].load(place)?;
            votes.push(vote.ok_or(VoteLogError::Damaged(slot))?);
            bytes += place.bytes as usize;
            if bytes > LOAD_LIMIT_BYTES {
                break;
            }
        }
        Ok(votes)
    }

    /// Moves on to a segment with room for `needed_bytes`. False if the disk has none.
    fn begin_segment(&mut self, needed_bytes: u64) -> io::Result<bool> {
        self.active().map_or(Ok(()), Segment::commit)?;
        let mut head = Head {
            number: self.newest + 1,
            size_bytes: u64::MAX,
            summary: self.ledger.summary.clone(),
            older: self.segments.values().map(|segment| segment.manifest).collect(),
        };
        let least_bytes = head.overhead_bytes() + needed_bytes;
        let Some(spare) = self.spares.take(least_bytes, self.options.min_segment_bytes)? else {
            return Ok(false);
        };
        head.size_bytes = spare.size_bytes;
        // It is named only once its head is durable, so a segment without a head is damaged.
        let segment = Segment::begin(spare.file, Salt(self.salts.random()), &head)?;
        self.fs.rename(&spare.name, &Name::Segment.numbered(head.number))?;
        self.fs.sync_dir()?;
        self.segments.values_mut().for_each(Segment::close);
        self.newest = head.number;
        self.segments.insert(head.number, segment);
        self.mark_newest()?;
        Ok(true)
    }

    fn mark_newest(&self) -> io::Result<()> {
        let marker = Name::Newest.numbered(self.newest);
        match Name::Newest.numbers(&self.fs)?.pop() {
            Some(number) if number == self.newest => return Ok(()),
            Some(number) => self.fs.rename(&Name::Newest.numbered(number), &marker)?,
            None => drop(self.fs.create(&marker)?),
        }
        self.fs.sync_dir()
    }

    fn recycle(&mut self) -> io::Result<()> {
        let trimmed = self.ledger.summary.progress.trimmed;
        let spent = self
            .segments
            .extract_if(..self.newest, |_, segment| segment.manifest.highest <= trimmed);
        let spent: Vec<_> = spent.map(|(n, old)| (Name::Segment.numbered(n), old.file)).collect();
        self.spares.recycle(spent)
    }

    /// How much of the next segment should be ready by now: all of it when this one is half used.
    fn next_segment_due_bytes(&self) -> u64 {
        let VoteLogOptions { min_segment_bytes, max_segment_bytes, .. } = self.options;
        let size = self.ledger.untrimmed_bytes().clamp(min_segment_bytes, max_segment_bytes);
        let used = self.segments.get(&self.newest).map_or(1.0, Segment::share_used);
        (size as f64 * (2.0 * used).min(1.0)) as u64
    }

    fn is_full(&self) -> io::Result<bool> {
        let wanted_bytes = self.options.low_space_bytes * if self.reported_full { 2 } else { 1 };
        let room_bytes = self.fs.free_bytes()? + self.spares.surplus_bytes();
        Ok(room_bytes < wanted_bytes || !self.spares.has_reserve() || !self.backlog.is_empty())
    }
}
