//! A leader node's planned stop.
//!
//! An acceptor on the same machine may be stopping too. It can restart beside a dead peer only if a
//! leader has told it of that death, and the other leader node may have died with that peer. So this
//! node resigns only once another has answered it, or the acceptors have nothing more to learn. The
//! driver limits the wait.

use super::Leader;
use crate::{Context, NodeId, Role};

impl Leader {
    pub fn drain(&mut self, cx: &mut Context) {
        self.stopping = Some(cx.mark());
    }

    pub fn is_drained(&self) -> bool {
        self.has_resigned
    }

    pub(super) fn poll_stop(&mut self, cx: &mut Context) {
        let Some(began) = self.stopping.filter(|_| !self.has_resigned) else { return };
        let (me, membership) = (cx.me, cx.membership.clone());
        let is_peer = |&node: &NodeId| node != me && membership.has_role(node, Role::Leader);
        let peers = self.watch.standbys(cx).into_iter().chain(membership.with_role(Role::Leader));
        let heir = peers.filter(is_peer).find(|&peer| cx.has_passed(peer, began));
        let is_needed = match &self.term {
            _ if heir.is_some() => false,
            Some(term) => term.is_ending() || !term.has_announced_live_voters(began, cx),
            // If its last probe found no quorum, it cannot help.
            None => self.is_in_office() || self.obstacle.is_none(),
        };
        if !is_needed {
            self.resign(heir.filter(|_| self.is_in_office()), cx);
        }
    }
}
