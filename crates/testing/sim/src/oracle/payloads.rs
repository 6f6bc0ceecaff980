//! Holds the messages of the short path to what their names stand for.

use std::collections::BTreeMap;

use gridlog_protocol::wire::assignment::{Assignment, PayloadId};
use gridlog_protocol::wire::message::{Message, ToAcceptor, ToLeader, ToProxy, ToReplica};
use gridlog_protocol::wire::value::Batch;
use gridlog_protocol::{Ballot, NodeId, ShardId, Slot};

use super::{Log, Verdict, require};

/// What was first sent under each name. Messages within one node are never seen here.
#[derive(Default)]
pub struct Payloads {
    /// Whole, or cut down to one shard.
    contents: BTreeMap<(PayloadId, Option<ShardId>), Vec<Batch>>,
    assignments: BTreeMap<(Slot, Ballot), Assignment>,
}

impl Payloads {
    pub fn on_send(&mut self, from: NodeId, to: NodeId, message: &Message, log: &Log) -> Verdict {
        let named = |&ticket| PayloadId { proxy: from, ticket };
        match message {
            Message::Acceptor(
                ToAcceptor::Payload { ticket, batches } | ToAcceptor::Deposit { ticket, batches },
            ) => self.on_content(named(ticket), None, batches),
            Message::Replica(ToReplica::Payload { ticket, batches }) => {
                self.on_content(named(ticket), Some(log.shard_of(to)), batches)
            }
            Message::Acceptor(ToAcceptor::Assign { assignment, .. }) => {
                self.on_assigned(assignment)
            }
            Message::Proxy(ToProxy::Voted(vote)) => self.on_voted(vote, log),
            Message::Replica(ToReplica::Voted { votes, .. })
            | Message::Leader(ToLeader::Voted(votes)) => {
                votes.iter().try_for_each(|vote| self.on_voted(vote, log))
            }
            _ => Ok(()),
        }
    }

    fn on_content(&mut self, id: PayloadId, shard: Option<ShardId>, batches: &[Batch]) -> Verdict {
        let first = self.contents.entry((id, shard)).or_insert_with(|| batches.to_vec());
        require!(Agreement, first == batches, "{id:?} names both {first:?} and {batches:?}");
        Ok(())
    }

    fn on_assigned(&mut self, it: &Assignment) -> Verdict {
        let first = self.assignments.entry((it.slot, it.ballot())).or_insert(*it);
        require!(Agreement, first == it, "one ballot made both {first:?} and {it:?}");
        Ok(())
    }

    /// The vote on the disk must be for the value that a replica would put together.
    fn on_voted(&mut self, vote: &Assignment, log: &Log) -> Verdict {
        self.on_assigned(vote)?;
        let Some(value) = log.proposal(vote.slot, vote.ballot()) else { return Ok(()) };
        require!(Agreement, value.stamp == vote.stamp, "{vote:?} was announced for {value:?}");
        self.on_content(vote.payload, None, value.batches())
    }
}
