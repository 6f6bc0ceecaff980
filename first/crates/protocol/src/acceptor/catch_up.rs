//! Copying other acceptors' votes, to rejoin after a restart or to take a seat in a new grid.
//!
//! Holding a copy of someone else's vote is always safe. What matters in Paxos is that every
//! proposal above a chosen one carries the chosen value, whoever happens to report it.

use super::ledger::Ledger;
use crate::disk::Record;
use crate::message::{Found, Progress};
use crate::survey::{Download, Expect, Survey};
use crate::{Context, Incarnation, NodeId, Note, Role, Slot, Ticket};

pub(super) enum Goal {
    /// Copy everything from all of these, which promised the ballot that admitted this run.
    Rejoin { sources: Vec<(NodeId, Incarnation)> },
    /// Copy chosen slots from a read quorum of each of these columns.
    Inherit { leader: NodeId, columns: Vec<usize>, through: Slot },
}

pub(super) enum Outcome {
    Rejoined,
    Inherited { leader: NodeId, through: Slot },
    Failed,
}

pub(super) struct CatchUp {
    goal: Goal,
    stage: Stage,
}

enum Stage {
    Surveying(Survey),
    Downloading(Download),
    Syncing(Option<Ticket>),
}

impl CatchUp {
    pub fn new(goal: Goal, from: Slot, cx: &mut Context) -> CatchUp {
        let survey = goal.survey(from, cx);
        CatchUp { goal, stage: Stage::Surveying(survey) }
    }

    pub fn on_found(&mut self, from: NodeId, found: Found, ledger: &mut Ledger, cx: &mut Context) {
        match (&mut self.stage, found) {
            (Stage::Surveying(survey), Found::Listing(page)) => survey.on_listing(from, page, cx),
            (Stage::Downloading(download), Found::Votes { ticket, votes }) => {
                for vote in download.on_votes(from, ticket, votes) {
                    cx.note(Note::VotesCopied);
                    ledger.vote(vote);
                }
            }
            _ => {}
        }
    }

    pub fn poll(&mut self, ledger: &mut Ledger, full: bool, cx: &mut Context) -> Option<Outcome> {
        if let Stage::Surveying(survey) = &mut self.stage {
            survey.poll(cx);
            if !self.goal.has_heard_enough(survey, cx) {
                return cx.due(survey.heard + cx.patience() * 5).then_some(Outcome::Failed);
            }
            ledger.advance(Progress { committed: survey.trimmed, trimmed: survey.trimmed }, cx);
            let sighted = std::mem::take(&mut survey.highest).into_values();
            let wanted = sighted.filter(|seen| ledger.lacks(seen.vote.slot, seen.vote.ballot));
            self.stage = Stage::Downloading(Download::new(Role::Acceptor, None, wanted));
        }
        if let Stage::Downloading(download) = &mut self.stage {
            // What has been trimmed since the survey is safe on the replicas.
            download.skip_through(ledger.progress().trimmed);
            if !download.is_complete() {
                if !full && !ledger.is_congested() {
                    download.poll(cx);
                }
                return download.has_failed().then_some(Outcome::Failed);
            }
            ledger.record(Record::Whole);
            self.stage = Stage::Syncing(ledger.flush(cx));
        }
        let Stage::Syncing(write) = self.stage else { return None };
        write.is_none_or(|ticket| ledger.is_synced(ticket)).then_some(match self.goal {
            Goal::Rejoin { .. } => Outcome::Rejoined,
            Goal::Inherit { leader, through, .. } => Outcome::Inherited { leader, through },
        })
    }
}

impl Goal {
    fn survey(&self, from: Slot, cx: &mut Context) -> Survey {
        match self {
            Goal::Rejoin { sources } => {
                let mut survey = Survey::new(Role::Acceptor, from, Slot::MAX, cx);
                sources.iter().for_each(|&(node, run)| survey.include(node, Expect::Run(run)));
                survey
            }
            Goal::Inherit { columns, through, .. } => {
                let mut survey = Survey::new(Role::Acceptor, from, *through, cx);
                let columns = columns.iter().filter_map(|&c| cx.membership.grid.columns.get(c));
                columns.flatten().for_each(|&node| survey.include(node, Expect::AnyVoter));
                survey
            }
        }
    }

    fn has_heard_enough(&self, survey: &Survey, cx: &Context) -> bool {
        let grid = &cx.membership.grid;
        let is_covered = |column: &Vec<NodeId>| {
            column.iter().filter(|&&node| survey.has_finished(node)).count() >= grid.read_quorum()
        };
        match self {
            Goal::Rejoin { sources } => sources.iter().all(|&(node, _)| survey.has_finished(node)),
            Goal::Inherit { columns, .. } => {
                columns.iter().all(|&column| grid.columns.get(column).is_some_and(is_covered))
            }
        }
    }
}
