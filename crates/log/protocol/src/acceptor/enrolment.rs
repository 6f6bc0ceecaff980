//! The acceptor's part in keeping one incarnation in each seat. See [`Roster`].
//!
//! Invariant: an incarnation is enrolled in a ballot only if that ballot's roster lists its name.
//! A voter speaks only for that one ballot. It is always enrolled.

use super::Acceptor;
use crate::disk::Record;
use crate::grid::Standing;
use crate::roster::Roster;
use crate::wire::message::{Message, Progress, ToLeader};
use crate::{Ballot, Context, NodeId, Note, Slot};

/// What an incarnation knows of its own place in the grid. It is never written to disk, since a
/// copy of the disk would give it to a second process.
#[derive(Clone, Copy)]
pub(super) struct Enrolment {
    /// The ballot that first listed this incarnation.
    pub name: Ballot,
    /// The latest ballot that is known to list it.
    pub ballot: Ballot,
}

impl Acceptor {
    pub(super) fn name(&self) -> Option<Ballot> {
        self.enrolment.map(|it| it.name)
    }

    /// The one ballot for which it votes and answers, if it is a voter.
    pub fn voter_in(&self) -> Option<Ballot> {
        self.enrolment.filter(|_| self.standing == Standing::Voter).map(|it| it.ballot)
    }

    /// Promises a ballot that has probed this incarnation, and may have given it a new name.
    pub(super) fn join_election(&mut self, ballot: Ballot, roster: &Roster, cx: &Context) {
        if roster.lists(cx.me, Some(ballot)) && self.name() != Some(ballot) {
            // Another incarnation may have voted in this seat since this one last caught up.
            self.demote();
            self.enrolment = Some(Enrolment { name: ballot, ballot });
        }
        self.promise(ballot, roster, cx);
        self.enrol_if_listed(ballot, roster, cx);
    }

    /// This is no sign of life from the leader. One that can send but not receive would otherwise
    /// keep its standbys out.
    pub(super) fn on_enrol(
        &mut self,
        leader: NodeId,
        ballot: Ballot,
        roster: &Roster,
        committed: Slot,
        voters: Vec<NodeId>,
        cx: &mut Context,
    ) {
        let promised = self.ledger.promised();
        if ballot < promised {
            cx.note(Note::MessagesFenced);
            return cx.send(leader, Message::Leader(ToLeader::Fenced { promised }));
        }
        if self.enrol_if_listed(ballot, roster, cx) {
            self.promise(ballot, roster, cx);
            self.on_progress(Progress { committed, ..Progress::default() }, cx);
            (self.stopping.voters, self.stopping.enrolled_at) = (voters.clone(), Some(cx.now));
            self.choose_partners(voters, cx);
            if self.voter_in().is_some() && !self.ledger.is_stalled(cx) {
                cx.send(leader, Message::Leader(ToLeader::Enrolled { ballot }));
            }
        }
    }

    /// Enrols in `ballot` if its roster lists this incarnation, and otherwise gives up the seat.
    /// Returns whether it has enrolled.
    pub(super) fn enrol_if_listed(
        &mut self,
        ballot: Ballot,
        roster: &Roster,
        cx: &Context,
    ) -> bool {
        let is_listed = roster.lists(cx.me, self.name());
        match &mut self.enrolment {
            Some(enrolment) if is_listed => enrolment.ballot = ballot,
            _ => self.demote(),
        }
        is_listed
    }

    /// Makes it a recovering acceptor, as a restart would. An election must name and admit it anew.
    ///
    /// If another process has had its seat, this one may have been reverted together with its leader.
    pub(super) fn demote(&mut self) {
        (self.enrolment, self.catch_up) = (None, None);
        if let Some(committed) = self.committed_by_leader.take() {
            self.ledger.uncheck_after(committed);
        }
        if self.standing == Standing::Voter {
            tracing::info!(
                "this process no longer holds a seat, and votes only once admitted again"
            );
            self.standing = Standing::Restarted;
        }
    }

    /// The promise goes to the disk first, so that a torn write leaves no name above it.
    fn promise(&mut self, ballot: Ballot, roster: &Roster, cx: &Context) {
        self.ledger.promise(ballot);
        let mut merged = self.roster.clone();
        merged.merge(roster);
        merged.keep_seats_of(&cx.membership.grid);
        if merged != self.roster {
            self.ledger.record(Record::Roster(merged.clone()));
            self.roster = merged;
        }
    }
}
