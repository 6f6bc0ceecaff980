//! Comparing a leader with a standby that it has no link to.
//!
//! A standby holds back while an acceptor hears from the leader. That acceptor hears from it through
//! a proxy, so those two form a path between the leader nodes. The standby sends its ping along that
//! path, and an invitation to take over comes back the same way. Nothing that counts towards a
//! quorum is ever relayed.

use super::Leader;
use super::election::Probe;
use super::office::Motive;
use super::watch::Delays;
use crate::wire::message::{Relay, ToLeader};
use crate::{Context, Role};

impl Leader {
    /// Only the acceptor knows which proxy the leader uses, so one ping goes through each. The acceptors
    /// take turns, since one may hear a proxy that it cannot send to.
    pub(super) fn ping_rival(&mut self, probe: &Probe, cx: &mut Context) {
        let Some((_, rival)) = probe.rival(self.stall_grace(cx), cx) else { return };
        let hearers = probe.hearers_of(rival, self.stall_grace(cx), cx);
        let next = hearers.into_iter().min_by_key(|&node| (node <= self.last_relay, node));
        let Some(acceptor) = next else { return };
        self.last_relay = acceptor;
        let Delays { now: delay, reach, .. } = self.delays(cx);
        for proxy in cx.membership.clone().with_role(Role::Proxy) {
            let message = ToLeader::Ping { delay, usual: None, reach };
            cx.relay(Relay { behind: Vec::new(), ahead: vec![rival, proxy, acceptor], message });
        }
    }

    /// Takes a relayed message that has reached the end of its path.
    pub fn on_relay(&mut self, Relay { behind, message, .. }: Relay, cx: &mut Context) {
        match (behind.first().copied(), message) {
            (Some(standby), ToLeader::Ping { delay, usual, reach }) => {
                self.watch.on_path(standby, behind, cx);
                self.on_ping(standby, Delays { now: delay, usual, reach }, cx);
            }
            (_, ToLeader::TakeOver) => self.stand(Motive::Invited, cx),
            _ => {}
        }
    }
}
