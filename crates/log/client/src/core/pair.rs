//! A batcher to send to and an unbatcher to hear from.

use std::time::Duration;

use gridlog_protocol::wire::frontend::Request;
use gridlog_protocol::{NodeId, Time};

use super::directory::View;
use super::link::{Dialler, Link};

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
            link.is_local = view.sidecars.contains(&node);
            link.unbatcher = Some(choice.unbatcher);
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

    /// Whether the node of `link` is the reason why the batcher reports a distance above `near`.
    pub fn is_distant(&self, link: &Link, near: Duration) -> bool {
        let own = self.batcher.welcome.map_or(Duration::ZERO, |welcome| welcome.distance);
        if link.id() == self.batcher.id() {
            own > near
        } else {
            self.batcher.distance() > near.max(own)
        }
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
