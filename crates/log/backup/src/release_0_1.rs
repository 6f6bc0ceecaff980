//! Reads the backups of release 0.1.
//!
//! The log's values are decoded here. A replica's state is private to `gridlog_execution`, so that
//! is decoded in [`gridlog_execution::release_0_1`]. Records inside a batch are not converted: the
//! present `gridlog_protocol::wire::value::Broadcast` begins with all of that release's, unchanged.
//!
//! The types here reuse present types whose encoding has not changed since. Whoever changes one of
//! those must first copy it here.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use gridlog_cluster::Config;
use gridlog_execution::release_0_1::{GlobalState, genesis, late_commands};
use gridlog_protocol::wire::value::{self, Batch, Stamp};
use gridlog_protocol::{
    ClusterSettings, Epoch, LogFormat, Member, NodeId, Placement, ShardId, Slot, StateMachine,
};
use gridlog_replica::SourceShard;
use gridlog_storage::Fs;
use gridlog_storage::frame::{BadFrame, Format};
use serde::Deserialize;

use crate::Error;
use crate::format_2::Grid;

pub const JOURNAL: Format = Format { kind: *b"glbackup", version: 1 };

/// Converts the parts of one backup to the present formats.
#[derive(Clone, Copy)]
pub struct Upgrade {
    /// What the old cluster's replicas are taken to have run with. That release kept the session
    /// TTL in `cluster.toml` and not in the log, and a replay with another gives other results.
    pub settings: ClusterSettings,
}

impl Upgrade {
    /// `config` is the copy of `cluster.toml` that the backup holds. It belonged to whoever took
    /// the backup, and need not be the same as the replicas'.
    pub fn new(config: &Config) -> Upgrade {
        let mut settings = ClusterSettings::INITIAL;
        if let Some(seconds) = config.tuning.session_ttl_s {
            // No log is this old, so a longer TTL would give the same results.
            settings.session_ttl_ms = seconds.min(u32::MAX.into()) * 1000;
        }
        Upgrade { settings }
    }

    /// Converts the files that `shard` has received, before it loads them. Partitions' snapshots
    /// carry their own version, and are converted as they are read.
    pub fn checkpoint<S: StateMachine, F: Fs>(
        self,
        shard: &mut SourceShard<S, F>,
        first: &gridlog_protocol::Membership,
    ) -> io::Result<()> {
        shard.upgrade_manifest(genesis(first), |old: GlobalState| old.upgrade(self.settings))
    }

    /// Fails if the replay refused commands that a longer session TTL might have let run.
    pub fn check_ttl_refused_nothing(
        self,
        shard: ShardId,
        replayed: &gridlog_execution::GlobalState,
    ) -> Result<(), Error> {
        let ttl_s = self.settings.session_ttl().as_secs();
        match late_commands(replayed) {
            0 => Ok(()),
            commands => Err(Error::TtlInDoubt { ttl_s, commands, shard }),
        }
    }

    pub fn journal(self, part: &[u8]) -> Result<Vec<value::Value>, BadFrame> {
        let old: Vec<Value> = JOURNAL.decode(part)?;
        Ok(old.into_iter().map(|value| value.upgrade(self.settings)).collect())
    }
}

#[derive(Deserialize)]
struct Value {
    stamp: Stamp,
    body: Body,
}

#[derive(Deserialize)]
enum Body {
    Batches(Vec<Batch>),
    Reconfigure(Box<Membership>),
}

#[derive(Deserialize)]
struct Membership {
    epoch: Epoch,
    since: Slot,
    nodes: BTreeMap<NodeId, Member>,
    next_id: NodeId,
    grid: Grid,
    placement: Placement,
    plain: bool,
}

impl Value {
    fn upgrade(self, settings: ClusterSettings) -> value::Value {
        let body = match self.body {
            Body::Batches(batches) => value::Body::Batches(batches),
            Body::Reconfigure(old) => value::Body::Reconfigure(Arc::new(old.upgrade(settings))),
        };
        value::Value { stamp: self.stamp, body }
    }
}

impl Membership {
    fn upgrade(self, settings: ClusterSettings) -> gridlog_protocol::Membership {
        let Membership { epoch, since, nodes, next_id, grid, placement, plain } = self;
        // Only a leader uses this field, and a replay has no leader.
        let next_shard = ShardId::default();
        gridlog_protocol::Membership {
            format: LogFormat::V3,
            log: None,
            epoch,
            since,
            nodes,
            next_id,
            next_shard,
            grid: grid.upgrade(),
            placement,
            plain,
            settings,
            former_names: Default::default(),
            aliases: Default::default(),
            flags: Default::default(),
            moved: Default::default(),
            copies: None,
            healing: Default::default(),
        }
    }
}
