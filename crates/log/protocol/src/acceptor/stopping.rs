//! A planned stop, which waits until the next process would be believed.
//!
//! While a peer is down, that takes a resume record with the right partners. A voter has none just after
//! that peer's death, or around a change of membership. The wait decides nothing in an election, and the
//! driver limits it.

use super::Acceptor;
use crate::{Context, Mark, NodeId, Time, timeouts};

#[derive(Default)]
pub(super) struct Stopping {
    /// When the stop began.
    began: Option<Mark>,
    /// The voters in the leader's last enrolment of this epoch.
    pub voters: Vec<NodeId>,
    /// When the last enrolment of any epoch came.
    pub enrolled_at: Option<Time>,
    must_stay: bool,
}

impl Acceptor {
    pub fn drain(&mut self, cx: &mut Context) {
        self.stopping.began = Some(cx.mark());
    }

    pub fn is_drained(&self) -> bool {
        !self.stopping.must_stay
    }

    pub(super) fn poll_stop(&mut self, cx: &mut Context) {
        let Stopping { began: Some(began), voters, enrolled_at: Some(enrolled_at), .. } =
            &self.stopping
        else {
            return;
        };
        // A peer that has died stays among the voters until the leader notices.
        let silent = voters.iter().filter(|&&peer| !cx.has_passed(peer, *began)).count();
        let is_settled = silent == 0
            && voters.contains(&cx.me)
            && !self.may_have_retired(cx)
            && self.resuming.are_partners_synced();
        // An election pauses the enrolments for a few syncs.
        let pause = timeouts::peer_silence(cx) + self.ledger.sync_delay(cx) * 3;
        let has_leader = cx.now.since(*enrolled_at) < pause;
        self.stopping.must_stay = self.voter_in().is_some() && has_leader && !is_settled;
    }
}
