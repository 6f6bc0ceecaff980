//! Spreading the membership to nodes that missed its announcement.
//!
//! Every message carries its sender's epoch. A node that sees an earlier one sends its membership,
//! and a node that sees a later one asks for it.
//!
//! That takes a round trip, which a node that can send but not receive never completes. Yet its
//! messages keep acceptors and leaders out of the elections of their own epoch (see
//! [`Context::has_heard_of_later_epoch`]). So a node that sends to one of those, and has not heard
//! from it in the same epoch, also sends the membership unasked.

use std::collections::BTreeMap;

use crate::wire::message::Message;
use crate::{Context, Effect, Epoch, NodeId, Role, Time};

/// How long a peer may stay unheard before it is sent the membership, and between repeats.
const PUSH_INTERVAL_PATIENCES: u32 = 5;

/// What a node knows of its peers in the current epoch. Each new epoch starts afresh.
#[derive(Default)]
pub(super) struct Gossip {
    /// When each node of another epoch may next be answered.
    next_answer: BTreeMap<NodeId, Time>,
    peers: BTreeMap<NodeId, Peer>,
}

enum Peer {
    /// It is known to be in this epoch, or takes no part in elections.
    NeedsNothing,
    Unheard {
        push_at: Time,
    },
}

impl Gossip {
    /// Takes note of a message that `peer` sent in `epoch`.
    pub fn on_message(&mut self, peer: NodeId, epoch: Epoch, cx: &mut Context) {
        if epoch == cx.membership.epoch {
            self.peers.insert(peer, Peer::NeedsNothing);
            return;
        }
        let next = self.next_answer.entry(peer).or_default();
        if *next <= cx.now {
            *next = cx.now + cx.patience() / 2;
            let is_behind = epoch < cx.membership.epoch;
            let news = Message::Membership(cx.membership.clone());
            cx.send(peer, if is_behind { news } else { Message::Hello });
        }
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
        if cx.membership.epoch == Epoch::default() {
            return;
        }
        let next_push = cx.now + cx.patience() * PUSH_INTERVAL_PATIENCES;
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
}

fn takes_part_in_elections(node: NodeId, cx: &Context) -> bool {
    cx.membership.has_role(node, Role::Acceptor) || cx.membership.has_role(node, Role::Leader)
}
