//! Leading while no column has room on its disks.
//!
//! Ticks would use up the room that trimming needs, so there are none, and log time stands still.
//! What ticks otherwise carry is sent directly: the trim point, the committed slot, and the sign
//! that this leader is alive.

use super::Leader;

use crate::wire::message::{Message, ToAcceptor, ToReplica};
use crate::{Context, Role, timeouts};

impl Leader {
    /// Whether the proxies reach a write quorum, but none that has room.
    pub(super) fn is_log_full(&self, cx: &Context) -> bool {
        self.proxies.best(cx).1.is_refusing()
    }

    pub(super) fn lead_full_log(&mut self, cx: &mut Context) {
        if !self.is_log_full(cx) {
            return;
        }
        // No other leader could do more, so the standbys must not take this one for stuck.
        if self.term.as_ref().is_some_and(|term| term.oldest().is_none()) {
            self.active_at = cx.now;
        }
        if cx.every(&mut self.next_heartbeat, timeouts::tick_period(cx)) {
            self.tell_acceptors_of_progress(cx);
        }
    }

    /// A new term has no ticks until its recovered votes are chosen, which on slow disks takes long.
    /// A standby that cannot ask this node would take that for its death. But if this node's last probe
    /// found no quorum, it could not mend the term, and must let the standby in.
    pub(super) fn show_life_without_ticks(&mut self, cx: &mut Context) {
        let Some(term) = self.term.as_ref().filter(|term| !term.has_room()) else { return };
        let period = timeouts::tick_period(cx);
        if self.obstacle.is_none()
            && !self.proxies.is_down(cx)
            && self.is_effective(cx)
            && cx.due(term.last_given_at() + period)
            && cx.every(&mut self.next_heartbeat, period)
        {
            self.tell_acceptors_of_progress(cx);
        }
    }

    /// Called once in each trim period, with whether the trim point `has_moved`.
    pub(super) fn announce_trim_without_slots(&self, has_moved: bool, cx: &mut Context) {
        if self.is_log_full(cx) {
            let committed =
                Message::Replica(ToReplica::Committed { slot: self.progress.committed });
            for replica in cx.membership.clone().with_role(Role::Replica) {
                cx.send(replica, committed.clone());
            }
        } else if has_moved && self.proxies.is_down(cx) {
            // There may be too few voters only because the others have no room to catch up.
            self.tell_acceptors_of_progress(cx);
        }
    }

    fn tell_acceptors_of_progress(&self, cx: &mut Context) {
        for acceptor in cx.membership.clone().grid.acceptors() {
            cx.send(acceptor, Message::Acceptor(ToAcceptor::Progress(self.progress)));
        }
    }
}
