//! What is going to happen, in order of time.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

use gridlog_protocol::wire::frontend::Admin;
use gridlog_protocol::wire::message::Envelope;
use gridlog_protocol::{ConnId, NodeId, Time};

use crate::node::{Ending, Task};

#[derive(Debug)]
pub enum Event {
    Arrival(NodeId, Packet),
    /// Void unless the node is still in this run.
    Task(NodeId, RunNumber, Task),
    Stop(NodeId, RunNumber, Ending),
    /// The process of this node has ended, and so have its other members.
    StopSiblings(NodeId, Ending),
    Start(NodeId),
    /// The other program that filled the node's disk deletes its files.
    FreeSpace(NodeId),
    /// Bytes for a client, or `None` for a reset.
    ToClient(ConnId, Option<Vec<u8>>),
    WakeClient(usize),
    Submit(usize),
    Fault,
    /// A fault for a node that has just done something delicate.
    Ambush(NodeId),
    /// The operator takes the next step with the shards.
    Reshard,
    /// The next step towards reviving a past grid.
    SteerTowardsRevival,
    /// The old processes of replaced machines reach other nodes than before, or end.
    OldProcessesStir,
    /// Time to look at how the nodes are doing.
    Inspect,
}

/// Counts a node's starts.
pub type RunNumber = u32;

#[derive(Debug)]
pub enum Packet {
    /// A message from this node, and the pulse that shares its packet, if one does.
    Message(NodeId, Vec<u8>, Option<Box<Envelope>>),
    LinkDown(NodeId),
    /// Bytes from a client, or `None` when it hangs up.
    FromClient(ConnId, Option<Vec<u8>>),
    Order(Admin),
}

#[derive(Default)]
pub struct Agenda {
    items: BinaryHeap<Item>,
    added: u64,
}

struct Item {
    /// Ties go to the one that was added first.
    rank: (Time, u64),
    event: Event,
}

impl Agenda {
    pub fn add(&mut self, at: Time, event: Event) {
        self.added += 1;
        self.items.push(Item { rank: (at, self.added), event });
    }

    pub fn pop(&mut self) -> Option<(Time, Event)> {
        self.items.pop().map(|item| (item.rank.0, item.event))
    }

    pub fn pop_before(&mut self, end: Time) -> Option<(Time, Event)> {
        self.items.peek().filter(|item| item.rank.0 < end)?;
        self.pop()
    }

    /// Takes out the events that `is_wanted` picks, in order.
    pub fn take(&mut self, is_wanted: impl Fn(&Event) -> bool) -> Vec<(Time, Event)> {
        let items = std::mem::take(&mut self.items).into_sorted_vec().into_iter().rev();
        let (wanted, rest): (Vec<_>, Vec<_>) = items.partition(|item| is_wanted(&item.event));
        self.items = rest.into();
        wanted.into_iter().map(|item| (item.rank.0, item.event)).collect()
    }
}

impl Ord for Item {
    fn cmp(&self, other: &Item) -> Ordering {
        other.rank.cmp(&self.rank)
    }
}

impl PartialOrd for Item {
    fn partial_cmp(&self, other: &Item) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Item {
    fn eq(&self, other: &Item) -> bool {
        self.rank == other.rank
    }
}

impl Eq for Item {}
