//! The log's values as release 0.1 wrote them, so that its backups can still be restored.
//!
//! That release kept the session TTL in `cluster.toml`. Its journal is replayed with the value in
//! the copy of that file which the backup holds.

use std::collections::BTreeMap;
use std::sync::Arc;

use gridlog_cluster::Config;
use gridlog_protocol::value::{self, Batch, Stamp};
use gridlog_protocol::{ClusterSettings, Epoch, Grid, Member, NodeId, Placement, ShardId, Slot};
use gridlog_storage::frame::Format;
use serde::Deserialize;

use crate::manifest;

pub const JOURNAL: Format = Format { version: 1, ..manifest::JOURNAL };

#[derive(Deserialize)]
pub struct Value {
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

/// The settings that the replicas of a cluster with this configuration ran with.
pub fn settings(config: &Config) -> ClusterSettings {
    let mut settings = ClusterSettings::INITIAL;
    if let Some(seconds) = config.tuning.session_ttl_s {
        // No log is this old, so a longer TTL would give the same results.
        settings.session_ttl_ms = seconds.min(u32::MAX.into()) * 1000;
    }
    settings
}

impl Value {
    pub fn upgrade(self, settings: ClusterSettings) -> value::Value {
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
        // Only a leader looks at this, and a restore has none.
        let next_shard = ShardId::default();
        gridlog_protocol::Membership {
            epoch,
            since,
            nodes,
            next_id,
            next_shard,
            grid,
            placement,
            plain,
            settings,
        }
    }
}
