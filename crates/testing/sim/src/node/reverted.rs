//! A process that has been put back to a snapshot, and the pulses by which it finds out.
//!
//! Its connections to other machines have died with its future. So it talks only to its own machine,
//! until it reads the opening of a new connection. Meanwhile it may contradict its future, so the
//! oracle judges neither its messages nor its votes, but only what comes of them elsewhere.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gridlog_protocol::disk::{DiskJob, Record};
use gridlog_protocol::wire::message::{Envelope, Message};
use gridlog_protocol::{Effect, NodeId, Time};

use super::process::{Exit, Process};
use super::{Ending, Node, VOTES, folder_of};
use crate::env::Env;
use crate::oracle::{Verdict, require};

/// Far longer than the gap between two pulses, or than a round trip in fair weather.
const EXCHANGE_PERIOD: Duration = Duration::from_millis(50);
/// A peer that has exchanged messages with a process in this many periods must be able to tell it.
const EXCHANGES_TO_TELL: usize = 4;
/// A real node saves its pulses this often.
const SAVE_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Reverts {
    /// The nodes whose processes have gone back in time, and have not ended since.
    reverted: BTreeSet<NodeId>,
    /// The nodes of their machine that reach each other again when only some of them have restarted.
    pub reconnecting: BTreeSet<NodeId>,
    /// From a snapshot on: the periods in which one node has read an urgent message from another.
    exchanges: Option<BTreeMap<(NodeId, NodeId), BTreeSet<u64>>>,
    has_restarted: bool,
}

impl Reverts {
    pub fn has(&self, node: NodeId) -> bool {
        self.reverted.contains(&node)
    }

    /// Whether messages can pass between the two nodes.
    pub fn links(&self, one: NodeId, other: NodeId) -> bool {
        self.has(one) == self.has(other)
            || [one, other].iter().all(|it| self.reconnecting.contains(it))
    }

    pub fn on_snapshot(&mut self) {
        self.exchanges = Some(BTreeMap::new());
    }

    /// What peers exchange from now on does not count. It is with the machine's new processes, or may be unsaved.
    pub fn on_restart(&mut self) {
        self.has_restarted = true;
    }

    pub fn on_message(&mut self, from: NodeId, to: NodeId, message: &Message, now: Time) {
        if let Some(exchanges) = &mut self.exchanges
            && self.reverted.is_empty()
            && !self.has_restarted
            && !message.is_bulky()
        {
            let period = now.0 / EXCHANGE_PERIOD.as_micros() as u64;
            exchanges.entry((from, to)).or_default().insert(period);
        }
    }

    pub fn on_stopped(&mut self, node: NodeId) {
        self.reverted.remove(&node);
    }

    /// Whether `peer` has known `node` well enough after the snapshot. This asks nothing of the pulses.
    pub fn can_tell(&self, peer: NodeId, node: NodeId) -> bool {
        let periods = |from, to| self.exchanges.as_ref()?.get(&(from, to));
        let both_ways = periods(peer, node).zip(periods(node, peer));
        both_ways.is_some_and(|(one, other)| one.intersection(other).count() >= EXCHANGES_TO_TELL)
    }
}

impl Process {
    /// Reads the pulse behind a message, or one of a connection's opening.
    pub(super) fn read_pulse(&mut self, from: NodeId, pulse: Option<&Envelope>) {
        if let Some(&Envelope { message: Message::Pulse { own, echo }, .. }) = pulse {
            self.pulses.on_pulse(from, own, echo, &self.host.cx);
        }
    }

    pub(super) fn act_on_pulses(&mut self) -> Result<(), Exit> {
        let cx = &self.host.cx;
        if cx.now.since(self.saved_pulses.0) >= SAVE_PERIOD {
            self.saved_pulses = (cx.now, self.pulses.seen(cx));
        }
        self.openings.extend(self.pulses.take_openings(cx));
        self.pulses.known_later_by.map_or(Ok(()), |peer| Err(Exit::Reverted(peer)))
    }
}

impl Node {
    /// Takes the process and the disk of `past`, which is this node as it was `lost` ago. The caller
    /// moves its tasks over.
    pub fn revert_to(&mut self, past: Node, lost: Duration, env: &mut Env) {
        env.trace(format_args!("{} is put back by {lost:?}", self.id));
        let future = self.process.take().expect("only a running machine is reverted");
        future.count_notes(env);
        future.clients.iter().for_each(|&conn| env.send_to_client(conn, None));
        self.log_ends.insert(self.run, env.oracle.log.end());
        self.run += 1;

        let mut process = past.process.expect("as above");
        (process.run, process.next_poll) = (self.run, Time::NEVER);
        process.clock_offset = process.clock_offset.saturating_sub(lost);
        process.wall_offset_ms -= lost.as_millis() as u64;
        process.set_clocks(env);
        std::mem::take(&mut process.clients)
            .into_iter()
            .for_each(|it| process.host.on_client_close(it));
        process.poll_at(env.now, env);
        (self.process, self.disk) = (Some(process), past.disk);
        (self.disk.is_harmed, self.disk.is_old) = (true, true);
        env.reverts.reverted.insert(self.id);
    }

    /// What this node sends first on a new connection with `peer`.
    pub fn opening_for(&self, peer: NodeId) -> Vec<Envelope> {
        self.process.as_ref().and_then(|it| it.openings.get(&peer)).cloned().unwrap_or_default()
    }

    /// Connects to a peer that [can tell](Reverts::can_tell), which must end this process at once.
    pub fn connect_to(&mut self, peer: NodeId, opening: Vec<Envelope>, env: &mut Env) -> Verdict {
        let process = self.process.as_mut().expect("a reverted process runs");
        opening.iter().for_each(|pulse| process.read_pulse(peer, Some(pulse)));
        let outcome = process.act_on_pulses();
        require!(CatchUp, outcome.is_err(), "{peer} has not told {} of its revert", self.id);
        outcome.or_else(|exit| self.exit(exit, env))
    }

    /// As a real node does, it forgets its resume record and sets its votes aside.
    pub fn on_told_of_revert(&mut self, peer: NodeId, env: &mut Env) -> Verdict {
        let id = self.id;
        require!(Survival, env.reverts.has(id), "{peer} has told {id} of a revert that never was");
        env.count("reverts_found_out", 1);
        self.stop_alone(Ending::Killed, env);
        self.disk.resume_record = None;
        let files = self.disk.fs.snapshot().0;
        let votes = files.keys().filter(|path| folder_of(path) == VOTES);
        votes.for_each(|path| self.disk.fs.put_file(path, None));
        Ok(())
    }
}

/// Counts the votes of a reverted process that differ from those of its future.
pub(super) fn count_second_values(effect: &Effect, env: &mut Env) {
    let Effect::Disk(DiskJob::Write(_, records)) = effect else { return };
    for record in records {
        if let Record::Vote(vote) = record
            && env.oracle.log.proposal(vote.slot, vote.ballot).is_some_and(|it| *it != vote.value)
        {
            env.count("second_values_stored", 1);
        }
    }
}
