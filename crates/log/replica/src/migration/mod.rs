//! Migration: the transfer of partitions between shards, and of the global state to a new shard.
//!
//! The destination pulls. Its [`import`] side requests pending partitions from a replica that holds
//! them, whose [`export`] side sends a *chunk* of snapshots taken from memory. [`chunk`] builds and
//! installs chunks in the executor. [`statistics`] measures partitions so that migrations can be
//! planned, and [`release_memory`] returns memory to the system afterwards.
//!
//! A transfer keeps no durable state. An interrupted request is made again, and a replica counts as
//! a copy of the partitions only once a checkpoint has saved them all.

mod chunk;
mod export;
mod fetch;
mod import;
pub(crate) mod release_memory;
pub(crate) mod statistics;

use bytes::Bytes;
use gridlog_protocol::wire::message::{Message, ToReplica};
use gridlog_protocol::wire::migration::{Migration, Wanted};
use gridlog_protocol::wire::status::Weights;
use gridlog_protocol::{Context, NodeId, ShardId, Slot, Ticket};

pub(crate) use self::export::Exporter;
pub(crate) use self::import::Importer;
use crate::role::{JobContext, Replica};

/// Encoded state for another replica: some partitions, or the global state.
#[derive(Clone, Debug)]
pub struct Chunk {
    /// Nothing in the chunk reflects a later slot than this.
    pub through: Slot,
    pub bytes: Bytes,
    pub piece_bytes: u32,
}

/// Migration work for the executor. It runs in order with the jobs that change the disk.
#[derive(Clone, Debug)]
pub enum Task {
    /// Works out which partitions are pending. Reports `Needs`.
    Review,
    /// Builds a chunk. Reports `Exported`.
    Export { id: Ticket, wanted: Wanted },
    /// Installs whatever part of a chunk of partitions is still useful. Reports `Imported` or
    /// `Undecodable`.
    Import(Bytes),
    /// Replaces the whole checkpoint with a chunk that holds the global state. A load must follow.
    StartFrom(Bytes),
    /// Measures the partitions. Reports `Weighed`.
    Weigh,
    /// Checks that the partitions' snapshots can be decoded. Reports `Tested`.
    TestMemory,
}

#[derive(Clone, Debug)]
pub enum Report {
    /// What to request next, and from which shard.
    Needs(Option<(ShardId, Wanted)>),
    Exported {
        id: Ticket,
        chunk: Option<Chunk>,
    },
    Imported,
    /// The chunk is bad, for this reason. The partitions before the bad one have been installed.
    Undecodable(String),
    /// What is wrong with the state in memory, if anything.
    Tested(Option<String>),
    /// The heaviest partitions, and the sum of the rest, with the work done since the last report.
    Weighed(Weights),
}

/// The progress of importing the partitions that are migrating to this shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PendingImports {
    /// The last slot at which the shard began to receive the records of new partitions.
    pub began: Slot,
    /// Some of those partitions have not arrived yet.
    pub has_pending: bool,
    /// The shard already holds a partition that has not arrived, so this replica cannot serve.
    pub is_lacking: bool,
}

impl Replica {
    pub(crate) fn on_migration(&mut self, from: NodeId, migration: Migration, cx: &mut JobContext) {
        match migration {
            Migration::Order { order, .. } | Migration::Pull { order, .. } if !self.is_sound() => {
                send(from, Migration::Unable { order }, cx);
            }
            Migration::Order { order, wanted } => self.exporter.on_order(from, order, wanted, cx),
            Migration::Pull { order, offset } => self.exporter.on_pull(from, order, offset, cx),
            Migration::Undecodable if self.is_sound() => self.doubts.on_undecodable(cx),
            answer => self.importer.on_answer(from, answer, cx),
        }
    }

    pub(crate) fn on_report(&mut self, report: Report, cx: &mut Context) {
        match report {
            Report::Needs(needs) => self.importer.on_needs(needs, cx),
            Report::Exported { id, chunk } => self.exporter.on_exported(id, chunk, cx),
            Report::Imported => {
                self.importer.on_imported(cx);
                self.submitter.on_loaded();
            }
            Report::Undecodable(why) => {
                self.importer.on_undecodable(&why, cx);
                self.submitter.on_loaded();
            }
            Report::Tested(fault) => self.doubts.on_tested(fault),
            Report::Weighed(weights) => self.statistics.on_weighed(weights, cx),
        }
    }
}

fn send(to: NodeId, migration: Migration, cx: &mut Context) {
    cx.send(to, Message::Replica(ToReplica::Migration(migration)));
}
