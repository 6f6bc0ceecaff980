//! Decides a compound write from its votes, apart from the quotas.

use gridlog_machine::{Growth, Moment, PartitionId, Position};

use super::room::NetGrowth;
use super::{Compound, Moves, Step};
use crate::api::{
    Answer, Collection, DeadRow, Error, Fields, Guard, Op, ROOT_PARTITION, Redirect, Reply,
    StepAnswer,
};
use crate::namespace::command::Refusal;
use crate::namespace::entry::{check_entry, check_guard, check_is_expected, check_token};
use crate::namespace::quota::Amounts;
use crate::namespace::rename::Rename;
use crate::namespace::transaction::rename::RenameEffect;
use crate::namespace::transaction::votes::{End, Evidence};
use crate::namespace::transaction::{Effect, Halt, entry, limits, rename};
use crate::namespace::trash::NOTES;
use crate::namespace::{format_4, format_6};
use crate::path::Path;
use crate::store::{Record, Usage};

/// What a compound write does if there is room for it.
pub struct Plan<'a> {
    /// One for each step.
    pub effects: Vec<StepEffect<'a>>,
    pub answer: Answer,
    pub growth: NetGrowth<'a>,
    /// The index of the last step that adds to any directory. A quota's refusal names this one.
    pub last_to_grow: usize,
    /// The participant that owns everything, and the escrow that it wishes for.
    pub wishes: Option<(PartitionId, &'a Amounts)>,
    /// Whether it must be refused for want of memory, if the quotas let it pass.
    pub lacks_space: bool,
}

type Leg<'a> = Box<RenameEffect<'a>>;

pub enum StepEffect<'a> {
    /// What the ordinary transaction does.
    Plain(Effect<'a>),
    /// An entry moves to the trash, and another may then take its place.
    Trash {
        dropped: Leg<'a>,
        replacement: Option<Leg<'a>>,
    },
    Exchange([Leg<'a>; 2]),
    Undelete(Leg<'a>, u64),
    /// A write to one entry, which also consumes a row.
    Revive(Effect<'a>, DeadRow),
    Bury {
        id: u64,
        entries: u64,
    },
    MakeAll {
        id: u64,
        owner: PartitionId,
        existing_depth: usize,
        fields: Fields<'a>,
    },
    SetTrash {
        keep_ms: u64,
    },
    SetCollection(Option<Collection>),
}

/// One step, with all that is known about it.
struct Case<'a> {
    /// Its `position` is the step's own.
    at: Moment,
    /// One more position that the step owns, if it is an exchange.
    spare: Position,
    step: &'a Step<'a>,
    moves: &'a Moves<'a>,
    legs: &'a [Evidence<'a>],
    whole: &'a Evidence<'a>,
    lock_depth: usize,
}

type Verdict<'a> = Result<(StepEffect<'a>, Answer), Halt>;

/// Why the votes so far give no plan.
pub enum NoPlan {
    /// The write does nothing.
    Refused(Reply),
    /// This participant has left something out of its first vote.
    Awaits(PartitionId),
}

impl From<NoPlan> for Reply {
    fn from(no_plan: NoPlan) -> Reply {
        match no_plan {
            NoPlan::Refused(reply) => reply,
            // The tally would have asked. Every participant finds the same, so this is safe.
            NoPlan::Awaits(_) => Reply::Redirect(Redirect::Busy),
        }
    }
}

impl<R: Into<Refusal>> From<R> for NoPlan {
    fn from(refusal: R) -> NoPlan {
        NoPlan::Refused(refusal.into().into())
    }
}

impl Compound<'_> {
    /// Calls `then` with the plan, or with the reason that there is none. A plan borrows from
    /// what is put together here, and so cannot be returned.
    pub(super) fn judge<T>(
        &self,
        at: Moment,
        whole: &Evidence<'_>,
        then: impl FnOnce(Result<Plan<'_>, NoPlan>) -> T,
    ) -> T {
        let mut legs = Vec::from_iter((0..2 * self.steps.len()).map(|_| whole.for_leg()));
        let first = whole.reports.iter().map(|(voter, report)| (voter, &report.legs));
        for (voter, stated) in first.chain(whole.later_legs.iter().map(|(voter, it)| (voter, it))) {
            for &(number, vote) in stated {
                legs.get_mut(usize::from(number)).into_iter().for_each(|leg| leg.add(*voter, vote));
            }
        }
        // A home partition sends routes in one leg at most.
        for &(voter, vote) in &whole.payloads {
            let leg = legs.iter_mut().find(|leg| leg.awaits_payload_of(voter));
            leg.into_iter().for_each(|leg| leg.add(voter, vote));
        }
        for (number, leg) in legs.iter_mut().enumerate() {
            leg.assume_room(matches!(self.steps[number / 2].op, Op::Exchange { .. }));
        }
        let moves = Vec::from_iter(self.steps.iter().map(Step::moves));
        let judges_space_last = !self.is_txn && !format_4::governs(at);
        match self.plan(at, whole, &legs, &moves) {
            Err(NoPlan::Refused(Reply::Err(Error::NoSpace))) if judges_space_last => {}
            plan => return then(plan),
        }
        // A quota's refusal comes first, and only the whole plan shows whether there is one.
        legs.iter_mut().for_each(|leg| leg.assume_space(at));
        let plan = self.plan(at, whole, &legs, &moves);
        let plan =
            plan.map_err(|why| if format_6::governs(at) { Error::NoSpace.into() } else { why });
        then(plan.map(|plan| Plan { lacks_space: true, wishes: None, ..plan }))
    }

    fn plan<'a>(
        &'a self,
        at: Moment,
        whole: &'a Evidence<'a>,
        legs: &'a [Evidence<'a>],
        moves: &'a [Moves<'a>],
    ) -> Result<Plan<'a>, NoPlan> {
        if whole.is_unusable || legs.iter().any(|leg| leg.is_unusable) {
            return Err(Error::Invalid.into());
        }
        if whole.reports.iter().any(|(_, report)| report.is_too_large) {
            return Err(Redirect::TooLarge.into());
        }
        if whole.would_trash && !whole.keeps_trash[End::Target as usize] {
            whole.home(self.ends()[1])?;
        }
        // A token must name one lease, so several cannot all have the commit point. Each takes its step's
        // position. In format 4 that is too low if another lease has come and gone while the command waited.
        let has_several_leases = self.steps.iter().filter(|step| step.acquires()).count() > 1;
        if format_4::governs(at)
            && has_several_leases
            && whole.reports.iter().any(|(_, report)| report.has_waited)
        {
            return Err(Redirect::Busy.into());
        }
        if let Some(&voter) = whole.deferring.iter().min() {
            return Err(NoPlan::Awaits(voter));
        }
        let (mut effects, mut answers) = (Vec::new(), Vec::new());
        let (mut growth, mut last_to_grow) = (NetGrowth::above(self), 0);
        for (index, ((step, moves), legs)) in
            self.steps.iter().zip(moves).zip(legs.chunks(2)).enumerate()
        {
            // The first position may be the commit point, which old entries below a moved directory show.
            let skipped = self.is_txn || matches!(step.op, Op::Exchange { .. });
            let first = if skipped { at.first_late_position().0 + 1 } else { at.position.0 };
            let position = Position(first + index as u64);
            let spare = Position(position.0 + self.steps.len() as u64);
            let commit = if has_several_leases && step.acquires() { position } else { at.commit };
            let case = Case {
                at: Moment { position, commit, ..at },
                spare,
                step,
                moves,
                legs,
                whole,
                lock_depth: self.lock_depth,
            };
            let gains = growth.gains;
            let (effect, answer) = case.judge(&mut growth).map_err(|halt| match halt {
                Halt::Refused(refusal) => NoPlan::Refused(self.refusal(index, refusal)),
                Halt::Ask(..) if format_4::governs(at) => {
                    NoPlan::Refused(self.refusal(index, format_4::ROUTES_DO_NOT_FIT.into()))
                }
                Halt::Ask(voter, _) => NoPlan::Awaits(voter),
            })?;
            last_to_grow = if growth.gains > gains { index } else { last_to_grow };
            effects.push(effect);
            answers.push(answer);
        }
        let answer = match self.is_txn {
            true => Answer::Txn(Ok(answers.into_iter().map(StepAnswer::from).collect())),
            false => answers.remove(0),
        };
        let mut wishes = whole.reports.iter().map(|(voter, report)| (*voter, &report.above.wishes));
        let wishes = wishes.find(|(_, wishes)| !wishes.is_empty());
        Ok(Plan { effects, answer, growth, last_to_grow, wishes, lacks_space: false })
    }
}

/// The result of an ordinary transaction's judge. It can ask only for a payload.
fn settled(judged: Result<(Effect<'_>, Reply), Halt>) -> Result<(Effect<'_>, Answer), Halt> {
    match judged? {
        (effect, Reply::Ok(answer)) => Ok((effect, answer)),
        _ => unreachable!("a write that goes ahead has an answer"),
    }
}

/// Several entries get versions at one commit point, so each takes a position of the command's. In format 4
/// that is too low if a later write has overtaken the command, and the client must send it again.
fn check_rises(old: &Record, new: Position) -> Result<(), Refusal> {
    if old.version < new.0 { Ok(()) } else { Err(Redirect::Busy.into()) }
}

impl<'a> Case<'a> {
    fn judge(&self, growth: &mut NetGrowth<'a>) -> Verdict<'a> {
        let (path, evidence) = (self.step.path, &self.legs[0]);
        let verdict = match self.step.op.general() {
            Op::Check { guard, is_absent, .. } => self.check(guard, is_absent),
            Op::Move { .. } => self.rename(growth),
            Op::Exchange { guard, to_guard, .. } => self.exchange([guard, to_guard], growth),
            Op::Undelete { id, .. } => self.undelete(id, growth),
            Op::Revive { row, .. } => self.revive(row, growth),
            Op::Remove { guard, .. } | Op::RemoveAll { guard, .. } => self.remove(guard, growth),
            Op::MakeAll { fields, .. } => self.make_all(fields, growth),
            Op::TrashSet { keep_s, .. } => {
                evidence.entry(End::Target)?.found.ok_or(Error::NotFound)?;
                Ok((StepEffect::SetTrash { keep_ms: keep_s * 1000 }, Answer::Done))
            }
            Op::CollectSet { collection, .. } => {
                evidence.entry(End::Target)?.found.ok_or(Error::NotFound)?;
                if evidence.owes_files {
                    return Err(Error::NotEmpty.into());
                }
                let resumed = evidence.kept_floor.zip(collection);
                let resumed = resumed.map(|(old, new)| new.replacing(Some(old), self.at.format));
                Ok((StepEffect::SetCollection(resumed.or(collection)), Answer::Done))
            }
            Op::Limit { if_id, names, bytes, .. } => {
                let judged = limits::judge(path, if_id, Usage::limited_to(names, bytes), evidence);
                let (effect, answer) = settled(judged.map(|it| (it, Reply::Ok(Answer::Done))))?;
                Ok((StepEffect::Plain(effect), answer))
            }
            _ => self.write_entry(growth),
        }?;
        let lacks_holders = || self.whole.reports.iter().any(|(_, report)| report.lacks_holders);
        if self.step.needs_whole_trash() && lacks_holders() {
            return Err(Redirect::NeedsHolders.into());
        }
        Ok(verdict)
    }

    fn check(&self, guard: Guard, is_absent: bool) -> Verdict<'a> {
        let found = match self.legs[0].entry(End::Target) {
            Err(Refusal::Error(Error::NotFound)) => None,
            owned => owned?.found,
        };
        check_entry(found.as_ref().map(|it| &it.record), guard, is_absent, self.at.log_ms)?;
        Ok((StepEffect::Plain(Effect::None), Answer::Done))
    }

    fn write_entry(&self, growth: &mut NetGrowth<'a>) -> Verdict<'a> {
        let (op, path, evidence) = (self.step.op.as_ordinary(), self.step.path, &self.legs[0]);
        let is_update = matches!(op.general(), Op::Update { .. });
        let at = if is_update { Moment { commit: self.at.position, ..self.at } } else { self.at };
        let (effect, answer) = settled(entry::judge(at, op, path, evidence))?;
        let old = evidence.entry(End::Target)?.found.map(|found| found.record);
        old.iter().filter(|_| is_update).try_for_each(|old| check_rises(old, at.position))?;
        let Effect::Entry(change) = &effect else { unreachable!("it is a write to one entry") };
        let [before, after] =
            [&old, &change.record].map(|it| it.as_ref().map_or(Usage::ZERO, Record::weight));
        growth.lose(path, before - after);
        growth.gain(path, after - before);
        Ok((StepEffect::Plain(effect), answer))
    }

    fn remove(&self, guard: Guard, growth: &mut NetGrowth<'a>) -> Verdict<'a> {
        let (&Step { op, path, .. }, is_volume) = (self.step, self.step.path.depth() == 1);
        if is_volume && !self.whole.includes(ROOT_PARTITION) {
            return Err(Redirect::Misrouted.into());
        }
        let found = self.legs[0].entry(End::Target)?.found.ok_or(Error::NotFound)?;
        if is_volume {
            self.whole.target_volume().check_may_delete(self.at, op, found.has_entries())?;
        }
        if matches!(op.general(), Op::Remove { .. }) && found.has_entries()? {
            return Err(Error::NotEmpty.into());
        }
        check_guard(&found.record, guard, self.at.log_ms)?;
        if self.legs[0].leased_until_ms >= Some(self.at.log_ms) {
            return Err(Error::LeaseHeld.into());
        }
        let weight = found.weight()?;
        match self.legs[0].has_unread_leases {
            true if self.whole.participants.is_empty() => return Err(Redirect::NeedsHome.into()),
            // The lease at which a holder stopped has run out since it voted.
            true => return Err(Redirect::Busy.into()),
            false => growth.lose(path, weight),
        }
        let live = self.legs[0].expected_leases.iter().filter(|it| it.1 >= self.at.log_ms);
        if live.map(|it| it.0).fold(0, usize::saturating_add) < op.ended_leases().expected().len() {
            return Err(Error::LeaseLost.into());
        }
        let effect = match self.to_trash(growth)? {
            Some(dropped) => StepEffect::Trash { dropped, replacement: None },
            None => StepEffect::Bury { id: found.record.id, entries: weight.names },
        };
        Ok((effect, Answer::Done))
    }

    fn keeps_trash(&self) -> bool {
        self.whole.keeps_trash[End::Target as usize]
    }

    /// The leg that takes what the step drops to the trash, if it goes there.
    fn to_trash(&self, growth: &mut NetGrowth<'a>) -> Result<Option<Leg<'a>>, Halt> {
        let Some(leg) = self.moves[1].as_ref().filter(|_| self.keeps_trash()) else {
            return Ok(None);
        };
        let (Effect::Rename(mut effect), _) = settled(rename::judge(self.at, leg, &self.legs[1]))?
        else {
            unreachable!("nothing is at two paths")
        };
        effect.renewed = None;
        growth.gain_in_trash(leg.to, effect.moved.weight + NOTES);
        Ok(Some(effect))
    }

    /// Judges the move of a leg. It has no effect if its two ends are the same.
    fn judge_move(
        &self,
        leg: usize,
        growth: &mut NetGrowth<'a>,
    ) -> Result<(Option<Leg<'a>>, Answer), Halt> {
        let rename: &Rename<'_> = self.moves[leg].as_ref().expect("the step has this move");
        let (effect, mut answer) = settled(rename::judge(self.at, rename, &self.legs[leg]))?;
        let Effect::Rename(mut effect) = effect else { return Ok((None, answer)) };
        let old = &effect.moved.source.record;
        if let Some(renewed) =
            effect.renewed.as_mut().filter(|new| old.is_format_3 && !new.is_format_3)
        {
            let own = [self.at.position, self.spare][leg];
            check_rises(old, own)?;
            (renewed.version, answer) = (own.0, rename.answer(own.0));
        }
        growth.lose(rename.from, effect.moved.weight);
        growth.gain(rename.to, effect.moved.weight);
        Ok((Some(effect), answer))
    }

    fn rename(&self, growth: &mut NetGrowth<'a>) -> Verdict<'a> {
        let (effect, answer) = self.judge_move(0, growth)?;
        let Some(mut effect) = effect else { return Ok((StepEffect::Plain(Effect::None), answer)) };
        if let Some(replaced) = &effect.moved.replaced {
            growth.lose(self.step.to, replaced.weight()?);
            if let Some(dropped) = self.to_trash(growth)? {
                effect.moved.replaced = None;
                return Ok((StepEffect::Trash { dropped, replacement: Some(effect) }, answer));
            }
        }
        Ok((StepEffect::Plain(Effect::Rename(effect)), answer))
    }

    fn exchange(&self, guards: [Guard; 2], growth: &mut NetGrowth<'a>) -> Verdict<'a> {
        let (from, to): (Path<'_>, Path<'_>) = (self.step.path, self.step.to);
        let [one, other] = [self.legs[0].entry(End::Source)?, self.legs[1].entry(End::Source)?];
        let records =
            [one.found.ok_or(Error::NotFound)?.record, other.found.ok_or(Error::NotFound)?.record];
        if from.is_below(to) || to.is_below(from) {
            return Err(Error::Invalid.into());
        }
        if (from.depth() == 1 || to.depth() == 1) && !(from == to && format_6::governs(self.at)) {
            return Err(Error::CrossVolume.into());
        }
        let ends = || records.iter().zip(guards);
        ends().try_for_each(|(record, guard)| check_is_expected(Some(record), guard))?;
        if from != to || !format_6::governs(self.at) {
            ends().try_for_each(|(record, guard)| {
                check_token(record.live_grant(self.at.log_ms), guard.token)
            })?;
        }
        if from == to {
            return Ok((
                StepEffect::Plain(Effect::None),
                Answer::Changed { version: records[0].version },
            ));
        }
        let ((there, answer), (back, _)) =
            (self.judge_move(0, growth)?, self.judge_move(1, growth)?);
        Ok((StepEffect::Exchange([there, back].map(|it| it.expect("its ends differ"))), answer))
    }

    fn undelete(&self, id: u64, growth: &mut NetGrowth<'a>) -> Verdict<'a> {
        let mut expiries = self.whole.reports.iter().map(|(_, report)| report.expiry_ms);
        let source = self.legs[0].entry(End::Source);
        // Only a lock on the volume keeps a delete from putting the entry there before the commit point.
        let is_absent =
            !matches!(source, Err(Refusal::Redirect(_))) && expiries.clone().all(|it| it.is_none());
        if is_absent && self.lock_depth > 1 && !self.whole.participants.is_empty() {
            return Err(Redirect::NeedsLockAt { depth: 1 }.into());
        }
        source?;
        if expiries.all(|it| it <= Some(self.at.log_ms)) {
            return Err(Error::NotFound.into());
        }
        let (effect, answer) = self.judge_move(0, growth)?;
        Ok((StepEffect::Undelete(effect.expect("its ends differ"), id), answer))
    }

    /// Reads do not wait for a transaction, so a collector may list the row after its partition has voted. That is
    /// why its age is judged here, at the commit point.
    fn revive(&self, row: DeadRow, growth: &mut NetGrowth<'a>) -> Verdict<'a> {
        let report = self.whole.reports.iter().find(|(voter, _)| *voter == row.queue);
        if report.ok_or(Redirect::Misrouted)?.1.expiry_ms <= Some(self.at.log_ms) {
            return Err(Error::NotFound.into());
        }
        let (StepEffect::Plain(Effect::Entry(mut change)), _) = self.write_entry(growth)? else {
            unreachable!("it is a write to one entry")
        };
        let record = change.record.as_mut().expect("it is no delete");
        record.id = row.id;
        let answer = Answer::Changed { version: record.version };
        Ok((StepEffect::Revive(Effect::Entry(change), row), answer))
    }

    fn make_all(&self, fields: Fields<'a>, growth: &mut NetGrowth<'a>) -> Verdict<'a> {
        let (path, evidence) = (self.step.path, &self.legs[0]);
        match evidence.entry(End::Target).map(|owned| owned.found.map(|found| found.record)) {
            Ok(Some(record @ Record { id, version, .. })) if record.is_directory() => {
                return Ok((
                    StepEffect::Plain(Effect::None),
                    Answer::MadeAll { id, version, created: 0 },
                ));
            }
            Ok(Some(_)) => return Err(Error::Exists.into()),
            Ok(None) | Err(Refusal::Error(Error::NotFound)) => {}
            Err(refusal) => return Err(refusal.into()),
        }
        let mut reports = self.whole.reports.iter();
        let stated = reports.find_map(|(voter, report)| Some((*voter, report.existing_depth?)));
        let (owner, existing_depth) =
            stated.filter(|it| it.1 < path.depth()).ok_or(Error::Invalid)?;
        if existing_depth + 1 < self.lock_depth {
            return Err(Redirect::NeedsLockAt { depth: existing_depth as u16 + 1 }.into());
        }
        let catalogue = (existing_depth == 0).then_some(ROOT_PARTITION);
        if catalogue.is_some_and(|it| !evidence.includes(it)) {
            return Err(Redirect::NeedsHolders.into());
        }
        if catalogue.into_iter().chain([owner]).any(|it| evidence.growth(it) != Growth::Allowed) {
            return Err(Error::NoSpace.into());
        }
        let created = (path.depth() - existing_depth) as u32;
        let highest = (1..created).fold(path, |below, _| below.parent());
        growth.gain(highest, Usage { names: created.into(), bytes: 0 });
        let id = self.at.position.0 + u64::from(created - 1);
        Ok((
            StepEffect::MakeAll { id, owner, existing_depth, fields },
            Answer::MadeAll { id, version: id, created },
        ))
    }
}
