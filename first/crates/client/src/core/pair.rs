//! A batcher to send to and an unbatcher to hear from, and how a session chooses them.

use std::time::Duration;

use gridlog_protocol::frontend::Request;
use gridlog_protocol::{NodeId, Role, Time};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::directory::View;
use super::link::{Dialler, Link};

/// For this long, a node that failed is chosen only if the others have failed since.
const GRUDGE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Choice {
    pub batcher: NodeId,
    pub unbatcher: NodeId,
}

pub struct Pair {
    pub choice: Choice,
    pub batcher: Link,
    /// `None` when the batcher's node is the unbatcher too.
    unbatcher: Option<Link>,
}

impl Pair {
    pub fn dial(choice: Choice, view: &View, dialler: &mut Dialler, now: Time) -> Pair {
        let mut dial = |node| {
            let address = view.membership.nodes[&node].address.clone();
            let mut link = dialler.dial(address, Some(node), now);
            link.ping(now);
            link
        };
        let batcher = dial(choice.batcher);
        let unbatcher = (choice.unbatcher != choice.batcher).then(|| dial(choice.unbatcher));
        Pair { choice, batcher, unbatcher }
    }

    pub fn links(&self) -> impl Iterator<Item = &Link> {
        std::iter::once(&self.batcher).chain(&self.unbatcher)
    }

    pub fn links_mut(&mut self) -> impl Iterator<Item = &mut Link> {
        std::iter::once(&mut self.batcher).chain(&mut self.unbatcher)
    }

    pub fn any(&self, test: impl FnMut(&Link) -> bool) -> bool {
        self.links().any(test)
    }

    pub fn round_trip(&self) -> Duration {
        self.links().map(|link| link.round_trip).max().unwrap_or_default()
    }

    pub fn redirect(&self) -> Option<NodeId> {
        self.batcher.welcome?.redirect.filter(|&target| target != self.choice.batcher)
    }

    /// Whether its nodes would have the session go elsewhere.
    pub fn is_unwilling(&self) -> bool {
        self.redirect().is_some() || self.any(Link::is_leaving)
    }

    /// Tells the batcher where results go. Both nodes must have sent their welcomes.
    pub fn attach(&mut self) {
        let welcome = self.unbatcher.as_ref().unwrap_or(&self.batcher).welcome;
        let conn = welcome.expect("a pair is attached only once it is welcomed").conn;
        self.batcher.send(&Request::Attach { unbatcher: self.choice.unbatcher, conn });
    }
}

/// Ranks nodes in an order of the session's own (rendezvous hashing). So sessions spread evenly,
/// those of a failed node scatter over the rest, and a new node draws only its share.
pub struct Chooser {
    taste: u64,
    /// Oldest first.
    blamed: Vec<(NodeId, Time)>,
}

impl Chooser {
    pub fn new(taste: u64) -> Chooser {
        Chooser { taste, blamed: Vec::new() }
    }

    /// Blames those of the pair's nodes that `is_guilty`.
    pub fn blame(&mut self, pair: &Pair, now: Time, is_guilty: impl Fn(&Link) -> bool) {
        for node in pair.links().filter(|link| is_guilty(link)).filter_map(Link::node) {
            self.blamed.retain(|&(blamed, _)| blamed != node);
            self.blamed.push((node, now));
        }
    }

    pub fn forgive(&mut self, Choice { batcher, unbatcher }: Choice) {
        self.blamed.retain(|&(blamed, _)| blamed != batcher && blamed != unbatcher);
    }

    pub fn choose(&mut self, view: &View, redirect: Option<NodeId>, now: Time) -> Choice {
        self.blamed.retain(|&(_, at)| now.since(at) < GRUDGE);
        let View { membership, batchers, unbatchers } = view;
        let directed = batchers.iter().position(|&batcher| Some(batcher) == redirect);
        let index = directed.unwrap_or_else(|| self.best(batchers, |_| true));
        let batcher = batchers[index];
        if membership.has_role(batcher, Role::Unbatcher) {
            return Choice { batcher, unbatcher: batcher };
        }
        // The results of one batch should fan out to as few unbatchers as they can.
        let groups = batchers.len().min(unbatchers.len());
        let unbatcher = unbatchers[self.best(unbatchers, |other| other % groups == index % groups)];
        Choice { batcher, unbatcher }
    }

    fn best(&self, nodes: &[NodeId], is_preferred: impl Fn(usize) -> bool) -> usize {
        let rank = |&index: &usize| {
            let node = nodes[index];
            let blame = self.blamed.iter().position(|&(blamed, _)| blamed == node);
            (blame, !is_preferred(index), xxh3_64_with_seed(&node.0.to_le_bytes(), self.taste))
        };
        (0..nodes.len()).min_by_key(rank).expect("a sound membership has every role")
    }
}
