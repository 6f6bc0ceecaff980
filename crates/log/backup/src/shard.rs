//! Copies one shard in the way that a replica with an empty disk catches up: first a checkpoint,
//! then the journal after it.

#[cfg(test)]
mod tests;

use std::cell::Cell;
use std::io;
use std::pin::pin;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::{Either, select};
use gridlog_log_client::Reader;
use gridlog_log_client::admin::{self, ReplicaReader};
use gridlog_protocol::wire::catch_up::{Answer, FileId, FileInfo, Question};
use gridlog_protocol::wire::value::Value;
use gridlog_protocol::{Epoch, LogId, Membership, NodeId, ShardId, Slot};
use indicatif::ProgressBar;
use xxhash_rust::xxh3::Xxh3;

use crate::journal::digest;
use crate::manifest::{FileCopy, JOURNAL, ShardCopy};
use crate::place::Part;
use crate::repeater::Repeater;
use crate::{Error, Place, Source};

/// The largest part of a file, and so about the most that a copier holds in memory.
pub(crate) const PART_BYTES: usize = 8 << 20;
/// The first part, and the smallest. The buffers of the kernel and of a relay can take a whole part at once, and
/// its upload then shows no progress until it ends. So a part is made to take about `PART_TIME`, which is a
/// third of the shortest wait for a store.
const LEAST_PART_BYTES: usize = 1 << 20;
const PART_TIME: Duration = Duration::from_secs(10);
pub(crate) const PAUSE: Duration = Duration::from_millis(50);
/// A third of the least that a replica's hold lasts. See `timeouts::STATE_TRANSFER_HOLD`.
const HOLD_RENEWAL: Duration = Duration::from_secs(1);
/// A replica writes its journal several times a second, so the last slots take a few tries.
const TRIES_PER_REPLICA: u32 = 20;
/// How many checkpoints a copier tries before it gives up. Reaching this means that the replicas
/// replace their files faster than the backup can store them.
const MAX_CHECKPOINTS: u32 = 32;

/// What the copiers of one backup share.
pub(crate) struct Shared<'a, S> {
    pub id: String,
    /// Only replicas of this log are read.
    pub log: LogId,
    /// The epoch in which the backup began. `since` is the slot at which that epoch began.
    pub epoch: Epoch,
    pub since: Slot,
    pub source: &'a S,
    pub place: &'a Place,
    pub patience: Duration,
    pub progress: &'a ProgressBar,
    /// The slot that every shard must be copied up to. It only rises.
    pub goal: &'a Cell<Slot>,
    pub later_files: LaterFiles,
}

/// What to do about a checkpoint with files from beyond the goal.
#[derive(Clone, Copy)]
pub(crate) enum LaterFiles {
    RaiseGoal,
    /// The log has stopped, so the goal cannot rise.
    Refuse,
    /// Their partitions will be ahead of the rest of the shard.
    Accept,
}

/// The files of a replica that a backup needs. A replica without a checkpoint manifest has
/// everything in its journal, from the first slot.
pub(crate) fn needed(listed: Vec<FileInfo>) -> Vec<FileInfo> {
    if listed.iter().any(|file| file.id == FileId::Manifest) { listed } else { Vec::new() }
}

/// Copies one shard up to the shared goal, and moves on to another replica when one fails.
///
/// Invariant: once `through` is set, `copy` is a complete checkpoint with the journal from there to
/// `through`, which is never beyond the goal.
pub(crate) struct Copier<'a, S: Source> {
    shared: &'a Shared<'a, S>,
    /// What will go into the manifest for this shard.
    copy: ShardCopy,
    through: Option<Slot>,
    /// Every file that has been copied in full. A later checkpoint may include the same files,
    /// which then need not be copied again.
    copied: Vec<FileCopy>,
    /// The file that was being copied when a step failed.
    unfinished: Option<Unfinished>,
    parts_put: u64,
    /// The size at which the next part of a file ends.
    part_bytes: usize,
    /// The checkpoint that was tried last, and how many different ones have been.
    listed: Option<Vec<FileInfo>>,
    checkpoints: u32,
    replica: Option<S::Connection>,
    /// The replica that was called last.
    called: NodeId,
    /// The replicas to read, in order, if they have been chosen beforehand.
    chosen: Option<Vec<NodeId>>,
    /// Those of them that are to be read although they have diverged.
    diverged: Vec<NodeId>,
    replicas_tried: usize,
    /// Whether anything new has come over the present connection.
    has_advanced: bool,
    last_progress: Instant,
    answer_wait: AnswerWait,
    /// For an archive: what repeats its uploads, and where each part of the journal in `copy` came from.
    archive: Option<(&'a Repeater, Vec<CopiedSlots>)>,
}

/// Slots of the journal that came from one replica, with their [`digest`].
pub(crate) struct CopiedSlots {
    pub replica: NodeId,
    pub after: Slot,
    pub through: Slot,
    pub digest: u64,
}

/// How long to wait for an answer before trying another replica. A short wait soon gets away from a
/// hung disk. But if all the disks are slow, it drops every answer, and queues more work behind it.
struct AnswerWait {
    length: Duration,
    longest: Duration,
    /// How many waits of this length have run out.
    run_out: usize,
    /// Whether the latest wait ran out, and could have been longer.
    was_cut_short: bool,
    replicas: usize,
}

impl AnswerWait {
    fn new(patience: Duration) -> AnswerWait {
        let length = ReplicaReader::PATIENCE;
        let longest = patience.max(length);
        AnswerWait { length, longest, run_out: 0, was_cut_short: false, replicas: 0 }
    }

    /// Doubles the wait once each replica has had a turn, and the one that was delivering a second.
    fn on_run_out(&mut self) {
        self.was_cut_short = self.length < self.longest;
        self.run_out += 1;
        if self.run_out > self.replicas {
            (self.length, self.run_out) = (self.longest.min(self.length * 2), 0);
        }
    }
}

/// The first `offset` bytes of a file, which are in the stored parts of `copy` and then in `part`.
struct Unfinished {
    copy: FileCopy,
    part: Vec<u8>,
    hash: Xxh3,
    offset: u64,
}

/// Why a step made no progress.
enum Setback {
    /// The replica does not have the data yet. It is worth asking the same one again shortly.
    NotYet,
    Replica(String),
    Fatal(Error),
}

impl From<Error> for Setback {
    fn from(error: Error) -> Setback {
        Setback::Fatal(error)
    }
}

impl From<admin::Error> for Setback {
    fn from(error: admin::Error) -> Setback {
        match error {
            admin::Error::Refused(_) => Setback::Fatal(error.into()),
            _ => Setback::Replica(error.to_string()),
        }
    }
}

impl<'a, S: Source> Copier<'a, S> {
    pub fn new(shard: ShardId, shared: &'a Shared<'a, S>) -> Self {
        Copier {
            shared,
            copy: ShardCopy { shard, files: Vec::new(), journal: Vec::new(), state_hash: None },
            through: None,
            copied: Vec::new(),
            unfinished: None,
            parts_put: 0,
            part_bytes: LEAST_PART_BYTES,
            listed: None,
            checkpoints: 0,
            replica: None,
            called: NodeId::default(),
            chosen: None,
            diverged: Vec::new(),
            replicas_tried: 0,
            has_advanced: false,
            last_progress: shared.source.reader().now(),
            answer_wait: AnswerWait::new(shared.patience),
            archive: None,
        }
    }

    /// Begins with the replica whose `turn` it is, sends overdue uploads again, and notes what slots it copies.
    pub fn for_archive(self, turn: usize, uploads: &'a Repeater) -> Self {
        Copier { replicas_tried: turn, archive: Some((uploads, Vec::new())), ..self }
    }

    pub fn take_copied_slots(&mut self) -> Vec<CopiedSlots> {
        self.archive.take().map(|(_, slots)| slots).unwrap_or_default()
    }

    /// Reads only these replicas. The caller vouches that they have the shard's partitions.
    pub fn reading(self, replicas: Vec<NodeId>) -> Self {
        Copier { chosen: Some(replicas), ..self }
    }

    pub fn despite_divergence_of(self, diverged: Vec<NodeId>) -> Self {
        Copier { diverged, ..self }
    }

    pub fn is_at_goal(&self) -> bool {
        self.through == Some(self.shared.goal.get())
    }

    pub async fn reach_goal(&mut self) -> Result<(), Error> {
        let (clock, mut tries) = (self.shared.source.reader(), 0);
        self.last_progress = clock.now();
        while !self.is_at_goal() {
            let why = match self.step().await {
                Ok(()) => continue,
                Err(Setback::Fatal(error)) => return Err(error),
                Err(Setback::NotYet) if tries < TRIES_PER_REPLICA => {
                    tries += 1;
                    clock.sleep(PAUSE).await;
                    continue;
                }
                Err(Setback::NotYet) => {
                    self.has_advanced = false;
                    format!("no replica has saved slot {}", self.shared.goal.get())
                }
                Err(Setback::Replica(why)) => why,
            };
            let was_cut_short = std::mem::take(&mut self.answer_wait.was_cut_short);
            if clock.now() - self.last_progress > self.shared.patience {
                if !was_cut_short {
                    return Err(Error::Stalled { shard: self.copy.shard, why });
                }
                // It may only be that no replica was waited for long enough.
                self.answer_wait.length = self.answer_wait.longest;
            }
            (self.replica, tries) = (None, 0);
            clock.sleep(PAUSE).await;
        }
        Ok(())
    }

    /// Stays at the goal until no copier is `behind` it. Another may yet raise the goal, so the
    /// replica's journal is held meanwhile. Without that, two slow shards could take turns at
    /// copying a newer checkpoint for ever.
    pub async fn keep_at_goal(&mut self, behind: &Cell<usize>) -> Result<(), Error> {
        let (source, clock) = (self.shared.source, self.shared.source.reader());
        loop {
            self.reach_goal().await?;
            behind.set(behind.get() - 1);
            let mut renewed = clock.now();
            while behind.get() > 0 && self.is_at_goal() {
                clock.sleep(PAUSE).await;
                if clock.now() - renewed >= HOLD_RENEWAL
                    && let Some(replica) = &mut self.replica
                {
                    renewed = clock.now();
                    let renewal = Question::Hold { snapshots: false };
                    if source.ask(replica, renewal, self.answer_wait.length).await.is_err() {
                        self.replica = None;
                    }
                }
            }
            if self.is_at_goal() {
                return Ok(());
            }
            behind.set(behind.get() + 1);
        }
    }

    /// Deletes the parts of abandoned checkpoints, and returns the shard's entry for the manifest.
    pub async fn finish(mut self) -> ShardCopy {
        // The replica holds its files while its last answer may be on its way, until it is asked again.
        if let Some(mut replica) = self.replica.take() {
            let last = Question::Hold { snapshots: false };
            _ = self.shared.source.ask(&mut replica, last, HOLD_RENEWAL).await;
        }
        let mut kept: Vec<_> = self.copy.parts().map(|part| &part.name).collect();
        kept.sort();
        for name in (0..self.parts_put).map(|number| self.part_name(number)) {
            if kept.binary_search(&&name).is_err() {
                self.shared.place.discard(&name).await;
            }
        }
        self.copy
    }

    /// Deletes every part that it has stored.
    pub async fn abandon(mut self) {
        (self.copy.files, self.copy.journal) = Default::default();
        self.finish().await;
    }

    async fn step(&mut self) -> Result<(), Setback> {
        // Always begin with a checkpoint. Even a journal that reaches back to the first slot lacks
        // the partitions that migrated to the shard.
        let question = self.through.map_or(Question::Checkpoint, Question::After);
        match self.ask(question).await? {
            Answer::Slots { values, .. } if !values.is_empty() => self.keep_slots(values).await,
            // The placement has changed since the backup began, so the goal may fall in the middle
            // of a migration.
            Answer::Files { placed_at, .. } if placed_at > self.shared.since => {
                Err(Error::Moving.into())
            }
            Answer::Files { files, .. } => self.copy_checkpoint(needed(files)).await,
            _ => Err(Setback::NotYet),
        }
    }

    async fn keep_slots(&mut self, mut values: Vec<Value>) -> Result<(), Setback> {
        let through = self.through.ok_or(Setback::NotYet)?;
        values.truncate(self.shared.goal.get().since(through) as usize);
        // The journal lacks the snapshots of partitions that migrate to the shard, so it cannot be
        // replayed across the start of a migration.
        let mut changes = values.iter().filter_map(Value::membership);
        if changes.any(|it| it.epoch > self.shared.epoch && it.placement.target.is_some()) {
            return Err(Error::Moving.into());
        }
        let bytes = JOURNAL.encode(&values);
        self.shared.progress.inc_length(bytes.len() as u64);
        self.on_advance();
        let part = self.put(bytes, Question::Hold { snapshots: false }).await?;
        self.copy.journal.push(part);
        let (after, through) = (through, through.plus(values.len() as u64));
        self.through = Some(through);
        if let Some((_, slots)) = &mut self.archive {
            let digest = digest(0, self.copy.shard, &values);
            slots.push(CopiedSlots { replica: self.called, after, through, digest });
        }
        Ok(())
    }

    /// Copies a checkpoint, which replaces the files and journal copied so far. If it fails, the
    /// earlier copy stays valid.
    async fn copy_checkpoint(&mut self, listed: Vec<FileInfo>) -> Result<(), Setback> {
        self.checkpoints +=
            u32::from(self.listed.replace(listed.clone()).as_ref() != Some(&listed));
        if self.checkpoints > MAX_CHECKPOINTS {
            let why = "its replicas replace their files faster than those can be copied".into();
            return Err(Error::Stalled { shard: self.copy.shard, why }.into());
        }
        let base = listed.iter().find(|file| file.id == FileId::Manifest).map(|file| file.slot);
        let newest = listed.iter().map(|file| file.slot).max();
        if let Some(newest) = newest.filter(|&slot| slot > self.shared.goal.get()) {
            match self.shared.later_files {
                LaterFiles::RaiseGoal => self.shared.goal.set(newest),
                LaterFiles::Refuse => return Err(Error::NoCommonSlot.into()),
                LaterFiles::Accept => {}
            }
        }

        let is_new = |info: &FileInfo| self.copied.iter().all(|file| file.info != *info);
        let mut missing: Vec<_> = listed.iter().copied().filter(is_new).collect();
        let unfinished = self.unfinished.as_ref().map(|it| it.copy.info);
        missing.sort_by_key(|&info| Some(info) != unfinished);
        self.shared.progress.inc_length(missing.iter().map(|file| file.bytes).sum());
        for info in missing {
            let file = self.copy_file(info).await?;
            self.copied.push(file);
        }
        let files = self.copied.iter().filter(|file| listed.contains(&file.info));
        self.copy.files = files.cloned().collect();
        self.copy.files.sort_by_key(|file| file.info.id);
        self.copy.journal.clear();
        self.archive.iter_mut().for_each(|(_, slots)| slots.clear());
        self.through = Some(base.unwrap_or_default());
        Ok(())
    }

    /// Goes on from where an earlier attempt at the same version of the file stopped.
    async fn copy_file(&mut self, file: FileInfo) -> Result<FileCopy, Setback> {
        let earlier = self.unfinished.take().filter(|it| it.copy.info == file);
        let mut it = earlier.unwrap_or_else(|| {
            let copy = FileCopy { info: file, parts: Vec::new() };
            Unfinished { copy, part: Vec::new(), hash: Xxh3::new(), offset: 0 }
        });
        if let Err(setback) = self.copy_rest(&mut it).await {
            self.unfinished = Some(it);
            return Err(setback);
        }
        if it.hash.digest() != file.hash {
            // A backup key may not ask for a new checkpoint. The next replica is tried either way.
            _ = self.ask(Question::Spoiled).await;
            self.has_advanced = false;
            return Err(Setback::Replica("a replica's checkpoint is damaged".into()));
        }
        Ok(it.copy)
    }

    async fn copy_rest(&mut self, it: &mut Unfinished) -> Result<(), Setback> {
        let file = it.copy.info;
        while it.offset < file.bytes {
            let chunk = match self.ask(Question::Chunk { file, offset: it.offset }).await? {
                Answer::Chunk(chunk) if !chunk.is_empty() => chunk,
                _ => return Err(Setback::NotYet),
            };
            self.on_advance();
            it.hash.update(&chunk);
            it.offset += chunk.len() as u64;
            if it.part.is_empty() {
                let rest = file.bytes.saturating_sub(it.offset) as usize;
                it.part.reserve_exact(self.part_bytes.min(chunk.len() + rest));
            }
            it.part.extend_from_slice(&chunk);
            if it.part.len() >= self.part_bytes || it.offset >= file.bytes {
                let renewal = Question::Hold { snapshots: true };
                it.copy.parts.push(self.put(std::mem::take(&mut it.part), renewal).await?);
            }
        }
        Ok(())
    }

    fn on_advance(&mut self) {
        (self.has_advanced, self.last_progress) = (true, self.shared.source.reader().now());
    }

    /// Stores a part. The replica holds its files only while it is asked questions, so meanwhile it
    /// is asked `renewal`, which asks for no data. A store that hangs gets that for a limited time.
    async fn put(&mut self, bytes: Vec<u8>, renewal: Question) -> Result<Part, Error> {
        let &Shared { source, place, patience, .. } = self.shared;
        let name = self.part_name(self.parts_put);
        self.parts_put += 1;
        let (clock, bytes) = (source.reader(), Bytes::from(bytes));
        let (repeater, put) = (self.archive.as_ref().map(|it| it.0), async || {
            place.put_part(name.clone(), bytes.clone()).await
        });
        let began = clock.now();
        let mut upload = pin!(async {
            match repeater {
                Some(repeater) => repeater.send(clock, put).await,
                None => put().await,
            }
        });
        let part = loop {
            let pause = pin!(async { clock.sleep(HOLD_RENEWAL).await });
            if let Either::Left((outcome, _)) = select(upload.as_mut(), pause).await {
                break outcome?;
            }
            if clock.now() - self.last_progress < patience
                && let Some(replica) = &mut self.replica
                && source.ask(replica, renewal.clone(), self.answer_wait.length).await.is_err()
            {
                self.replica = None;
            }
        };
        if part.bytes >= LEAST_PART_BYTES as u64 {
            let fitting = part.bytes as f64 * PART_TIME.div_duration_f64(clock.now() - began);
            self.part_bytes = (fitting as usize).clamp(LEAST_PART_BYTES, PART_BYTES);
        }
        self.shared.progress.inc(part.bytes);
        self.last_progress = self.shared.source.reader().now();
        Ok(part)
    }

    /// The name of a part. It includes the backup's ID, so that two backups that were given the
    /// same place cannot overwrite each other's parts.
    fn part_name(&self, number: u64) -> String {
        format!("{}/shard-{}/{number:06}", self.shared.id, self.copy.shard)
    }

    async fn ask(&mut self, question: Question) -> Result<Answer, admin::Error> {
        let replica = match self.replica.take() {
            Some(replica) => replica,
            None => self.call_next_replica().await?,
        };
        let replica = self.replica.insert(replica);
        let answer = self.shared.source.ask(replica, question, self.answer_wait.length).await;
        if matches!(answer, Err(admin::Error::TimedOut)) {
            self.answer_wait.on_run_out();
        }
        answer
    }

    fn replicas_to_try(&self, membership: &Membership) -> Vec<NodeId> {
        self.chosen.clone().unwrap_or_else(|| membership.replicas_of(self.copy.shard).collect())
    }

    async fn call_next_replica(&mut self) -> Result<S::Connection, admin::Error> {
        let membership = self.shared.source.membership().await?;
        let replicas = self.replicas_to_try(&membership);
        self.answer_wait.replicas = replicas.len();
        // One that was delivering is called once more, since it alone has the rest of its file.
        self.replicas_tried -= usize::from(std::mem::take(&mut self.has_advanced));
        let turn = self.replicas_tried.checked_rem(replicas.len());
        self.replicas_tried += 1;
        let replica = replicas[turn.ok_or(admin::Error::Unreachable)?];
        self.called = replica;
        // Skip a replica that may not have checkpointed the partitions that migrated to it. Such a
        // replica does not report the current epoch as durable.
        let status = self.shared.source.status(&membership, replica).await?;
        let Some(status) = status.replica.filter(|it| it.log == Some(self.shared.log)) else {
            return Err(io::Error::other("its replicas are of another log, or of none yet").into());
        };
        if self.chosen.is_none() && status.on_disk < membership.since {
            return Err(io::Error::other("its replicas' checkpoints are behind").into());
        }
        let hashes = status.state_hashes.into_iter().filter(|_| !status.diverged);
        let reachable = hashes.filter(|hash| hash.slot <= self.shared.goal.get());
        self.copy.state_hash = reachable.chain(self.copy.state_hash).max_by_key(|hash| hash.slot);
        let mut connection = self.shared.source.connect(&membership, replica).await?;
        if status.diverged && self.diverged.contains(&replica) {
            let patience = self.answer_wait.length;
            self.shared.source.ask(&mut connection, Question::DespiteDivergence, patience).await?;
        }
        Ok(connection)
    }
}
