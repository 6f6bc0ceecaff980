//! How leaders keep an eye on each other: standbys ping, and a leader whose log moves answers.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;

use crate::message::{Message, ToLeader};
use crate::peers::DOWN;
use crate::{Context, NodeId, Role, Time};

pub(super) struct Watch {
    /// The leader that last answered, and when.
    leader: Option<(NodeId, Time)>,
    /// When to stand for election, if none answers before.
    stand_at: Time,
    next_ping: Time,
    standbys: BTreeMap<NodeId, Standby>,
}

struct Standby {
    heard: Time,
    /// How quickly it could get a slot chosen.
    delay: Duration,
    /// Since when it has been much quicker than this node.
    quicker_since: Option<Time>,
}

impl Watch {
    pub fn new(cx: &Context) -> Watch {
        let stand_at = cx.now + cx.patience() / 2 * rank(cx);
        Watch { leader: None, stand_at, next_ping: cx.now, standbys: BTreeMap::new() }
    }

    pub fn leader(&self, cx: &Context) -> Option<NodeId> {
        self.leader.filter(|&(_, at)| cx.now.since(at) < cx.patience() * 2).map(|(node, _)| node)
    }

    pub fn on_pong(&mut self, from: NodeId, cx: &Context) {
        self.leader = Some((from, cx.now));
        self.stand_at = cx.now + cx.patience() * 2 + cx.patience() / 4 * rank(cx);
    }

    pub fn on_link_down(&mut self, peer: NodeId, cx: &Context) {
        self.standbys.remove(&peer);
        if self.leader.take_if(|(leader, _)| *leader == peer).is_some() {
            self.stand_at = cx.now;
        }
    }

    /// Stays out of it for `pause`, and a little more at random so that rivals fall out of step.
    pub fn hold_off(&mut self, pause: Duration, cx: &mut Context) {
        self.stand_at = cx.now + pause.mul_f32(cx.rng.random_range(1.0..1.5));
    }

    pub fn should_stand(&self, cx: &mut Context) -> bool {
        cx.due(self.stand_at)
    }

    pub fn ping(&mut self, delay: Duration, cx: &mut Context) {
        if cx.every(&mut self.next_ping, cx.patience() / 3) {
            let (me, membership) = (cx.me, cx.membership.clone());
            for other in membership.with_role(Role::Leader).filter(|&node| node != me) {
                cx.send(other, Message::Leader(ToLeader::Ping { delay }));
            }
        }
    }

    pub fn on_ping(&mut self, from: NodeId, delay: Duration, own_delay: Duration, cx: &Context) {
        let earlier = self.standbys.get(&from).and_then(|standby| standby.quicker_since);
        let quicker = delay < DOWN && own_delay > delay * 3 + cx.patience() / 10;
        let quicker_since = quicker.then(|| earlier.unwrap_or(cx.now));
        self.standbys.insert(from, Standby { heard: cx.now, delay, quicker_since });
    }

    /// The standbys that are up, quickest first.
    pub fn standbys(&self, cx: &Context) -> Vec<NodeId> {
        let is_up = |standby: &Standby| cx.now.since(standby.heard) < cx.patience() * 2;
        let mut up: Vec<_> = self.standbys.iter().filter(|(_, standby)| is_up(standby)).collect();
        up.sort_by_key(|(_, standby)| standby.delay);
        up.into_iter().map(|(&node, _)| node).collect()
    }

    /// Whether this node has been the slow one for long enough that `standby` should lead.
    pub fn is_outdone_by(&self, standby: NodeId, cx: &Context) -> bool {
        let since = self.standbys.get(&standby).and_then(|standby| standby.quicker_since);
        since.is_some_and(|since| cx.now.since(since) > cx.patience() * 2)
    }
}

fn rank(cx: &Context) -> u32 {
    cx.membership.with_role(Role::Leader).position(|node| node == cx.me).unwrap_or(0) as u32
}
