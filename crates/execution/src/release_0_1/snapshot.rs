//! The header of a partition's snapshot, as release 0.1 encoded it.
//!
//! It differs from the present one in not naming the tenants of results and queued commands, nor
//! the latter's limit on results. A restore ends every session, so it does not matter who is
//! charged.

use std::collections::BTreeMap;

use gridlog_protocol::codec::{self, Malformed};
use gridlog_protocol::wire::value::ReplyTo;
use gridlog_protocol::{
    ClientId, Moment, NodeId, PartitionId, Position, Principal, Rules, Seq, Slot,
};
use serde::{Deserialize, Serialize};

use crate::feed::Changes;
use crate::partition::Point;
use crate::session::window::ResultLimit;
use crate::transaction::vote::Participation;

/// Gives the same header in the present encoding.
pub(crate) fn upgrade_header(header: &[u8]) -> Result<Vec<u8>, Malformed> {
    codec::decode::<(PartitionId, Point, Ledger)>(header).map(|old| codec::encode(&old))
}

#[derive(Serialize, Deserialize)]
struct Ledger {
    results: BTreeMap<ClientId, Window>,
    queue: Vec<(Arrival, Vec<u8>, Option<Participation>)>,
    queue_bytes: usize,
    outbox: BTreeMap<Position, Vec<u8>>,
    changes: Option<Changes>,
}

#[derive(Serialize, Deserialize)]
struct Window {
    floor: Seq,
    kept: Vec<(Seq, Vec<u8>)>,
    newest: Option<Vec<Seq>>,
    #[serde(skip_deserializing)]
    tenant: Principal,
}

#[derive(Serialize, Deserialize)]
struct Arrival {
    slot: Slot,
    #[serde(deserialize_with = "moment")]
    at: Moment,
    client: ClientId,
    #[serde(skip_deserializing)]
    tenant: Principal,
    seq: Seq,
    floor: Seq,
    responder: NodeId,
    reply_to: ReplyTo,
    watched: bool,
    #[serde(skip_deserializing, default = "count_only")]
    result_limit: ResultLimit,
}

fn count_only() -> ResultLimit {
    ResultLimit::Count
}

fn moment<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Moment, D::Error> {
    let (position, width, log_ms, wall_ms, growth) = Deserialize::deserialize(from)?;
    Ok(Moment { growth, rules: Rules::Release01, ..Moment::new(position, width, log_ms, wall_ms) })
}
