//! Machines that each send and receive through one thread of limited speed, which stalls when its host does.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use gridlog_protocol::wire::message::{Found, Message, ToAcceptor, ToProxy, ToReplica};
use gridlog_protocol::wire::value::Batch;
use gridlog_protocol::{NodeId, Time};

/// What any message costs that thread.
const PACKET: Duration = Duration::from_micros(12);

pub struct Uplinks {
    pub machine_of: BTreeMap<NodeId, usize>,
    pub machines: Vec<Uplink>,
    /// What each byte of a logged record costs.
    pub record_byte: Duration,
}

#[derive(Default)]
pub struct Uplink {
    /// In order of time.
    pub stalls: Vec<Range<Time>>,
    /// When it will have sent all that it has been given.
    free_at: Time,
    pub busy: Duration,
}

impl Uplinks {
    /// When a message has left its machine. Bulky ones leave in order, and the others overtake them.
    /// Receiving one costs as much, which delays only what the receiver sends.
    pub fn transmit(&mut self, from: NodeId, to: NodeId, message: &Message, now: Time) -> Time {
        let machine = self.machine_of[&from];
        if machine == self.machine_of[&to] {
            return now;
        }
        let work = PACKET + self.record_byte * record_bytes(message) as u32;
        let sent = self.machines[machine].send(work, now);
        self.machines[self.machine_of[&to]].send(work, now);
        if message.is_bulky() { sent } else { now }
    }
}

impl Uplink {
    fn send(&mut self, work: Duration, now: Time) -> Time {
        let begins = now.max(self.free_at);
        let mut ends = begins + work;
        for stall in &self.stalls[self.stalls.partition_point(|it| it.end <= begins)..] {
            if stall.start >= ends {
                break;
            }
            ends = ends + stall.end.since(stall.start.max(begins));
        }
        (self.free_at, self.busy) = (ends, self.busy + work);
        ends
    }
}

/// Headers do not count, since a simulated slot has a hundredth of a real one's records.
fn record_bytes(message: &Message) -> usize {
    let of = |batches: &[Batch]| -> usize {
        batches.iter().flat_map(|it| &it.by_shard).map(|it| it.commands.len()).sum()
    };
    match message {
        Message::Proxy(ToProxy::Submit { batch, .. }) => of(std::slice::from_ref(batch)),
        Message::Acceptor(ToAcceptor::Payload { batches, .. })
        | Message::Acceptor(ToAcceptor::Deposit { batches, .. })
        | Message::Replica(ToReplica::Payload { batches, .. }) => of(batches),
        Message::Acceptor(ToAcceptor::Accept { vote, .. }) => of(vote.value.batches()),
        Message::Replica(ToReplica::Chosen { value, .. }) => of(value.batches()),
        Message::Found(_, Found::Votes { votes, .. }) => {
            votes.iter().map(|it| of(it.value.batches())).sum()
        }
        _ => 0,
    }
}
