//! What is going to happen, in order of time.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

use gridlog_protocol::frontend::Admin;
use gridlog_protocol::{ConnId, NodeId, Time};

use crate::node::{Ending, Task};

#[derive(Debug)]
pub enum Event {
    Arrival(NodeId, Packet),
    /// Void unless the node is still in this run.
    Task(NodeId, RunNumber, Task),
    Stop(NodeId, RunNumber, Ending),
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
    /// Time to look at how the nodes are doing.
    Inspect,
}

/// Counts a node's starts.
pub type RunNumber = u32;

#[derive(Debug)]
pub enum Packet {
    Message(NodeId, Vec<u8>),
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
