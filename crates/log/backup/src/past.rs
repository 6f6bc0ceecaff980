//! Replays shards of a backup in memory, so that a command can read one moment without a cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use gridlog_protocol::{LogId, PartitionId, Position, ShardId, StateMachine};
use gridlog_storage::RealFs;
use indicatif::ProgressBar;

use crate::lazy_sync::LazyFs;
use crate::restore::{Replay, check_restores, lanes_for_cores};
use crate::{Error, Manifest, Place};

/// Some partitions as they were at a backup's slot. Undecided transactions are aborted, as in a restore.
pub struct Past<S> {
    place: Place,
    manifest: Manifest,
    replayed: BTreeSet<ShardId>,
    partitions: BTreeMap<PartitionId, S>,
    log: Option<LogId>,
    log_ms: u64,
    last_position: Position,
    undecided: BTreeMap<Position, u32>,
}

impl<S: StateMachine> Past<S> {
    /// It has no partition yet.
    pub fn of(place: Place, manifest: Manifest) -> Result<Past<S>, Error> {
        check_restores::<S>(&manifest)?;
        if manifest.uneven.is_some() || manifest.is_of_release_0_1() {
            return Err(Error::NotOneMoment(place.to_string()));
        }
        let (replayed, partitions, log, log_ms, last_position, undecided) = Default::default();
        Ok(Past { place, manifest, replayed, partitions, log, log_ms, last_position, undecided })
    }

    /// Replays the shards that own the `needed` partitions, one at a time in the empty folder `scratch`, and
    /// keeps their `wanted` ones. No shard is replayed twice.
    pub async fn load(
        &mut self,
        needed: impl Fn(PartitionId) -> bool,
        wanted: impl Fn(PartitionId) -> bool,
        scratch: &Path,
        progress: &ProgressBar,
    ) -> Result<(), Error> {
        let (place, manifest, old) = (&self.place, &self.manifest, &self.manifest.config());
        let replay = Replay { place, manifest, old, lanes: lanes_for_cores(), progress };
        let mut share = manifest.share(needed);
        share.retain(|copy| self.replayed.insert(copy.shard));
        progress.inc_length(share.iter().map(|copy| copy.size_bytes()).sum());
        let scratch = LazyFs::scratch(RealFs::new(scratch)?);
        for copy in share {
            let (at, snapshots) = replay.shard::<S, _>(copy, &scratch, &mut Vec::new()).await?;
            (self.log_ms, self.last_position) = (at.log_ms(), at.last_position());
            self.log = at.log();
            for mut snapshot in snapshots.into_iter().filter(|it| wanted(it.partition())) {
                self.undecided.extend(snapshot.undecided());
                snapshot.abort_undecided();
                let id = snapshot.partition();
                self.partitions.insert(id, std::mem::replace(snapshot.machine_mut(), S::new(id)));
            }
        }
        Ok(())
    }

    /// Frees the other partitions.
    pub fn retain(&mut self, wanted: impl Fn(PartitionId) -> bool) {
        self.partitions.retain(|&id, _| wanted(id));
    }

    /// `None` if the partition was empty, or has not been kept.
    pub fn partition(&self, id: PartitionId) -> Option<&S> {
        self.partitions.get(&id)
    }

    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// The log that the replayed shards come from.
    pub fn log(&self) -> Option<LogId> {
        self.log
    }

    pub fn log_ms(&self) -> u64 {
        self.log_ms
    }

    pub fn last_position(&self) -> Position {
        self.last_position
    }

    /// Whether the command at this position had yet to take effect.
    pub fn is_before(&self, position: Position) -> bool {
        let mut undecided = self.undecided.range(..=position);
        position > self.last_position
            || undecided
                .next_back()
                .is_some_and(|(at, &width)| position.0 < at.0 + u64::from(width))
    }
}
