//! Copies one shard in the way that a replica with an empty disk catches up: first a checkpoint,
//! then the journal after it.

#[cfg(test)]
mod tests;

use std::cell::Cell;
use std::io;
use std::pin::pin;
use std::time::{Duration, Instant};

use futures_util::future::{Either, select};
use gridlog_client::{Reader, admin};
use gridlog_protocol::wire::catch_up::{Answer, FileId, FileInfo, Question};
use gridlog_protocol::wire::value::Value;
use gridlog_protocol::{Epoch, LogId, Membership, NodeId, ShardId, Slot};
use indicatif::ProgressBar;
use xxhash_rust::xxh3::Xxh3;

use crate::manifest::{FileCopy, JOURNAL, ShardCopy};
use crate::place::Part;
use crate::{Error, Place, Source};

/// The size at which a file is split into parts, and so about the most that a copier holds in
/// memory.
const PART_BYTES: usize = 8 << 20;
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
    parts_put: u64,
    checkpoints: u32,
    replica: Option<S::Connection>,
    /// The replicas to read, in order, if they have been chosen beforehand.
    chosen: Option<Vec<NodeId>>,
    replicas_tried: usize,
    last_progress: Instant,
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
            parts_put: 0,
            checkpoints: 0,
            replica: None,
            chosen: None,
            replicas_tried: 0,
            last_progress: shared.source.reader().now(),
        }
    }

    /// Reads only these replicas. The caller vouches that they have the shard's partitions.
    pub fn reading(self, replicas: Vec<NodeId>) -> Self {
        Copier { chosen: Some(replicas), ..self }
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
                    format!("no replica has saved slot {}", self.shared.goal.get())
                }
                Err(Setback::Replica(why)) => why,
            };
            if clock.now() - self.last_progress > self.shared.patience {
                return Err(Error::Stalled { shard: self.copy.shard, why });
            }
            (self.replica, tries) = (None, 0);
            clock.sleep(PAUSE).await;
        }
        Ok(())
    }

    /// Deletes the parts of abandoned checkpoints, and returns the shard's entry for the manifest.
    pub async fn finish(self) -> ShardCopy {
        let mut kept: Vec<_> = self.copy.parts().map(|part| &part.name).collect();
        kept.sort();
        for name in (0..self.parts_put).map(|number| self.part_name(number)) {
            if kept.binary_search(&&name).is_err() {
                self.shared.place.discard(&name).await;
            }
        }
        self.copy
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
        let part = self.put(bytes, Question::Between { after: through, through }).await?;
        self.copy.journal.push(part);
        self.through = Some(through.plus(values.len() as u64));
        Ok(())
    }

    /// Copies a checkpoint, which replaces the files and journal copied so far. If it fails, the
    /// earlier copy stays valid.
    async fn copy_checkpoint(&mut self, listed: Vec<FileInfo>) -> Result<(), Setback> {
        self.checkpoints += 1;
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
        let missing: Vec<_> = listed.iter().copied().filter(is_new).collect();
        self.shared.progress.inc_length(missing.iter().map(|file| file.bytes).sum());
        for info in missing {
            let file = self.copy_file(info).await?;
            self.copied.push(file);
        }
        let files = self.copied.iter().filter(|file| listed.contains(&file.info));
        self.copy.files = files.cloned().collect();
        self.copy.files.sort_by_key(|file| file.info.id);
        self.copy.journal.clear();
        self.through = Some(base.unwrap_or_default());
        Ok(())
    }

    async fn copy_file(&mut self, file: FileInfo) -> Result<FileCopy, Setback> {
        let (mut parts, mut part, mut hash, mut offset) = (Vec::new(), Vec::new(), Xxh3::new(), 0);
        while offset < file.bytes {
            let chunk = match self.ask(Question::Chunk { file, offset }).await? {
                Answer::Chunk(chunk) if !chunk.is_empty() => chunk,
                _ => return Err(Setback::NotYet),
            };
            hash.update(&chunk);
            offset += chunk.len() as u64;
            part.extend_from_slice(&chunk);
            if part.len() >= PART_BYTES || offset >= file.bytes {
                let renewal = Question::Chunk { file, offset: file.bytes };
                parts.push(self.put(std::mem::take(&mut part), renewal).await?);
            }
        }
        if hash.digest() != file.hash {
            self.ask(Question::Spoiled).await?;
            return Err(Setback::Replica("a replica's checkpoint is damaged".into()));
        }
        Ok(FileCopy { info: file, parts })
    }

    /// Stores a part. The replica holds its files only while it is asked questions, so meanwhile it
    /// is asked `renewal`, which asks for no data. A store that hangs gets that for a limited time.
    async fn put(&mut self, bytes: Vec<u8>, renewal: Question) -> Result<Part, Error> {
        let &Shared { source, place, patience, .. } = self.shared;
        let name = self.part_name(self.parts_put);
        self.parts_put += 1;
        let (clock, mut upload) = (source.reader(), pin!(place.put_part(name, bytes)));
        let part = loop {
            let pause = pin!(async { clock.sleep(HOLD_RENEWAL).await });
            if let Either::Left((part, _)) = select(upload.as_mut(), pause).await {
                break part?;
            }
            if clock.now() - self.last_progress < patience
                && let Some(replica) = &mut self.replica
                && source.ask(replica, renewal.clone()).await.is_err()
            {
                self.replica = None;
            }
        };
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
        self.shared.source.ask(self.replica.insert(replica), question).await
    }

    fn replicas_to_try(&self, membership: &Membership) -> Vec<NodeId> {
        self.chosen.clone().unwrap_or_else(|| membership.replicas_of(self.copy.shard).collect())
    }

    async fn call_next_replica(&mut self) -> Result<S::Connection, admin::Error> {
        let membership = self.shared.source.membership().await?;
        let replicas = self.replicas_to_try(&membership);
        let turn = self.replicas_tried.checked_rem(replicas.len());
        self.replicas_tried += 1;
        let replica = replicas[turn.ok_or(admin::Error::Unreachable)?];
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
        self.shared.source.connect(&membership, replica).await
    }
}
