//! Copying other acceptors' votes, to rejoin after a restart or to take a seat in a new grid.
//!
//! Holding a copy of someone else's vote is always safe. What matters in Paxos is that every
//! proposal above a chosen one carries the chosen value, whoever happens to report it.
//!
//! That fails if a leader's machine is reverted, and the acceptor beside it votes for what it then proposes.
//! So an acceptor takes the voters' votes in place of its own *unchecked* ones. If there are enough voters
//! that an empty disk could catch up from them alone, it also deletes those that they lack. With fewer, it
//! goes by the disks on other machines than the leader's, and [asks other columns](super::cross_check).
//!
//! After a copy that was cut short, the whole log may be unchecked, and the disk may have no room for it twice.
//! So a copy is first compared with the acceptor's own vote of that ballot, and is stored only if they differ.

use std::collections::BTreeMap;

use super::cross_check::CrossCheck;
use super::ledger::Ledger;
use super::space::Space;
use crate::disk::{DiskJob, LOAD_LIMIT_BYTES, Record};
use crate::survey::{Download, Expect, ReadAhead, Sighting, Survey, leaders_beside};
use crate::timeouts::listing_silence;
use crate::wire::message::{Found, Progress};
use crate::wire::vote::Vote;
use crate::{Ballot, Context, Effect, Incarnation, NodeId, Note, Role, Slot, Ticket, Time};

/// One answer for each round trip is no faster than a busy column grows. But the holder's own votes wait
/// behind these loads, so they are few, and each is meant to fill only half an answer.
const OPEN_FETCHES: usize = 4;
const FETCH_BYTES: usize = LOAD_LIMIT_BYTES / 2;

pub(super) enum Goal {
    /// Copy everything from all of these, which promised the ballot that admitted this run as `name`.
    Rejoin { sources: Vec<(NodeId, Incarnation)>, name: Ballot },
    /// Copy these columns' chosen slots from a read quorum, in the name of `copier`.
    Inherit { leader: NodeId, columns: Vec<usize>, through: Slot, copier: Incarnation },
}

pub(super) enum Outcome {
    Rejoined,
    Inherited { leader: NodeId, through: Slot },
    Failed,
}

pub(super) struct CatchUp {
    goal: Goal,
    stage: Stage,
    download: Download,
    /// The copies that wait to be compared, by the ticket of the load of this disk's own votes.
    comparing: BTreeMap<Ticket, Vec<Vote>>,
    /// The average size of the votes in the latest answer.
    vote_bytes: Option<usize>,
    /// How many attempts in a row have failed before this one.
    failures: u32,
    /// This attempt or one of those has wanted another column's vote. No later one depends on that column.
    has_wanted_other_column: bool,
    /// When the first of those began, or any has last brought something new.
    pub advanced: Time,
}

enum Stage {
    Surveying(Survey),
    /// With the votes that the survey has found to be wanted.
    CrossChecking(CrossCheck, BTreeMap<Slot, Sighting>),
    Downloading,
    Syncing(Option<Ticket>),
    /// Copies have turned out to differ, and did not fit.
    OutOfSpace,
}

impl CatchUp {
    /// `failed` is the last attempt, if that failed. This one then waits longer.
    pub fn new(goal: Goal, from: Slot, failed: Option<CatchUp>, cx: &mut Context) -> CatchUp {
        let failures = failed.as_ref().map_or(0, |it| it.failures.saturating_add(1));
        let advanced = failed.as_ref().map_or(cx.now, |it| it.advanced);
        let has_wanted_other_column = failed.as_ref().is_some_and(|it| it.has_wanted_other_column);
        let mut download = failed.map_or(Download::new(Role::Acceptor, None), |it| it.download);
        download.clear();
        let stage = Stage::Surveying(goal.survey(from, cx));
        CatchUp {
            stage,
            goal,
            download,
            comparing: BTreeMap::new(),
            vote_bytes: None,
            failures,
            has_wanted_other_column,
            advanced,
        }
    }

    pub fn on_found(
        &mut self,
        from: NodeId,
        found: Found,
        ledger: &mut Ledger,
        space: &mut Space,
        cx: &mut Context,
    ) {
        match (&mut self.stage, found) {
            (Stage::Surveying(survey), Found::Listing(page)) => survey.on_listing(from, page, cx),
            (Stage::CrossChecking(check, _), Found::Listing(page)) => {
                check.on_listing(from, page, cx)
            }
            (Stage::Downloading, Found::Votes { ticket, votes }) => {
                let trimmed = ledger.progress().trimmed;
                let is_held = |vote: &Vote| ledger.has_unchecked(vote.slot, vote.ballot);
                let has_room = |votes: &[Vote]| {
                    space.admits_copies(votes.iter().filter(|it| !is_held(it)), trimmed)
                };
                let votes = self.download.on_votes(from, ticket, votes, has_room, cx);
                let bytes: usize = votes.iter().map(|vote| vote.value.size_bytes()).sum();
                self.vote_bytes = bytes.checked_div(votes.len()).or(self.vote_bytes);
                if !votes.is_empty() {
                    self.advanced = cx.now;
                }
                let (held, new) = votes.into_iter().partition(is_held);
                store(new, ledger, cx);
                self.compare(held, cx);
            }
            _ => {}
        }
    }

    fn begin_download(&mut self, wanted: BTreeMap<Slot, Sighting>) {
        self.download.extend(wanted.into_values());
        self.stage = Stage::Downloading;
    }

    fn compare(&mut self, copies: Vec<Vote>, cx: &mut Context) {
        if !copies.is_empty() {
            let (job, slots) = (cx.ticket(), copies.iter().map(|vote| vote.slot).collect());
            cx.effects.push(Effect::Disk(DiskJob::Load(job, slots)));
            self.comparing.insert(job, copies);
        }
    }

    /// Takes this disk's `own` votes, if the load was for a comparison.
    pub fn on_loaded(
        &mut self,
        job: Ticket,
        own: &[Vote],
        ledger: &mut Ledger,
        space: &mut Space,
        cx: &mut Context,
    ) {
        let Some(mut copies) = self.comparing.remove(&job) else { return };
        // A load is limited in size.
        let last = own.last().map_or(Slot::MAX, |vote| vote.slot);
        self.compare(copies.extract_if(.., |copy| copy.slot > last).collect(), cx);
        copies.extract_if(.., |copy| own.contains(copy)).for_each(|same| ledger.confirm(&same));
        match space.admits_copies(copies.iter(), ledger.progress().trimmed) {
            true => store(copies, ledger, cx),
            false => self.stage = Stage::OutOfSpace,
        }
    }

    /// `voter_in` is the ballot that this acceptor itself votes in.
    pub fn poll(
        &mut self,
        ledger: &mut Ledger,
        voter_in: Option<Ballot>,
        space: &Space,
        cx: &mut Context,
    ) -> Option<Outcome> {
        if let Stage::Surveying(survey) = &mut self.stage {
            survey.poll(cx);
            if self.failures == 0 {
                self.advanced = survey.heard;
            }
            if !self.goal.has_heard_enough(survey, voter_in, cx) {
                let deadline = survey.heard + listing_silence(self.failures, cx);
                return cx.due(deadline).then_some(Outcome::Failed);
            }
            // An acceptor that inherits no column has heard from nobody, and so proves nothing.
            if !matches!(&self.goal, Goal::Inherit { columns, .. } if columns.is_empty()) {
                ledger.hold_log(cx);
            }
            ledger.advance(Progress { committed: survey.trimmed, trimmed: survey.trimmed }, cx);
            let grid = &cx.membership.grid;
            survey.add_needed_disks(grid);
            // The voters have every vote that this acceptor needs, up to here.
            let covered = match self.goal {
                Goal::Inherit { through, .. } => through,
                Goal::Rejoin { .. } => {
                    let has_voters =
                        grid.column_of(cx.me).is_some_and(|it| survey.has_voters_of(it, grid));
                    if has_voters { Slot::MAX } else { Slot::default() }
                }
            };
            let mut sighted = std::mem::take(&mut survey.highest);
            ledger.retract_unchecked(|slot| slot <= covered && !sighted.contains_key(&slot));
            let lacks_voters = matches!(self.goal, Goal::Rejoin { .. }) && covered < Slot::MAX;
            let may_ask = lacks_voters && !self.has_wanted_other_column;
            let check = may_ask.then(|| CrossCheck::begin(&sighted, ledger, cx)).flatten();
            let neighbours = leaders_beside(cx.me, &cx.membership);
            sighted.retain(|_, Sighting { vote, holder, is_doubted, .. }| {
                let knows_better = survey.is_voter(*holder)
                    || !*is_doubted && neighbours.contains(&vote.ballot.leader);
                ledger.lacks(vote.slot, vote.ballot)
                    || vote.slot <= covered && ledger.is_unchecked(vote.slot)
                    || knows_better && ledger.has_unchecked(vote.slot, vote.ballot)
            });
            match check {
                Some(check) => self.stage = Stage::CrossChecking(check, sighted),
                None => self.begin_download(sighted),
            }
        }
        if let Stage::CrossChecking(check, wanted) = &mut self.stage {
            let (found, trimmed) = check.poll(cx)?;
            self.has_wanted_other_column = !found.is_empty();
            ledger.advance(Progress { committed: trimmed, trimmed }, cx);
            let wanted = std::mem::take(wanted).into_iter().chain(found).collect();
            self.begin_download(wanted);
        }
        if let Stage::OutOfSpace = self.stage {
            return Some(Outcome::Failed);
        }
        if matches!(self.stage, Stage::Downloading) && self.comparing.is_empty() {
            let download = &mut self.download;
            // What has been trimmed since the survey is safe on the replicas.
            download.skip_through(ledger.progress().trimmed);
            if !download.is_complete() {
                // A full disk takes one fetch at a time, so that it can say when it is exhausted.
                let must_wait = space.is_full && ledger.has_unsynced_votes()
                    || space.has_refused_copies(ledger.progress().trimmed);
                if !must_wait && !ledger.is_congested() {
                    let each = self.vote_bytes.filter(|_| !space.is_full);
                    let ahead = each.map(|it| ReadAhead::of_fetches(OPEN_FETCHES, FETCH_BYTES, it));
                    download.poll(ahead.unwrap_or(ReadAhead::ONE_FETCH), cx);
                }
                return download.has_failed().then_some(Outcome::Failed);
            }
            match self.goal {
                Goal::Rejoin { name, .. } => {
                    ledger.keep_unchecked(Slot::MAX);
                    ledger.record_commits_of_own_votes();
                    ledger.record(Record::VoterName(name));
                    ledger.record(Record::Whole);
                }
                Goal::Inherit { copier, through, .. } => {
                    // Otherwise a later process would take the copies for unchecked votes.
                    if ledger.log().is_some() {
                        ledger.advance(Progress { committed: through, ..Progress::default() }, cx);
                        ledger.record_progress();
                    }
                    ledger.record(Record::Inherited(copier));
                }
            }
            self.stage = Stage::Syncing(ledger.flush(cx));
        }
        let Stage::Syncing(write) = self.stage else { return None };
        write.is_none_or(|ticket| ledger.is_synced(ticket)).then_some(match self.goal {
            Goal::Rejoin { .. } => Outcome::Rejoined,
            Goal::Inherit { leader, through, .. } => Outcome::Inherited { leader, through },
        })
    }
}

fn store(copies: Vec<Vote>, ledger: &mut Ledger, cx: &mut Context) {
    cx.note_many(Note::VotesCopied, copies.len() as u64);
    copies.into_iter().for_each(|vote| ledger.vote(vote));
}

impl Goal {
    fn survey(&self, from: Slot, cx: &mut Context) -> Survey {
        match self {
            Goal::Rejoin { sources, .. } => {
                let mut survey = Survey::new(Role::Acceptor, from, Slot::MAX, cx);
                sources.iter().for_each(|&(node, run)| survey.include(node, Expect::Run(run)));
                survey
            }
            Goal::Inherit { columns, through, .. } => {
                let mut survey = Survey::new(Role::Acceptor, from, *through, cx);
                for (column, seats) in cx.membership.grid.columns.iter().enumerate() {
                    let is_wanted = columns.contains(&column);
                    let expect = if is_wanted { Expect::AnyVoter } else { Expect::BallotOnly };
                    seats.iter().for_each(|&node| survey.include(node, expect));
                }
                survey
            }
        }
    }

    fn has_heard_enough(&self, survey: &Survey, voter_in: Option<Ballot>, cx: &Context) -> bool {
        let grid = &cx.membership.grid;
        // An heir does not copy the column that it stays in, so it must not be a replaced run.
        let is_listed_by = |ballot| grid.column_of(cx.me).is_none() || voter_in == Some(ballot);
        match self {
            Goal::Rejoin { sources, .. } => {
                sources.iter().all(|&(node, _)| survey.has_finished(node))
            }
            Goal::Inherit { columns, .. } => {
                let are_known = columns.iter().all(|&column| column < grid.columns.len());
                columns.is_empty() || are_known && survey.read_quorums(grid).any(is_listed_by)
            }
        }
    }
}
