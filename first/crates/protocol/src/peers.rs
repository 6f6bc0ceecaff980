//! Choosing among peers that could all do the same job, by how promptly they answer pings.
//!
//! Peers are judged against each other, not against a limit, so a cluster that is slow all over
//! carries on, while one slow node loses its work to the rest.

use std::time::Duration;

use crate::message::Message;
use crate::{Context, NodeId, Time};

/// The delay of a peer that has stopped answering.
pub(crate) const DOWN: Duration = Duration::from_secs(3600);

pub(crate) struct Pool {
    peers: Vec<Peer>,
    /// Between pings while the pool is in use, in quarters of the patience.
    period: u32,
    last_used: Option<Time>,
    next_ping: Time,
    last_ping: Time,
    turn: usize,
}

struct Peer {
    id: NodeId,
    /// The last two round trips, each with the backlog that the peer reported.
    samples: [Duration; 2],
    backlog: Duration,
    silent_since: Option<Time>,
    link_down: bool,
}

impl Pool {
    pub fn new(peers: impl IntoIterator<Item = NodeId>, period: u32, cx: &Context) -> Pool {
        let peer = |id| Peer {
            id,
            samples: [Duration::ZERO; 2],
            backlog: Duration::ZERO,
            silent_since: None,
            link_down: false,
        };
        Pool {
            peers: peers.into_iter().map(peer).collect(),
            period,
            last_used: None,
            next_ping: cx.now,
            last_ping: cx.now,
            turn: cx.me.0 as usize,
        }
    }

    /// Pings everyone when it is time: often while the pool is in use, and seldom otherwise.
    pub fn poll(&mut self, cx: &mut Context, ping: impl Fn(Time) -> Message) {
        let in_use = self.last_used.is_some_and(|at| cx.now.since(at) < cx.patience() * 5);
        let doubtful = |peer: &Peer| peer.silent_since.is_some() && peer.delay(cx) < DOWN;
        let often = cx.patience() / 4 * self.period;
        let period = if in_use || self.peers.iter().any(doubtful) { often } else { often * 10 };
        self.next_ping = self.next_ping.min(self.last_ping + period);
        if cx.every(&mut self.next_ping, period) {
            self.last_ping = cx.now;
            for peer in &mut self.peers {
                peer.silent_since.get_or_insert(cx.now);
                cx.send(peer.id, ping(cx.now));
            }
        }
    }

    pub fn on_pong(&mut self, from: NodeId, sent: Time, backlog: Duration, cx: &Context) {
        let Some(peer) = self.peers.iter_mut().find(|peer| peer.id == from) else { return };
        peer.samples = [cx.now.since(sent).saturating_add(backlog).min(DOWN), peer.samples[0]];
        peer.backlog = backlog;
        peer.silent_since = (sent < self.last_ping).then_some(self.last_ping);
        peer.link_down = false;
    }

    pub fn on_link_down(&mut self, node: NodeId) {
        if let Some(peer) = self.peers.iter_mut().find(|peer| peer.id == node) {
            peer.link_down = true;
        }
    }

    /// Keeps the pings frequent for a while.
    pub fn touch(&mut self, cx: &Context) {
        self.last_used = Some(cx.now);
    }

    pub fn delay(&self, node: NodeId, cx: &Context) -> Duration {
        self.peers.iter().find(|peer| peer.id == node).map_or(DOWN, |peer| peer.delay(cx))
    }

    /// The quickest peer and its delay, which is [`DOWN`] if all are.
    pub fn best(&self, cx: &Context) -> (NodeId, Duration) {
        let delays = self.peers.iter().map(|peer| (peer.id, peer.delay(cx)));
        delays.min_by_key(|&(_, delay)| delay).expect("a pool is never empty")
    }

    pub fn is_down(&self, cx: &Context) -> bool {
        self.best(cx).1 >= DOWN
    }

    /// The shortest backlog that a live peer has reported.
    pub fn backlog(&self, cx: &Context) -> Duration {
        let live = self.peers.iter().filter(|peer| peer.delay(cx) < DOWN);
        live.map(|peer| peer.backlog).min().unwrap_or_default()
    }

    /// Whether `node` is about as quick as the best.
    pub fn keeps_up(&self, node: NodeId, cx: &Context) -> bool {
        keeps_up(self.delay(node, cx), self.best(cx).1, cx)
    }

    /// Whether `node` is not far behind the best. For work that cannot simply go to another.
    pub fn is_fit(&self, node: NodeId, cx: &Context) -> bool {
        self.delay(node, cx) <= self.best(cx).1 * 3 + cx.patience() / 4
    }

    /// The next in turn of those that keep up. A peer in this very process needs no turn.
    pub fn pick(&mut self, cx: &Context) -> NodeId {
        self.touch(cx);
        if self.peers.iter().any(|peer| peer.id == cx.me) && self.keeps_up(cx.me, cx) {
            return cx.me;
        }
        loop {
            self.turn += 1;
            let node = self.peers[self.turn % self.peers.len()].id;
            if self.keeps_up(node, cx) {
                return node;
            }
        }
    }
}

impl Peer {
    fn delay(&self, cx: &Context) -> Duration {
        let silence = self.silent_since.map_or(Duration::ZERO, |since| cx.now.since(since));
        if self.link_down || silence > cx.patience() * 3 {
            return DOWN;
        }
        // The better of two samples, so that one hiccup moves no traffic.
        silence.max(self.samples[0].min(self.samples[1]))
    }
}

/// Whether `delay` is close enough to the `best` on offer.
pub(crate) fn keeps_up(delay: Duration, best: Duration, cx: &Context) -> bool {
    delay <= best * 2 + cx.patience() / 20
}
