//! Asks the other columns about votes that a reverted leader may have left on its own machine.
//!
//! A column with too few voters must keep every vote that its disks hold, since any may be the last copy
//! of a chosen value. But if only the leader's machine has a vote, another column may have chosen a
//! different value for that slot in the same ballot. That column's vote then takes its place.
//!
//! Without a revert this only copies votes, which is always safe. So a silent column is not waited for long.

use std::collections::BTreeMap;

use super::ledger::Ledger;
use crate::survey::{Expect, Sighting, Survey, leaders_beside};
use crate::timeouts::listing_silence;
use crate::wire::message::Listing;
use crate::{Ballot, Context, NodeId, Role, Slot};

pub(super) struct CrossCheck {
    survey: Survey,
    /// The highest ballot of each slot whose vote is only on the machine of that ballot's leader.
    doubted: BTreeMap<Slot, Ballot>,
}

impl CrossCheck {
    /// `sighted` has the votes of this column's other acceptors. Gives `None` if there is nothing to ask.
    pub fn begin(
        sighted: &BTreeMap<Slot, Sighting>,
        ledger: &Ledger,
        cx: &mut Context,
    ) -> Option<CrossCheck> {
        let membership = cx.membership.clone();
        let own_column = membership.grid.column_of(cx.me);
        let others = || {
            membership.grid.acceptors().filter(|&it| membership.grid.column_of(it) != own_column)
        };
        others().next()?;

        let neighbours = leaders_beside(cx.me, &membership);
        let own = ledger.unchecked_votes().filter(|vote| {
            neighbours.contains(&vote.ballot.leader)
                && sighted.get(&vote.slot).is_none_or(|it| it.vote.ballot < vote.ballot)
        });
        let of_peers = sighted.values().filter(|it| it.is_doubted).map(|it| &it.vote);
        let of_peers = of_peers.filter(|vote| {
            ledger.lacks(vote.slot, vote.ballot)
                || neighbours.contains(&vote.ballot.leader)
                    && ledger.has_unchecked(vote.slot, vote.ballot)
        });
        let doubted = BTreeMap::from_iter(own.chain(of_peers).map(|it| (it.slot, it.ballot)));

        let (&from, &through) = (doubted.keys().next()?, doubted.keys().next_back()?);
        let mut survey = Survey::new(Role::Acceptor, from, through, cx);
        others().for_each(|node| survey.include(node, Expect::Anyone));
        Some(CrossCheck { survey, doubted })
    }

    pub fn on_listing(&mut self, from: NodeId, page: Listing, cx: &Context) {
        self.survey.on_listing(from, page, cx);
    }

    /// Once it has ended, gives the votes that take the place of doubted ones, and the slot through which the
    /// log has been trimmed.
    pub fn poll(&mut self, cx: &mut Context) -> Option<(BTreeMap<Slot, Sighting>, Slot)> {
        let CrossCheck { survey, doubted } = self;
        survey.poll(cx);
        let grid = &cx.membership.clone().grid;
        let has_answered = |column: usize| {
            grid.column_of(cx.me) == Some(column)
                || survey.has_voters_of(column, grid)
                || grid.columns[column].iter().all(|&it| survey.has_finished(it))
        };
        let is_complete = (0..grid.columns.len()).all(has_answered);
        if !is_complete && !cx.due(survey.heard + listing_silence(0, cx)) {
            return None;
        }
        survey.add_needed_disks(grid);
        let mut found = std::mem::take(&mut survey.highest);
        found.retain(|slot, it| {
            !it.is_doubted && doubted.get(slot).is_some_and(|&ballot| it.vote.ballot >= ballot)
        });
        Some((found, survey.trimmed))
    }
}
