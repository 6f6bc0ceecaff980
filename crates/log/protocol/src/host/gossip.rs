//! Spreading the membership to nodes that missed its announcement.
//!
//! Every message carries its sender's epoch. A node that sees an earlier one sends its membership,
//! and a node that sees a later one asks for it.
//!
//! That takes a round trip, which a node that can send but not receive never completes. Yet its
//! messages keep acceptors and leaders out of the elections of their own epoch (see
//! [`Context::has_heard_of_later_epoch`]). So a node that sends to one of those, and has not heard
//! from it in the same epoch, also sends the membership unasked.
//!
//! A node believes only the servers of its own membership. If any other node shows a later epoch, it
//! asks those servers, two at a time. If they know no better, only an election can find the change, and
//! it must be the very one that the other node has. So every node shows acceptors and leaders the
//! [fingerprint](crate::Membership::fingerprint) of its membership.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::wire::message::Message;
use crate::{Context, Effect, Epoch, Fingerprint, NodeId, Role, Time, timeouts};

/// For how long, in each epoch, claims of a later one that no server has confirmed count as a server's.
/// The cluster stalls for this long if only new members know of a change, so it does not grow with
/// the configured timeout.
const UNCONFIRMED_EPOCH_TIME: Duration = Duration::from_secs(5);

/// What a node knows of its peers in the current epoch. Each new epoch starts afresh.
#[derive(Default)]
pub(super) struct Gossip {
    /// When each node of another epoch may next be answered.
    next_answer: BTreeMap<NodeId, Time>,
    peers: BTreeMap<NodeId, Peer>,
    /// That of the membership, once it has been needed.
    fingerprint: Option<Fingerprint>,
    /// When each peer is next shown the fingerprint.
    next_fingerprint: BTreeMap<NodeId, Time>,
    /// How many of the servers that follow this node it passes over when it says hello.
    servers_skipped: usize,
    next_hello: Time,
    /// When a node that is not believed first showed a later epoch.
    first_unconfirmed: Option<Time>,
    last_unconfirmed: Time,
}

enum Peer {
    /// It is known to be in this epoch, or takes no part in elections.
    NeedsNothing,
    Unheard {
        push_at: Time,
    },
}

impl Gossip {
    pub fn on_membership(&mut self) {
        *self = Gossip { next_hello: self.next_hello, ..Gossip::default() };
    }

    /// Shows its epoch to two servers now and then. A spare, or a node that has been removed, may
    /// have no other way to hear of a change.
    pub fn say_hello(&mut self, cx: &mut Context) {
        if cx.every(&mut self.next_hello, timeouts::hello_period(cx)) {
            let (me, nodes) = (cx.me, &cx.membership.nodes);
            let ring = nodes.range(me..).chain(nodes.range(..me)).map(|(&node, _)| node);
            let is_server = |&node: &NodeId| !cx.membership.has_role(node, Role::Sidecar);
            let mut servers: Vec<_> = ring.filter(|&node| node != me).filter(is_server).collect();
            let skipped = self.servers_skipped % servers.len().max(1);
            servers.rotate_left(skipped);
            servers.into_iter().take(2).for_each(|node| cx.send(node, Message::Hello));
        }
    }

    /// A node that is not believed has shown a later epoch. The next hello comes soon, and goes to
    /// the next two servers, since the last two may have been removed.
    ///
    /// The claim may be true, so for a while it keeps this node out of elections as a server's would.
    /// It may also come from a stolen key, which must not keep that up for ever. Afterwards it
    /// stops fewer elections: see [`Context::is_epoch_disputed`].
    pub fn on_unconfirmed_epoch(&mut self, epoch: Epoch, cx: &mut Context) {
        let since = *self.first_unconfirmed.get_or_insert(cx.now);
        self.last_unconfirmed = cx.now;
        if cx.now.since(since) < UNCONFIRMED_EPOCH_TIME {
            cx.hear_of(epoch);
        }
        let soon = cx.now + timeouts::gossip_gap(cx);
        if self.next_hello > soon {
            self.next_hello = soon;
            self.servers_skipped += 2;
        }
    }

    /// Tells an operator if such claims go on, although no server has confirmed them.
    pub fn describe_unconfirmed(&self, cx: &Context) -> Option<String> {
        let has_lasted =
            self.last_unconfirmed.since(self.first_unconfirmed?) >= UNCONFIRMED_EPOCH_TIME;
        (has_lasted && cx.now.since(self.last_unconfirmed) < UNCONFIRMED_EPOCH_TIME).then(|| {
            "a node that is none of its servers shows a later membership. If they have all been \
             replaced, put a present server in `seeds` and restart it; if not, a key may be stolen"
                .into()
        })
    }

    /// Takes note of a message that `peer` sent in `epoch`.
    pub fn on_message(&mut self, peer: NodeId, epoch: Epoch, cx: &mut Context) {
        if epoch == cx.membership.epoch {
            let is_first = self.peers.insert(peer, Peer::NeedsNothing).is_none();
            // Each replica would otherwise send its membership to each leader, which answers none.
            if is_first
                && epoch > Epoch::default()
                && cx.has_many_members()
                && cx.membership.has_role(cx.me, Role::Leader)
            {
                cx.send(peer, Message::Hello);
            }
            return;
        }
        let next = self.next_answer.entry(peer).or_default();
        if *next <= cx.now {
            *next = cx.now + timeouts::gossip_gap(cx);
            let is_behind = epoch < cx.membership.epoch;
            if is_behind { cx.send_membership(peer) } else { cx.send(peer, Message::Hello) }
        }
    }

    /// Answers no message of `peer` in this round, whatever its epoch.
    pub fn pass_over(&mut self, peer: NodeId, cx: &Context) {
        let next = self.next_answer.entry(peer).or_default();
        *next = Time(cx.now.0 + 1).max(*next);
    }

    /// Acknowledges a membership, so that `peer` stops sending it. A standby leader or a spare
    /// acceptor might otherwise never have anything to say to it.
    pub fn on_membership_from(&mut self, peer: NodeId, epoch: Epoch, cx: &mut Context) {
        if epoch == cx.membership.epoch && peer != cx.me {
            self.peers.insert(peer, Peer::NeedsNothing);
            if takes_part_in_elections(cx.me, cx) {
                cx.send(peer, Message::Hello);
            }
        }
    }

    /// Looks at whom this round's messages go to, and sends the membership to those that are due.
    pub fn push(&mut self, cx: &mut Context) {
        if cx.membership.epoch == Epoch::default() || !cx.is_trusted() {
            return;
        }
        let next_push = cx.now + timeouts::membership_push_period(cx);
        for index in 0..cx.effects.len() {
            let Effect::Send(to, _) = cx.effects[index] else { continue };
            let peer =
                self.peers.entry(to).or_insert_with(|| match takes_part_in_elections(to, cx) {
                    true => Peer::Unheard { push_at: next_push },
                    false => Peer::NeedsNothing,
                });
            if let Peer::Unheard { push_at } = peer
                && *push_at <= cx.now
            {
                *push_at = next_push;
                cx.send(to, Message::Membership(cx.membership.clone()));
            }
        }
    }

    /// Now and then puts the fingerprint ahead of this round's messages to a peer, which reads no
    /// further if it does not know this node. Any peer may need it, since a restart can lose an epoch.
    pub fn show_fingerprint(&mut self, cx: &mut Context) {
        if cx.membership.epoch == Epoch::default() {
            return;
        }
        let mut index = 0;
        while let Some(effect) = cx.effects.get(index) {
            index += 1;
            let &Effect::Send(to, _) = effect else { continue };
            let next = self.next_fingerprint.entry(to).or_default();
            if *next <= cx.now {
                *next = cx.now + timeouts::hello_period(cx);
                if takes_part_in_elections(to, cx) {
                    let own = *self.fingerprint.get_or_insert_with(|| cx.membership.fingerprint());
                    cx.send(to, Message::Fingerprint(own));
                    cx.effects[index - 1..].rotate_right(1);
                }
            }
        }
    }
}

fn takes_part_in_elections(node: NodeId, cx: &Context) -> bool {
    cx.membership.has_role(node, Role::Acceptor) || cx.membership.has_role(node, Role::Leader)
}
