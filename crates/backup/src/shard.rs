//! Copies one shard, as a replica with an empty disk would: a checkpoint, then the slots after it.

use std::cell::Cell;
use std::io;
use std::time::{Duration, Instant};

use gridlog_client::{Reader, admin};
use gridlog_protocol::wire::catch_up::{Answer, FileId, FileInfo, Question};
use gridlog_protocol::wire::value::Value;
use gridlog_protocol::{Epoch, ShardId, Slot};
use indicatif::ProgressBar;
use xxhash_rust::xxh3::Xxh3;

use crate::manifest::{FileCopy, JOURNAL, ShardCopy};
use crate::place::Part;
use crate::{Error, Place, Source};

/// About the most that a copier holds in memory.
const PART_BYTES: usize = 8 << 20;
const PAUSE: Duration = Duration::from_millis(50);
/// A replica writes its journal several times a second, so the last slots take a few tries.
const TRIES_PER_REPLICA: u32 = 20;
/// A cluster that replaces its files this often is faster than the way to the backup's place.
const MAX_CHECKPOINTS: u32 = 32;

/// What the copiers of one backup share.
pub(crate) struct Shared<'a, S> {
    pub id: &'a str,
    /// The epoch in which the backup began, and its first slot.
    pub epoch: Epoch,
    pub since: Slot,
    pub source: &'a S,
    pub place: &'a Place,
    pub patience: Duration,
    pub progress: &'a ProgressBar,
    /// The slot that the backup will be of. It only rises.
    pub goal: &'a Cell<Slot>,
}

pub(crate) struct Copier<'a, S: Source> {
    shared: &'a Shared<'a, S>,
    /// Once it has a checkpoint, it is always loadable, and good up to `through`.
    copy: ShardCopy,
    through: Option<Slot>,
    /// Every file copied whole so far. A later checkpoint may have the same.
    copied: Vec<FileCopy>,
    parts_put: u64,
    checkpoints: u32,
    replica: Option<S::Connection>,
    replicas_tried: usize,
    last_progress: Instant,
}

/// Why a step came to nothing.
enum Setback {
    /// The same replica may do better in a moment.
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
            replicas_tried: 0,
            last_progress: shared.source.reader().now(),
        }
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

    /// Removes the parts of checkpoints that were given up.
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
        // A journal may reach back to the first slot, and still lack what was moved to the shard.
        let question = self.through.map_or(Question::Checkpoint, Question::After);
        match self.ask(question).await? {
            Answer::Slots { values, .. } if !values.is_empty() => self.keep_slots(values).await,
            // The goal may fall within a move that a checkpoint has passed over.
            Answer::Files { placed_at, .. } if placed_at > self.shared.since => {
                Err(Error::Moving.into())
            }
            Answer::Files { files, .. } => self.copy_checkpoint(files).await,
            _ => Err(Setback::NotYet),
        }
    }

    async fn keep_slots(&mut self, mut values: Vec<Value>) -> Result<(), Setback> {
        let through = self.through.ok_or(Setback::NotYet)?;
        values.truncate(self.shared.goal.get().since(through) as usize);
        // Partitions that come to a shard are not in its journal.
        let mut changes = values.iter().filter_map(Value::membership);
        if changes.any(|it| it.epoch > self.shared.epoch && it.placement.target.is_some()) {
            return Err(Error::Moving.into());
        }
        let bytes = JOURNAL.encode(&values);
        self.shared.progress.inc_length(bytes.len() as u64);
        let part = self.put(bytes).await?;
        self.copy.journal.push(part);
        self.through = Some(through.plus(values.len() as u64));
        Ok(())
    }

    /// Replaces all that has been copied, or else nothing.
    async fn copy_checkpoint(&mut self, listed: Vec<FileInfo>) -> Result<(), Setback> {
        self.checkpoints += 1;
        if self.checkpoints > MAX_CHECKPOINTS {
            let why = "its replicas replace their files faster than those can be copied".into();
            return Err(Error::Stalled { shard: self.copy.shard, why }.into());
        }
        let base = listed.iter().find(|file| file.id == FileId::Manifest).map(|file| file.slot);
        // Without a base, the journal is the whole story.
        let (base, listed) = base.map(|base| (base, listed)).unwrap_or_default();
        let goal = self.shared.goal;
        goal.set(listed.iter().map(|file| file.slot).fold(goal.get(), Slot::max));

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
        self.through = Some(base);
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
                parts.push(self.put(std::mem::take(&mut part)).await?);
            }
        }
        if hash.digest() != file.hash {
            self.ask(Question::Spoiled).await?;
            return Err(Setback::Replica("a replica's checkpoint is damaged".into()));
        }
        Ok(FileCopy { info: file, parts })
    }

    async fn put(&mut self, bytes: Vec<u8>) -> Result<Part, Error> {
        let name = self.part_name(self.parts_put);
        self.parts_put += 1;
        let part = self.shared.place.put_part(name, bytes).await?;
        self.shared.progress.inc(part.bytes);
        self.last_progress = self.shared.source.reader().now();
        Ok(part)
    }

    /// With the backup's own ID in it, so that two that were given one place cannot mix.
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

    async fn call_next_replica(&mut self) -> Result<S::Connection, admin::Error> {
        let membership = self.shared.source.membership().await?;
        let replicas: Vec<_> = membership.replicas_of(self.copy.shard).collect();
        let turn = self.replicas_tried.checked_rem(replicas.len());
        self.replicas_tried += 1;
        let replica = replicas[turn.ok_or(admin::Error::Unreachable)?];
        // One that has yet to save what was moved to it does not count its journal as durable.
        let status = self.shared.source.status(&membership, replica).await?;
        let Some(status) = status.replica.filter(|it| it.durable >= membership.since) else {
            return Err(io::Error::other("its replicas' checkpoints are behind").into());
        };
        let hashes = status.state_hashes.into_iter().filter(|_| !status.diverged);
        let reachable = hashes.filter(|hash| hash.slot <= self.shared.goal.get());
        self.copy.state_hash = reachable.chain(self.copy.state_hash).max_by_key(|hash| hash.slot);
        self.shared.source.connect(&membership, replica).await
    }
}
