//! The header of a partition's snapshot, as release 0.1 encoded it.
//!
//! It does not name the tenants of results and queued commands. A restore ends every session, so it
//! does not matter who is charged.

use std::collections::BTreeMap;

use gridlog_protocol::codec::{self, Malformed};
use gridlog_protocol::wire::value::ReplyTo;
use gridlog_protocol::{
    ClientId, Growth, LogFormat, Moment, NodeId, PartitionId, Position, Principal, Seq, Slot,
};
use serde::{Deserialize, Serialize};

use super::transactions::{Participation, Queue};
use crate::feed::{Changes, ChangesByTopic};
use crate::partition::{self, Point};
use crate::session::window::ResultLimit;

pub(crate) fn upgrade_header(
    header: &[u8],
) -> Result<(PartitionId, Point, partition::Ledger), Malformed> {
    let (id, point, old) = codec::decode::<(PartitionId, Point, Ledger)>(header)?;
    let has_queue = !old.queue.is_empty() || !old.outbox.is_empty();
    let commands = old.queue.into_iter().map(|(arrival, bytes, it)| (arrival.upgrade(), bytes, it));
    let ledger = partition::Ledger {
        results: codec::decode(&codec::encode(&old.results))?,
        changes: old.changes.map(|it| ChangesByTopic::of_one(id, it)).unwrap_or_default(),
        release_0_1: has_queue.then(|| Box::new(Queue::new(commands.collect(), old.outbox))),
        ..partition::Ledger::default()
    };
    Ok((id, point, ledger))
}

#[derive(Deserialize)]
struct Ledger {
    results: BTreeMap<ClientId, Window>,
    queue: Vec<(Arrival, Vec<u8>, Option<Participation>)>,
    _queue_bytes: usize,
    outbox: BTreeMap<Position, Vec<u8>>,
    changes: Option<Changes>,
}

/// It decodes from the old encoding, and encodes to the present one.
#[derive(Serialize, Deserialize)]
struct Window {
    floor: Seq,
    kept: Vec<(Seq, Vec<u8>)>,
    newest: Option<Vec<Seq>>,
    #[serde(skip_deserializing)]
    tenant: Principal,
}

#[derive(Deserialize)]
struct Arrival {
    slot: Slot,
    at: (Position, u32, u64, u64, Growth),
    client: ClientId,
    seq: Seq,
    floor: Seq,
    responder: NodeId,
    reply_to: ReplyTo,
    watched: bool,
}

impl Arrival {
    fn upgrade(self) -> partition::Arrival {
        let Arrival { slot, at, client, seq, floor, responder, reply_to, watched } = self;
        let (position, width, log_ms, wall_ms, growth) = at;
        let format = LogFormat::V1;
        partition::Arrival {
            slot,
            at: Moment { growth, format, ..Moment::new(position, width, log_ms, wall_ms) },
            client,
            tenant: Principal::default(),
            seq,
            floor,
            responder,
            reply_to,
            watched,
            result_limit: ResultLimit::Count,
        }
    }
}
