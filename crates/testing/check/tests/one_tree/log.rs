//! Stands in for everything between the clients and the lanes. It delays, reorders, repeats and
//! drops requests, votes, messages and replies.

use std::collections::BTreeMap;

use gridlog_execution::{Output, Submission};
use gridlog_protocol::wire::addressed::Addressed;
use gridlog_protocol::wire::builder::BatchBuilder;
use gridlog_protocol::wire::value::{Body, Broadcast, Command, ReplyTo, Stamp, Value};
use gridlog_protocol::*;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::shards::{Shards, TENANT, replica_of};
use crate::spy::Reports;

/// A vote or a message is submitted again after about this many slots.
const REPEAT_EVERY_SLOTS: u64 = 8;

#[derive(Clone, Copy, Debug, Default)]
pub struct Faults {
    pub loss: f64,
    pub repetition: f64,
    /// Most things take up to this many slots longer than they must. One in fifty takes ten times that.
    pub delay_slots: u64,
}

#[derive(Clone, Debug)]
pub enum Request {
    OpenSession,
    Read(PartitionId, Vec<u8>),
    LoggedRead(Participants, Vec<u8>),
    Write { client: ClientId, seq: Seq, floor: Seq, route: Route, width: u32, command: Vec<u8> },
}

#[derive(Clone)]
enum Packet {
    /// These two carry the epoch in which they were addressed.
    Request(ReplyTo, Request, Epoch),
    Submission(Submission, Epoch),
    /// Encoded responses.
    Replies(ConnId, Vec<u8>),
}

pub struct Log {
    pub shards: Shards,
    pub faults: Faults,
    rng: SmallRng,
    clock_ms: u64,
    /// By the slot in which they arrive, and then in a random order.
    packets: BTreeMap<(Slot, u64), Packet>,
}

/// What one slot brought about.
pub struct Turn {
    pub reports: Reports,
    pub replies: Vec<(ConnId, Vec<u8>)>,
}

impl Log {
    pub fn new(shards: Shards, rng: SmallRng) -> Log {
        Log { shards, faults: Faults::default(), rng, clock_ms: 0, packets: BTreeMap::new() }
    }

    pub fn now(&self) -> Time {
        Time(self.clock_ms * 1000)
    }

    pub fn send(&mut self, conn: ConnId, tag: Tag, request: Request) {
        let reply_to = ReplyTo { unbatcher: NodeId(100), conn, tag };
        self.carry(Packet::Request(reply_to, request, self.shards.membership.epoch));
    }

    /// Logs one slot, `elapsed_ms` after the last.
    pub fn turn(&mut self, elapsed_ms: u64) -> Turn {
        self.clock_ms += elapsed_ms;
        let (mut batch, mut out, mut replies) = Default::default();
        let later = self.packets.split_off(&(self.shards.slot.next(), 0));
        for packet in std::mem::replace(&mut self.packets, later).into_values() {
            self.arrive(packet, &mut batch, &mut out, &mut replies);
        }
        let body = Body::Batches(vec![batch.seal(replica_of)]);
        let reports = self.shards.apply(Value { stamp: self.stamp(true), body }, &mut out);
        if self.shards.slot.0.is_multiple_of(REPEAT_EVERY_SLOTS) {
            let through = Slot(self.shards.slot.0 - REPEAT_EVERY_SLOTS);
            self.shards.repeat_submissions(through, &mut out);
        }
        self.collect(out);
        Turn { reports, replies }
    }

    /// Begins a new epoch, in which the addressed records that are on their way have no effect.
    pub fn reconfigure(&mut self) {
        self.shards.membership.epoch.0 += 1;
        let (membership, mut out) = (self.shards.membership.clone(), Output::default());
        for value in [Value::reconfigure(membership.into()), Value::no_op(self.stamp(false))] {
            assert!(self.shards.apply(value, &mut out).executions.is_empty());
        }
        self.collect(out);
    }

    fn stamp(&self, has_clock: bool) -> Stamp {
        let ballot = Ballot { round: 1, ..Ballot::default() };
        Stamp { ballot, clock: has_clock.then(|| self.now()), wall_ms: (1 << 40) + self.clock_ms }
    }

    fn collect(&mut self, mut out: Output) {
        for submission in out.take_submissions() {
            self.carry(Packet::Submission(submission, self.shards.membership.epoch));
        }
        for (_, mut replies) in out.take_replies() {
            for (conn, length) in replies.runs {
                self.carry(Packet::Replies(conn, replies.bytes.split_to(length as usize).into()));
            }
        }
    }

    fn carry(&mut self, packet: Packet) {
        let Faults { loss, repetition, delay_slots } = self.faults;
        let copies =
            !self.rng.random_bool(loss) as usize + self.rng.random_bool(repetition) as usize;
        for packet in std::iter::repeat_n(packet, copies) {
            let longest = if self.rng.random_ratio(1, 50) { 10 * delay_slots } else { delay_slots };
            let slot = Slot(self.shards.slot.0 + self.rng.random_range(0..=longest));
            self.packets.insert((slot, self.rng.random()), packet);
        }
    }

    fn arrive(
        &mut self,
        packet: Packet,
        batch: &mut BatchBuilder,
        out: &mut Output,
        replies: &mut Vec<(ConnId, Vec<u8>)>,
    ) {
        match packet {
            Packet::Replies(conn, bytes) => replies.push((conn, bytes)),
            Packet::Request(reply_to, Request::Read(partition, query), _) => {
                self.shards.read(partition, reply_to, &query, out);
            }
            Packet::Request(reply_to, request, epoch) => self.log(reply_to, &request, epoch, batch),
            Packet::Submission(it, epoch) => {
                let placement = &self.shards.membership.placement;
                it.push_into(batch, placement, epoch);
            }
        }
    }

    fn log(&self, reply_to: ReplyTo, request: &Request, epoch: Epoch, batch: &mut BatchBuilder) {
        let (placement, principal) = (&self.shards.membership.placement, TENANT);
        match *request {
            Request::Read(..) => unreachable!("a read is not logged"),
            Request::OpenSession => {
                let responder = replica_of(ShardId(0));
                batch.push_broadcast(&Broadcast::OpenSession { reply_to, responder, principal });
            }
            Request::LoggedRead(ref to, ref query) => {
                let record = Addressed::Read { partitions: to.clone(), principal, reply_to, query };
                batch.push_addressed(to, &record, placement, epoch);
            }
            Request::Write { client, seq, floor, ref route, width, ref command } => {
                let command =
                    Command { reply_to, principal, client, seq, floor, width, bytes: command };
                match route {
                    Route::One(id) => batch.push_command(placement.shard_of(*id), *id, command),
                    Route::Many(to) => {
                        let record = Addressed::Transaction { participants: to.clone(), command };
                        batch.push_addressed(to, &record, placement, epoch);
                    }
                }
            }
        }
    }
}
