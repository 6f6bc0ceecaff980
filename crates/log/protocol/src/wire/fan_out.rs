//! The messages by which relays pass the log on to the replicas of a large cluster.

use serde::{Deserialize, Serialize};

use super::message::{Envelope, Message, ToReplica};
use crate::{Epoch, LogId, NodeId, ShardId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FanOut {
    /// From a proxy or an acceptor to a relay: give each of these replicas its part of the
    /// [news](ToReplica::is_news).
    Forward { to: Vec<NodeId>, news: ToReplica },
    /// From a relay to a replica, in the order in which the relay got them.
    Forwarded(Vec<Forwarded>),
    /// From a relay, now and then: its messages do not get through to these replicas.
    Unreachable(Vec<NodeId>),
    /// From a replica to its relay: a read is waiting for the log, so hold nothing back for so many holds.
    Hurry { holds: u8 },
}

/// A message as its origin would have sent it to one replica.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Forwarded {
    pub origin: NodeId,
    pub log: Option<LogId>,
    pub epoch: Epoch,
    pub news: ToReplica,
}

impl Forwarded {
    pub fn into_envelope(self) -> Envelope {
        Envelope { log: self.log, epoch: self.epoch, message: Message::Replica(self.news) }
    }
}

impl ToReplica {
    /// Whether it is a payload, a vote or a chosen value. Every replica is sent those, and relays
    /// pass on nothing else.
    pub fn is_news(&self) -> bool {
        matches!(
            self,
            ToReplica::Payload { .. } | ToReplica::Voted { .. } | ToReplica::Chosen { .. }
        )
    }

    /// The same message with the records of only the shards that are `is_wanted`.
    pub fn for_shards(&self, is_wanted: impl Fn(ShardId) -> bool) -> ToReplica {
        match *self {
            ToReplica::Payload { ticket, ref batches } => {
                let batches = batches.iter().map(|batch| batch.for_shards(&is_wanted)).collect();
                ToReplica::Payload { ticket, batches }
            }
            ToReplica::Chosen { epoch, slot, ref value, committed } => {
                ToReplica::Chosen { epoch, slot, value: value.for_shards(is_wanted), committed }
            }
            _ => self.clone(),
        }
    }
}
