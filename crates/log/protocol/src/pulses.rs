//! Finds out that this process has gone back in time, as when its virtual machine is reverted.
//!
//! From inside, that looks like a pause. But the process has forgotten votes that it cast and slots that
//! it gave out, and only its peers can tell it so. Each server therefore shows each other a rising count,
//! and echoes the highest that it has been shown. An echo above the process's own count is from a
//! future that it has forgotten.
//!
//! A machine is often restarted between its snapshot and its revert. So a server also echoes a peer's earlier
//! processes, at the start of each connection. The server may have restarted too, so it saves what it has [`Seen`].
//!
//! Invariant: the count for a peer rises only when that peer echoes it. So a reverted process cannot
//! overtake the echo, however long it is cut off. No pause, loss or reordering can raise a false alarm.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::wire::message::{Envelope, Message};
use crate::wire::pulse::Pulse;
use crate::{Context, Member, NodeId, Time};

/// A busy link carries one pulse in this time. A pulse follows another message, and needs no packet.
const PULSE_GAP: Duration = Duration::from_millis(10);
/// How many processes of each peer are remembered.
const INCARNATIONS_ECHOED: usize = 8;

#[derive(Default)]
pub struct Pulses {
    peers: BTreeMap<NodeId, Peer>,
    /// The peers whose [opening](Self::take_openings) has changed.
    changed: Vec<NodeId>,
    /// A peer that knew this process at a later time.
    pub known_later_by: Option<NodeId>,
}

#[derive(Default)]
struct Peer {
    count: u64,
    /// The highest pulse of each of its processes, beginning with the one that was last heard.
    seen: VecDeque<Pulse>,
    next_pulse: Time,
}

/// What a node has been shown, for its next process. An old copy is harmless, since it only echoes less.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen {
    /// A peer has another count for each node, so an echo from any other would be a false alarm.
    by: NodeId,
    peers: BTreeMap<NodeId, VecDeque<Pulse>>,
}

impl Pulses {
    /// Goes on from what an earlier process has seen, if that was of this node.
    pub fn resume(seen: Seen, cx: &Context) -> Pulses {
        let peers = seen.peers.into_iter().filter(|&(id, _)| seen.by == cx.me && is_server(id, cx));
        let peers = peers.map(|(id, seen)| (id, Peer { seen, ..Peer::default() }));
        let peers = BTreeMap::from_iter(peers);
        Pulses { changed: peers.keys().copied().collect(), peers, known_later_by: None }
    }

    pub fn seen(&self, cx: &Context) -> Seen {
        let heard = self.peers.iter().filter(|(_, peer)| !peer.seen.is_empty());
        Seen { by: cx.me, peers: heard.map(|(&id, peer)| (id, peer.seen.clone())).collect() }
    }

    /// The pulse to send behind `message`, if one is due.
    pub fn on_sent(&mut self, to: NodeId, message: &Message, cx: &Context) -> Option<Envelope> {
        if message.is_bulky() {
            return None;
        }
        let peer = self.peers.entry(to).or_default();
        if cx.now < peer.next_pulse {
            return None;
        }
        peer.next_pulse = cx.now + PULSE_GAP;
        (is_server(cx.me, cx) && is_server(to, cx)).then(|| peer.pulse(0, cx))
    }

    pub fn on_pulse(&mut self, from: NodeId, theirs: Pulse, echo: Option<Pulse>, cx: &Context) {
        if !is_server(from, cx) {
            return;
        }
        let peer = self.peers.entry(from).or_default();
        match echo.filter(|it| it.incarnation == cx.incarnation) {
            Some(echo) if echo.count > peer.count => self.known_later_by = Some(from),
            Some(echo) if echo.count == peer.count => peer.count += 1,
            _ => {}
        }
        let latest = peer.seen.front().copied();
        let known = peer.seen.iter().position(|it| it.incarnation == theirs.incarnation);
        let count = known.and_then(|it| peer.seen.remove(it)).map_or(0, |it| it.count);
        peer.seen.truncate(INCARNATIONS_ECHOED - 1);
        peer.seen.push_front(Pulse { count: count.max(theirs.count), ..theirs });
        if peer.seen.front() != latest.as_ref() {
            self.changed.push(from);
        }
    }

    /// The changes to what each peer is sent first on a new connection. A reverted process has to connect
    /// anew, and so reads the echo before anything else from that peer.
    pub fn take_openings(&mut self, cx: &Context) -> impl Iterator<Item = (NodeId, Vec<Envelope>)> {
        self.changed.drain(..).map(|id| {
            let peer = &self.peers[&id];
            (id, (0..peer.seen.len()).map(|it| peer.pulse(it, cx)).collect())
        })
    }
}

impl Seen {
    pub fn is_empty(&self) -> bool {
        self.peers.is_empty()
    }
}

impl Peer {
    /// `echoed` is an index into `seen`.
    fn pulse(&self, echoed: usize, cx: &Context) -> Envelope {
        let own = Pulse { incarnation: cx.incarnation, count: self.count };
        let message = Message::Pulse { own, echo: self.seen.get(echoed).copied() };
        Envelope { log: cx.log, epoch: cx.membership.epoch, message }
    }
}

fn is_server(node: NodeId, cx: &Context) -> bool {
    cx.membership.nodes.get(&node).is_some_and(Member::is_trusted)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Settings, testing};

    struct Process {
        pulses: Pulses,
        cx: Context,
    }

    impl Process {
        fn start(index: usize, seed: u64) -> Process {
            let membership = testing::proxies(3).membership;
            let me = *membership.nodes.keys().nth(index).unwrap();
            let cx = Context::new(me, membership, Settings::default(), seed);
            Process { pulses: Pulses::default(), cx }
        }

        fn send(&mut self, to: NodeId) -> Option<Envelope> {
            self.cx.now = self.cx.now + PULSE_GAP;
            self.pulses.on_sent(to, &Message::Hello, &self.cx)
        }

        fn receive(&mut self, from: NodeId, envelope: &Envelope) {
            let Message::Pulse { own, echo } = envelope.message else { panic!("{envelope:?}") };
            self.pulses.on_pulse(from, own, echo, &self.cx);
        }
    }

    /// Two processes after so many round trips, and all that the second has sent. A run with fewer
    /// round trips gives a snapshot of the same two.
    fn after(round_trips: usize) -> (Process, Process, Vec<Envelope>) {
        let [mut a, mut b] = [0, 1].map(|it| Process::start(it, it as u64));
        let sent = exchange(&mut a, &mut b, round_trips);
        (a, b, sent)
    }

    /// Returns all that `b` has sent.
    fn exchange(a: &mut Process, b: &mut Process, round_trips: usize) -> Vec<Envelope> {
        let mut sent = Vec::new();
        for _ in 0..round_trips {
            b.receive(a.cx.me, &a.send(b.cx.me).unwrap());
            sent.extend(b.send(a.cx.me));
            a.receive(b.cx.me, sent.last().unwrap());
        }
        sent
    }

    fn opening_of(peer: &mut Process) -> Envelope {
        peer.pulses.take_openings(&peer.cx).last().unwrap().1.remove(0)
    }

    #[test]
    fn a_reverted_process_finds_out_although_its_node_has_restarted_since() {
        let (mut reverted, (mut paused, mut peer, _)) = (after(5).0, after(7));
        for seed in 1..INCARNATIONS_ECHOED as u64 {
            exchange(&mut Process::start(0, 100 + seed), &mut peer, 9);
        }
        // Its own stale pulse must not lower the echo.
        peer.receive(reverted.cx.me, &reverted.send(peer.cx.me).unwrap());
        exchange(&mut Process::start(0, 101), &mut peer, 1);
        for pulse in peer.pulses.take_openings(&peer.cx).last().unwrap().1 {
            reverted.receive(peer.cx.me, &pulse);
            paused.receive(peer.cx.me, &pulse);
        }
        assert_eq!(reverted.pulses.known_later_by, Some(peer.cx.me));
        assert_eq!(paused.pulses.known_later_by, None);
    }

    #[test]
    #[should_panic(expected = "witness-forgets-a-revert")]
    fn a_reverted_process_finds_out_however_often_its_node_has_restarted_since() {
        let (mut reverted, (_, mut peer, _)) = (after(5).0, after(7));
        for seed in 0..INCARNATIONS_ECHOED as u64 {
            exchange(&mut Process::start(0, 100 + seed), &mut peer, 9);
        }
        for pulse in peer.pulses.take_openings(&peer.cx).last().unwrap().1 {
            reverted.receive(peer.cx.me, &pulse);
        }
        assert!(reverted.pulses.known_later_by.is_some(), "witness-forgets-a-revert");
    }

    /// The next process of the node at `index`, on the folder of `saver`.
    fn restart(index: usize, saver: &Process) -> Process {
        let cx = Process::start(index, 50).cx;
        Process { pulses: Pulses::resume(saver.pulses.seen(&saver.cx), &cx), cx }
    }

    #[test]
    fn a_peer_that_has_restarted_tells_a_reverted_process_and_no_other() {
        let (mut reverted, (mut paused, peer, _)) = (after(5).0, after(7));
        let opening = opening_of(&mut restart(1, &peer));
        reverted.receive(peer.cx.me, &opening);
        paused.receive(peer.cx.me, &opening);
        assert_eq!(reverted.pulses.known_later_by, Some(peer.cx.me));
        assert_eq!(paused.pulses.known_later_by, None);
    }

    #[test]
    fn a_node_echoes_nothing_that_another_has_saved() {
        let mut other = restart(2, &after(7).1);
        assert_eq!(other.pulses.take_openings(&other.cx).count(), 0);
    }

    #[test]
    fn a_reverted_process_finds_out_from_an_opening_however_long_it_was_cut_off() {
        let (mut reverted, mut peer) = (after(5).0, after(7).1);
        (0..1000).for_each(|_| drop(reverted.send(peer.cx.me)));
        reverted.receive(peer.cx.me, &opening_of(&mut peer));
        assert_eq!(reverted.pulses.known_later_by, Some(peer.cx.me));
    }

    /// The limit in `docs/guarantees.md`. To such a peer, a revert and a pause are the same.
    #[test]
    fn only_a_peer_that_has_heard_from_a_process_since_its_snapshot_can_tell_it_of_the_revert() {
        let history = |round_trips_after_the_cut: usize| {
            let (mut process, cut_off, _) = after(5);
            let mut partner = Process::start(2, 2);
            exchange(&mut process, &mut partner, 5 + round_trips_after_the_cut);
            (process, cut_off, partner)
        };
        let (mut reverted, (_, mut cut_off, mut partner)) = (history(0).0, history(2));
        reverted.receive(cut_off.cx.me, &opening_of(&mut cut_off));
        assert_eq!(reverted.pulses.known_later_by, None);
        reverted.receive(partner.cx.me, &opening_of(&mut partner));
        assert_eq!(reverted.pulses.known_later_by, Some(partner.cx.me));
    }

    #[test]
    fn neither_a_restart_nor_repeated_and_reordered_pulses_raise_an_alarm() {
        let (running, peer, sent) = after(5);
        for mut process in [running, Process::start(0, 7)] {
            sent.iter().rev().chain(&sent).for_each(|it| process.receive(peer.cx.me, it));
            assert_eq!(process.pulses.known_later_by, None);
        }
    }

    #[test]
    fn only_a_servers_echo_is_believed() {
        let (mut reverted, mut peer) = (after(5).0, after(7).1);
        reverted.receive(peer.cx.membership.next_id, &opening_of(&mut peer));
        assert_eq!(reverted.pulses.known_later_by, None);
    }
}
