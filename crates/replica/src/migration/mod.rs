//! State that passes between shards: partitions on the move, and the common state for a new shard.
//!
//! A replica that awaits partitions orders them from a replica that holds them, which packs a
//! *parcel* of images from memory. Nothing here is durable or needs to be: an order that is cut
//! short is placed again, and a replica counts as a copy only once a compaction has saved it all.

mod chunk;
mod export;
mod import;
pub(crate) mod release_memory;
pub(crate) mod statistics;

use bytes::Bytes;
use gridlog_protocol::wire::message::{Message, ToReplica};
use gridlog_protocol::wire::migration::{Migration, Wanted};
use gridlog_protocol::wire::status::Weight;
use gridlog_protocol::{Context, NodeId, PartitionId, ShardId, Slot, Ticket};

pub(crate) use self::export::Exporter;
pub(crate) use self::import::Importer;
use crate::role::{JobContext, Replica};

#[derive(Clone, Debug)]
pub struct Chunk {
    /// Nothing in it is as of a later slot.
    pub through: Slot,
    pub bytes: Bytes,
    pub piece_bytes: u32,
}

/// Work on the lanes' partitions, done in order with the jobs that change the disk.
#[derive(Clone, Debug)]
pub enum Task {
    /// Ends in `Needs`.
    Review,
    /// Ends in `Exported`.
    Export { id: Ticket, wanted: Wanted },
    /// Takes in whatever part of a parcel of partitions is still of use. Ends in `Imported`.
    Import(Bytes),
    /// Replaces the whole checkpoint with a parcel of the common state. A load must follow.
    StartFrom(Bytes),
    /// Ends in `Weighed`.
    Weigh,
}

#[derive(Clone, Debug)]
pub enum Report {
    /// What to order next, and from which shard.
    Needs(Option<(ShardId, Wanted)>),
    Exported {
        id: Ticket,
        chunk: Option<Chunk>,
    },
    Imported,
    /// The heaviest partitions, and the sum of the rest, with the work done since the last report.
    Weighed {
        heaviest: Vec<(PartitionId, Weight)>,
        rest: Weight,
    },
}

/// How the lanes stand to the partitions that have been moved to their shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PendingImports {
    /// The last slot at which the shard began to follow partitions.
    pub began: Slot,
    /// Some have yet to arrive...
    pub has_pending: bool,
    /// ...and the shard holds some of those by now.
    pub is_lacking: bool,
}

impl Replica {
    pub(crate) fn on_migration(&mut self, from: NodeId, migration: Migration, cx: &mut JobContext) {
        match migration {
            Migration::Order { order, .. } | Migration::Pull { order, .. }
                if !self.may_be_copied() =>
            {
                send(from, Migration::Unable { order }, cx);
            }
            Migration::Order { order, wanted } => self.exporter.on_order(from, order, wanted, cx),
            Migration::Pull { order, offset } => self.exporter.on_pull(from, order, offset, cx),
            answer => self.importer.on_answer(answer, cx),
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
            Report::Weighed { heaviest, rest } => self.statistics.on_weighed(heaviest, rest, cx),
        }
    }
}

fn send(to: NodeId, migration: Migration, cx: &mut Context) {
    cx.send(to, Message::Replica(ToReplica::Migration(migration)));
}
