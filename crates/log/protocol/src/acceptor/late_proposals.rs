//! Keeping out the proposals of a leader whose machine has been reverted to a snapshot.
//!
//! Such a leader gives out slots for a second time in one ballot. It ends as soon as it reaches an
//! acceptor that knew it later. But a proxy leader that has started since cannot tell, and would carry
//! its proposals to sound acceptors.
//!
//! Each proposal shows how far its leader had committed, and a reverted leader cannot get past its
//! snapshot. So a proposal is *late* if it shows less than the acceptor knew a while ago. One that was
//! merely slow looks the same. The acceptor therefore holds it, and votes once the leader itself has
//! answered that it lacks nothing. Time only decides which proposals need that round trip.

use std::collections::BTreeMap;

use super::Acceptor;
use crate::wire::message::{Message, ToLeader};
use crate::wire::vote::Vote;
use crate::{Ballot, Context, NodeId, Slot, Ticket, Time, timeouts};

/// As much as may wait for the disk. A proxy leader sends again what does not fit.
const MAX_HELD_BYTES: usize = 16 << 20;

/// Invariant: the held proposals are all of the ballot that the acceptor votes in, as of the last poll.
#[derive(Default)]
pub(super) struct LateProposals {
    /// The committed slot at the last two samples, the older first.
    samples: [Slot; 2],
    sampled_at: Time,
    held: BTreeMap<Slot, Held>,
    next_request: Time,
}

struct Held {
    proxy: NodeId,
    vote: Vote,
    given: Time,
    /// Drawn on arrival. Only the answer to a later request speaks for this proposal.
    order: Ticket,
}

impl Acceptor {
    /// Whether the leader must answer for a proposal from a proxy leader that knows of `committed`.
    pub(super) fn is_late(&self, vote: &Vote, committed: Slot) -> bool {
        // Phase 1 has fixed a recovered value, so a reverted leader would propose the same.
        let is_recovered =
            vote.value.stamp.ballot < vote.ballot && vote.value.membership().is_none();
        // The proxy leader may know of later commits from the leader of another ballot.
        (committed < self.late.samples[0] || vote.slot <= committed)
            && !is_recovered
            && self.voter_in() == Some(vote.ballot)
            && vote.ballot >= self.ledger.promised()
            && self.ledger.recent_votes().get(vote.slot) != Some(vote)
    }

    pub(super) fn hold_late(&mut self, proxy: NodeId, vote: Vote, given: Time, cx: &mut Context) {
        let late = &mut self.late;
        let held_bytes: usize = late.held.values().map(|it| it.vote.value.size_bytes()).sum();
        if held_bytes < MAX_HELD_BYTES && !late.held.contains_key(&vote.slot) {
            late.held.insert(vote.slot, Held { proxy, vote, given, order: cx.ticket() });
            late.next_request = cx.now;
        }
    }

    pub(super) fn on_verified(&mut self, ballot: Ballot, ticket: Ticket, cx: &mut Context) {
        let is_verified = |_: &Slot, it: &mut Held| it.vote.ballot == ballot && it.order < ticket;
        let verified: Vec<_> = self.late.held.extract_if(.., is_verified).collect();
        for (_, Held { proxy, vote, given, .. }) in verified {
            self.on_accept(proxy, vote, given, cx);
        }
    }

    pub(super) fn poll_late_proposals(&mut self, cx: &mut Context) {
        let (voter_in, committed) = (self.voter_in(), self.ledger.progress().committed);
        let (late, period) = (&mut self.late, timeouts::request_resend(cx));
        if cx.now.since(late.sampled_at) >= period {
            (late.samples, late.sampled_at) = ([late.samples[1], committed], cx.now);
        }
        late.held.retain(|_, it| Some(it.vote.ballot) == voter_in);
        if let Some(ballot) = voter_in.filter(|_| !late.held.is_empty())
            && cx.every(&mut late.next_request, period)
        {
            let verify = ToLeader::Verify { ballot, ticket: cx.ticket(), committed };
            cx.send(ballot.leader, Message::Leader(verify));
        }
    }
}
