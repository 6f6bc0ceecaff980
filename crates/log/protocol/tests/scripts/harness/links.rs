//! Links that are long, and links that are bad only for bulky messages. Pings have their own
//! connection, and pass the latter at once.

use std::collections::VecDeque;
use std::time::Duration;

use gridlog_protocol::codec;

use super::{Cluster, Sent};

/// The largest message that passes a link with a wrong MTU.
const PACKET_BYTES: usize = 1400;
/// How long the transport gives a connection that is stuck.
const STALL_MS: u64 = 700;

/// Carries, in order, the bulky messages that match a pattern.
pub struct BadLink {
    pattern: String,
    /// `None` for a wrong MTU, which stops the connection at its first large message.
    bytes_per_ms: Option<usize>,
    /// Each with the milliseconds or bytes that it still needs.
    queue: VecDeque<(Sent, usize)>,
}

impl Cluster {
    /// These messages arrive this much later.
    pub fn delay(&mut self, pattern: &str, ms: u64) {
        self.delays.push((pattern.into(), Duration::from_millis(ms)));
    }

    pub fn end_delays(&mut self) {
        self.delays.clear();
    }

    /// These messages share one link of this speed.
    pub fn narrow(&mut self, pattern: &str, bytes_per_ms: usize) {
        let (pattern, bytes_per_ms) = (pattern.into(), Some(bytes_per_ms));
        self.bad_links.push(BadLink { pattern, bytes_per_ms, queue: VecDeque::new() });
    }

    /// From now on only small packets go from each of these nodes to each of those.
    pub fn drop_large_packets(&mut self, from: &[&str], to: &[&str]) {
        for (from, to) in from.iter().flat_map(|from| to.iter().map(move |to| (from, to))) {
            let pattern = format!("{from} > {to}");
            self.bad_links.push(BadLink { pattern, bytes_per_ms: None, queue: VecDeque::new() });
        }
    }

    /// Ends those faults, and delivers what they were holding.
    pub fn mend_links(&mut self) {
        let held = self.bad_links.drain(..).flat_map(|link| link.queue);
        self.in_flight.extend(held.map(|(sent, _)| sent));
    }

    /// Passes on a message that has not been held or lost.
    pub(super) fn transmit(&mut self, sent: Sent) {
        if let Some(&(_, delay)) = self.delays.iter().find(|(pattern, _)| sent.matches(pattern)) {
            return self.delayed.push((self.now + delay, sent));
        }
        let carries = |it: &&mut BadLink| sent.message().is_bulky() && sent.matches(&it.pattern);
        let Some(link) = self.bad_links.iter_mut().find(carries) else {
            return self.in_flight.push_back(sent);
        };
        let bytes = codec::encode(&sent.envelope).len();
        match link.bytes_per_ms {
            Some(_) => link.queue.push_back((sent, bytes)),
            None if bytes <= PACKET_BYTES && link.queue.is_empty() => {
                self.in_flight.push_back(sent)
            }
            None => link.queue.push_back((sent, STALL_MS as usize)),
        }
    }

    /// Lets a millisecond pass on each bad link.
    pub(super) fn advance_links(&mut self) {
        let arrived = self.delayed.extract_if(.., |(at, _)| *at <= self.now);
        self.in_flight.extend(arrived.map(|(_, sent)| sent));
        let mut broken = Vec::new();
        for link in &mut self.bad_links {
            let mut budget = link.bytes_per_ms.unwrap_or(1);
            while let Some((_, needed)) = link.queue.front_mut().filter(|_| budget > 0) {
                let spent = budget.min(*needed);
                (budget, *needed) = (budget - spent, *needed - spent);
                let Some((sent, _)) = link.queue.pop_front_if(|(_, left)| *left == 0) else {
                    break;
                };
                if link.bytes_per_ms.is_some() {
                    self.in_flight.push_back(sent);
                } else {
                    link.queue.clear();
                    broken.push((sent.from, sent.to));
                }
            }
        }
        for (node, peer) in broken {
            let peer = self.id(&peer);
            self.node(&node).host.iter_mut().for_each(|host| host.on_link_down(peer));
        }
    }
}
