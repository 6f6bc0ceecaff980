//! Compound writes: those that consist of several ordinary ones, and take effect at one position.
//!
//! They are `txn`, an exchange, a recursive delete, `mkdir` with parents, and all that touches a
//! [trash](crate::namespace::trash). Each step has one or two *legs*. A leg is voted on, judged and
//! applied by the code of the ordinary transaction that it resembles.
//!
//! | Step | First leg | Second leg |
//! | --- | --- | --- |
//! | An exchange | `from` moves to `to` | `to`, which has been set aside, moves to `from` |
//! | A delete or a replacement, with a trash | The write itself | What it drops moves to the trash |
//! | Any other | The write itself | |
//!
//! 1. Each participant's first vote is a [`report`] with its facts for every leg. Large legs, and the
//!    routes that pass to another home partition, follow in later votes, which the log paces.
//! 2. [`judge`] decides each step against the state before them all. No step names a path at or below
//!    one that another changes, so their order does not matter.
//! 3. Quotas are judged once, on the net effect. [`room`] asks those participants that must agree.
//! 4. Each participant [applies](apply) its share at the commit point.
//!
//! A partition that can do it all alone takes the same steps at once, with a vote that is never logged.

mod apply;
mod judge;
mod plain;
mod report;
mod room;

use gridlog_machine::{Actions, LogFormat, Moment, Tally, Transaction, Voting, codec};

use self::judge::NoPlan;
pub use self::report::{Legs, Report};
use super::Halt;
use super::votes::{Evidence, Fact, Statement};
use crate::api::{
    Answer, Error, Guard, LeaseAction, MAX_TXN_BYTES, MAX_TXN_STEPS, Op, Redirect, Reply,
    StepError, volume_of,
};
use crate::hidden::{ASIDE, trash_of};
use crate::namespace::command::{Command, Refusal};
use crate::namespace::quota::Amounts;
use crate::namespace::rename::Rename;
use crate::namespace::trash::{arrival_path, dropped_by, entry_path};
use crate::namespace::{Namespace, format_4};
use crate::path::Path;

/// A compound write whose steps are all well formed.
pub struct Compound<'a> {
    pub steps: Vec<Step<'a>>,
    is_txn: bool,
    /// The path of the trash of the volume that is written.
    trash: String,
    /// For a `mkdir` with parents or an `undelete`: see [`locking_at`](crate::api::Options::locking_at).
    pub lock_depth: usize,
}

pub struct Step<'a> {
    pub op: Op<'a>,
    pub path: Path<'a>,
    /// The same as `path`, unless the step is a rename.
    pub to: Path<'a>,
    /// The hidden end of one of its legs, if it has such a leg.
    hidden: String,
}

/// The moves of one step's two legs.
type Moves<'a> = [Option<Rename<'a>>; 2];

impl<'a> Step<'a> {
    fn parse(format: LogFormat, op: Op<'a>, trash: &str) -> Result<Step<'a>, Error> {
        format_4::check_is_known(format, &op)?;
        Command::check_numbers(&op)?;
        let path = Path::parse(op.path())?;
        let to = op.destination().map_or(Ok(path), Path::parse)?;
        if path.is_root() || to.is_root() {
            return Err(Error::Invalid);
        }
        let hidden = match op {
            Op::Exchange { .. } => format!("{}/{ASIDE}", to.parent().as_str()),
            Op::Undelete { id, .. } => entry_path(trash, id),
            _ if dropped_by(op).is_some() && to.depth() > 1 => arrival_path(trash),
            _ => String::new(),
        };
        Ok(Step { op, path, to, hidden })
    }

    fn is_check(&self) -> bool {
        matches!(self.op, Op::Check { .. })
    }

    fn acquires(&self) -> bool {
        matches!(self.op.general(), Op::Lease { action: LeaseAction::Acquire { .. }, .. })
    }

    /// Whether a `txn` in `volume` may have this step after `earlier` ones. A volume's own entry has a
    /// copy elsewhere, and its limits are for administrators, so it may only be checked.
    fn may_follow(&self, earlier: &[Step<'_>], volume: Path<'_>) -> bool {
        let is_write = matches!(
            self.op.general(),
            Op::Make { .. }
                | Op::Update { .. }
                | Op::Remove { .. }
                | Op::RemoveAll { .. }
                | Op::Move { .. }
                | Op::Exchange { .. }
                | Op::Lease { .. }
                | Op::Limit { .. }
        );
        let is_inside = self.path.is_below(volume) && self.to.is_below(volume);
        (is_write && is_inside || self.is_check() && (is_inside || self.path == volume))
            && self.op.held_lease().is_none()
            && !earlier.iter().any(|other| self.changes_for(other) || other.changes_for(self))
    }

    /// Whether this step changes a path that is at or above one of `other`'s.
    fn changes_for(&self, other: &Step<'_>) -> bool {
        let covers = |top| [other.path, other.to].iter().any(|it| *it == top || it.is_below(top));
        !self.is_check() && (covers(self.path) || covers(self.to))
    }

    fn moves(&self) -> Moves<'_> {
        let (&Step { op, path, to, .. }, hidden) = (self, Path::of_stored(&self.hidden));
        let leg = |from, to, guard| Some(Rename::to_free_name(from, to, guard));
        let to_trash = |guard| leg(to, hidden, guard).filter(|_| !hidden.is_root());
        match op.general() {
            Op::Exchange { guard, to_guard, .. } => {
                [leg(path, to, guard), leg(hidden, path, to_guard)]
            }
            Op::Undelete { .. } => [leg(hidden, to, Guard::default()), None],
            Op::Move { to_guard, .. } => [Rename::parse(op, path).ok(), to_trash(to_guard)],
            Op::Remove { guard, .. } | Op::RemoveAll { guard, .. } => [None, to_trash(guard)],
            _ => [None, None],
        }
    }

    /// The moves as a vote sees them. Nothing has been set aside yet.
    fn moves_before_commit(&self) -> Moves<'_> {
        let [first, mut second] = self.moves();
        second.iter_mut().for_each(|rename| rename.from = self.to);
        [first, second]
    }

    /// Whether it concerns the trash as a whole, which then needs all its holders.
    fn needs_whole_trash(&self) -> bool {
        let op = self.op.general();
        matches!(
            op,
            Op::TrashSet { .. } | Op::CollectSet { .. } | Op::Remove { .. } | Op::RemoveAll { .. }
        ) && self.path.depth() == 1
    }
}

impl<'a> Compound<'a> {
    /// Fails with the reply to a command that is malformed.
    pub fn parse(format: LogFormat, command: Command<'a>) -> Result<Compound<'a>, Reply> {
        let Command { op, path, options } = command;
        let lock_depth = options.lock_depth(format);
        let trash = trash_of(volume_of(op.destination().unwrap_or(op.path())));
        let Op::Txn { count, steps: encoded, .. } = op else {
            let step = Step::parse(format, op, &trash).map_err(|error| match op {
                Op::MakeAll { .. } => Reply::Ok(Answer::MadeAll { id: 0, version: 1, created: 0 }),
                _ => Reply::Err(error),
            })?;
            return Ok(Compound { steps: vec![step], is_txn: false, trash, lock_depth });
        };
        let invalid = Reply::Err(Error::Invalid);
        if path.depth() != 1
            || !(1..=MAX_TXN_STEPS).contains(&count)
            || encoded.len() > MAX_TXN_BYTES
        {
            return Err(invalid);
        }
        let (mut steps, mut rest) = (Vec::with_capacity(count as usize), encoded);
        for index in 0..count {
            let step =
                codec::take(&mut rest).ok().and_then(|op| Step::parse(format, op, &trash).ok());
            let refused = Reply::Ok(Answer::Txn(Err(StepError { index, error: Error::Invalid })));
            steps.push(step.filter(|step| step.may_follow(&steps, path)).ok_or(refused)?);
        }
        if rest.is_empty() {
            Ok(Compound { steps, is_txn: true, trash, lock_depth })
        } else {
            Err(invalid)
        }
    }

    /// A path in each volume that it names: the source's, and the target's.
    pub fn ends(&self) -> [Path<'a>; 2] {
        [self.steps[0].path, self.steps[0].to]
    }

    /// The reply if the step at `index` is refused.
    fn refusal(&self, index: usize, refusal: Refusal) -> Reply {
        match refusal {
            Refusal::Error(error) if self.is_txn => {
                Reply::Ok(Answer::Txn(Err(StepError { index: index as u32, error })))
            }
            other => other.into(),
        }
    }

    pub(super) fn tally(&self, at: Moment, transaction: &Transaction<'_>) -> Tally {
        let evidence = &Evidence::of(transaction);
        self.judge(at, evidence, |plan| match plan.map(|it| it.check_room(transaction, evidence)) {
            Ok(Err(Halt::Ask(participant, _))) | Err(NoPlan::Awaits(participant)) => {
                Tally::Ask(participant)
            }
            _ => Tally::Commit,
        })
    }
}

impl Namespace {
    /// Carries out a compound write that was sent to this partition alone.
    #[inline(never)]
    pub(in crate::namespace) fn write_compound(&mut self, at: Moment, command: Command) -> Reply {
        let compound = match Compound::parse(at.format, command) {
            _ if command.op.width() > at.width => return Reply::Err(Error::Invalid),
            Ok(compound) => compound,
            Err(reply) => return reply,
        };
        if let Some(answer) = self.write_plain_txn(at, &compound) {
            return Reply::Ok(answer);
        }
        // With no participants, whatever needs the home's grant or a directory's holders is redirected.
        let alone = &Transaction::begin(at.position, &[], &[]);
        let mut vote = Statement::default();
        self.state_trash(compound.ends().map(Some), &mut vote);
        self.state_collection(compound.ends().map(Some), &mut vote);
        self.state_compound(at, &compound, alone, &mut vote);
        compound.judge(at, &Evidence::of_one(alone, self.partition, &vote), |plan| {
            let plan = match plan {
                Ok(plan) => plan,
                Err(no_plan) => return no_plan.into(),
            };
            if let Err(refusal) = self.check_own_room(&plan.growth) {
                return compound.refusal(plan.last_to_grow, refusal);
            }
            if plan.lacks_space {
                return Reply::Err(Error::NoSpace);
            }
            if self.needs_transaction(at, &compound, &plan) {
                return Reply::Redirect(Redirect::NeedsHome);
            }
            self.apply_steps(at, &compound, plan.effects, &mut Actions::default())
                .map_or_else(Reply::Err, |()| Reply::Ok(plan.answer))
        })
    }

    /// A later vote. It has what the first one left out, or is about room.
    pub(super) fn vote_again_on_compound(
        &mut self,
        at: Moment,
        compound: &Compound<'_>,
        transaction: &Transaction<'_>,
        actions: &mut Actions,
    ) -> Voting {
        let evidence = &Evidence::of(transaction);
        if evidence.deferring.contains(&self.partition) {
            return self.deferred_legs(at, compound, transaction).cast();
        }
        compound.judge(at, evidence, |plan| {
            let mut vote = Statement::default();
            match plan {
                Ok(plan) => match self.make_room(at, transaction.position, &plan, actions) {
                    Some(room) => vote.say(Fact::Grant(room)),
                    None => return Voting::Wait,
                },
                Err(NoPlan::Awaits(_)) => match self.departing_routes(compound) {
                    Some(routes) => vote = routes,
                    None => return Voting::Abort,
                },
                // A lease has run out meanwhile, which settles it.
                Err(NoPlan::Refused(_)) => {}
            }
            vote.cast()
        })
    }

    /// `promised` is the room that this partition, as a home, has voted to grant.
    pub(super) fn commit_compound(
        &mut self,
        at: Moment,
        compound: &Compound<'_>,
        (transaction, evidence): (&Transaction<'_>, &Evidence<'_>),
        promised: Option<Amounts>,
        actions: &mut Actions,
    ) -> Reply {
        compound.judge(at, evidence, |plan| {
            let plan = match plan {
                Ok(plan) => plan,
                Err(no_plan) => return no_plan.into(),
            };
            let granted = match plan.check_room(transaction, evidence) {
                Ok(_) if plan.lacks_space => return Reply::Err(Error::NoSpace),
                Ok(granted) => granted,
                Err(Halt::Refused(refusal)) => return compound.refusal(plan.last_to_grow, refusal),
                Err(Halt::Ask(..)) => return Reply::Redirect(Redirect::Busy),
            };
            promised.inspect(|grant| self.record_grant(grant));
            let escrow = self.escrow_in(&plan.growth);
            let applied = self.apply_steps(at, compound, plan.effects, actions);
            self.restore_escrow(&escrow);
            let is_held =
                |id| self.layout.get(id).is_some_and(|it| it.totals.is_held_by(self.partition));
            if plan.wishes.is_some_and(|(wisher, _)| wisher == self.partition)
                && granted.iter().all(|&(id, _)| is_held(id))
            {
                self.receive_grant(&granted);
            }
            self.start_reaper(at, actions);
            applied.map_or_else(Reply::Err, |()| Reply::Ok(plan.answer))
        })
    }
}
