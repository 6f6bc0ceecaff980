//! Reads the backups of log format 2, in which a membership had no roster and no former names.
//!
//! Both are about the nodes of the cluster, and a restore has none of those. So they are left
//! empty, and a manifest goes on storing its membership in this form.

use std::collections::BTreeMap;
use std::sync::Arc;

use gridlog_protocol::wire::value::{self, Batch, Stamp};
use gridlog_protocol::{
    ClusterSettings, Epoch, Incarnation, LogFormat, LogId, Member, NodeId, Placement, ShardId, Slot,
};
use gridlog_storage::frame::{BadFrame, Format};
use serde::{Deserialize, Serialize};

use crate::manifest;

const JOURNAL: Format = Format { version: 2, ..manifest::JOURNAL };

/// The format of a journal part that is not of release 0.1: this one, or else the present one.
pub fn format_of(part: &[u8]) -> Format {
    if is_format_of(part) { JOURNAL } else { manifest::JOURNAL }
}

/// Whether a journal part is of this format, and so must be replayed under its rules.
pub fn is_format_of(part: &[u8]) -> bool {
    JOURNAL.split(part).is_ok()
}

/// Decodes a journal part of either format.
pub fn journal(part: &[u8]) -> Result<Vec<value::Value>, BadFrame> {
    if !is_format_of(part) {
        return manifest::JOURNAL.decode(part);
    }
    let old: Vec<Value> = JOURNAL.decode(part)?;
    Ok(old.into_iter().map(Value::upgrade).collect())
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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Membership {
    log: Option<LogId>,
    epoch: Epoch,
    since: Slot,
    nodes: BTreeMap<NodeId, Member>,
    next_id: NodeId,
    next_shard: ShardId,
    grid: Grid,
    placement: Placement,
    plain: bool,
    settings: ClusterSettings,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Grid {
    columns: Vec<Vec<NodeId>>,
    write_quorum: usize,
    seated: BTreeMap<NodeId, (Epoch, Incarnation)>,
    known_runs: BTreeMap<NodeId, Incarnation>,
}

impl Value {
    fn upgrade(self) -> value::Value {
        let body = match self.body {
            Body::Batches(batches) => value::Body::Batches(batches),
            Body::Reconfigure(old) => value::Body::Reconfigure(Arc::new(old.upgrade())),
        };
        value::Value { stamp: self.stamp, body }
    }
}

impl Membership {
    pub fn without_roster(present: &gridlog_protocol::Membership) -> Membership {
        let gridlog_protocol::Membership {
            log,
            epoch,
            since,
            nodes,
            next_id,
            next_shard,
            grid,
            placement,
            plain,
            settings,
            format: _,
            former_names: _,
            aliases: _,
            flags: _,
            moved: _,
            copies: _,
            healing: _,
        } = present.clone();
        let gridlog_protocol::Grid { columns, write_quorum, seated, known_runs, roster: _ } = grid;
        let grid = Grid { columns, write_quorum, seated, known_runs };
        Membership {
            log,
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

    pub fn upgrade(self) -> gridlog_protocol::Membership {
        gridlog_protocol::Membership {
            format: LogFormat::V3,
            log: self.log,
            epoch: self.epoch,
            since: self.since,
            nodes: self.nodes,
            next_id: self.next_id,
            next_shard: self.next_shard,
            grid: self.grid.upgrade(),
            placement: self.placement,
            plain: self.plain,
            settings: self.settings,
            former_names: Default::default(),
            aliases: Default::default(),
            flags: Default::default(),
            moved: Default::default(),
            copies: None,
            healing: Default::default(),
        }
    }
}

impl Grid {
    pub fn upgrade(self) -> gridlog_protocol::Grid {
        let Grid { columns, write_quorum, seated, known_runs } = self;
        let roster = Default::default();
        gridlog_protocol::Grid { columns, write_quorum, seated, known_runs, roster }
    }
}
