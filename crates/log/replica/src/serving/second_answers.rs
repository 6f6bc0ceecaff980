//! Lets two replicas answer each write, so that a stall on either delays nobody.
//!
//! A batch names one replica of the shard as its responder. Every replica computes the same results,
//! so a second answer costs only packets. Each replica therefore also answers for one peer, the
//! next in the shard that is on another host, for as long as it keeps up and has packets to spare.

use std::time::Duration;

use gridlog_protocol::{Context, Epoch, NodeId, ShardId, Time, timeouts};

/// Second answers stop once all of a replica's replies take a tenth of `messages_per_second`. Under
/// more load than that, their packets delay more requests than they rescue.
const COST_PER_MESSAGE: usize = 10;
/// The replica may run this far ahead of its budget of messages.
const BURST: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct SecondAnswers {
    /// The peer to answer for, and the epoch for which that was worked out.
    peer: Option<(Epoch, Option<NodeId>)>,
    /// When the replies sent so far, first answers included, will have been paid for.
    paid: Time,
}

impl SecondAnswers {
    pub fn on_sent(&mut self, messages: usize, cx: &Context) {
        let cost = cx.cost_of(messages * COST_PER_MESSAGE);
        self.paid = (self.paid.max(cx.now) + cost).min(cx.now + BURST * 2);
    }

    /// The peer whose writes the next round should answer too. A replica with a `backlog` would
    /// come second anyway.
    pub fn peer(&mut self, shard: ShardId, backlog: Duration, cx: &Context) -> Option<NodeId> {
        self.peer.take_if(|(epoch, _)| *epoch != cx.membership.epoch);
        let (_, peer) =
            self.peer.get_or_insert_with(|| (cx.membership.epoch, next_peer(shard, cx)));
        peer.filter(|_| {
            self.paid <= cx.now + BURST && backlog <= timeouts::second_answer_backlog(cx)
        })
    }
}

fn next_peer(shard: ShardId, cx: &Context) -> Option<NodeId> {
    let peers = cx.membership.replicas_of(shard);
    let elsewhere = peers.filter(|&peer| cx.membership.spans_hosts([peer, cx.me]));
    elsewhere.min_by_key(|&peer| (peer < cx.me, peer))
}
