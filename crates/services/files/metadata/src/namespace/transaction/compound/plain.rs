//! The short way for the commonest compound writes: a `txn` or a delete into a trash that succeeds, and is
//! about files of one partition.
//!
//! It uses the rules of single writes, and needs no votes. In any doubt it changes nothing, and the
//! [general way](super) finds the answer.

use gridlog_machine::{Actions, Growth, Moment, Position};

use super::{Compound, Step};
use crate::api::{Answer, Op, StepAnswer, partition_of, volume_of};
use crate::change::Aftermath;
use crate::hidden::trash_of;
use crate::namespace::entry::{answer, check_entry, growth};
use crate::namespace::rename::Rename;
use crate::namespace::trash::{NOTES, entry_path};
use crate::namespace::{Namespace, format_4};
use crate::path::Path;
use crate::store::{DirectoryId, Place, Record, Usage};

#[allow(clippy::large_enum_variant, reason = "it lives only while one command runs")]
enum Write<'a> {
    Nothing,
    Set(Option<Record>),
    Move(Rename<'a>, Place<'a>),
}

impl Namespace {
    pub(super) fn write_plain_txn(&mut self, at: Moment, txn: &Compound<'_>) -> Option<Answer> {
        if !txn.is_txn || at.commit != at.position || self.keeps_trash(txn.ends()[0].as_str()) {
            return None;
        }
        let (mut writes, mut all_growth) = (Vec::with_capacity(txn.steps.len()), Usage::ZERO);
        for (position, step) in (at.position.0 + 1..).map(Position).zip(&txn.steps) {
            let place = self.locate(step.to).ok().filter(is_plain)?;
            let write =
                self.decide_plain(Moment { position, commit: position, ..at }, step, &place)?;
            let grown = match &write {
                Write::Nothing => Usage::ZERO,
                Write::Set(new) => growth(place.record(), new.as_ref()),
                Write::Move(_, from) => growth(None, from.record()),
            };
            all_growth = all_growth + grown;
            // Each directory is checked for all the growth so far whenever it gains any.
            if grown != Usage::ZERO {
                self.check_room(at, place.parent, DirectoryId::ROOT, all_growth).ok()?;
            }
            writes.push((step, place, write));
        }
        let (mut answers, mut aftermaths) = (Vec::new(), Vec::new());
        for (step, place, write) in &writes {
            let (answer, aftermath) = self.apply_plain(at, step, place, write);
            answers.push(StepAnswer::from(answer));
            aftermaths.push(aftermath);
        }
        self.last_write.had_steps(at, aftermaths);
        Some(Answer::Txn(Ok(answers)))
    }

    /// `op` must be a delete, in a volume that keeps a trash.
    pub(in crate::namespace) fn trash_plain_file(
        &mut self,
        at: Moment,
        op: Op<'_>,
        path: Path<'_>,
    ) -> Option<Answer> {
        let is_usual = !format_4::governs(at)
            && at.growth == Growth::Allowed
            && op.width() <= at.width
            && partition_of(path.as_str()) == self.partition;
        let from = is_usual.then(|| self.locate(path).ok().filter(is_plain)).flatten()?;
        let file = from.record().filter(|it| it.grant.is_none() && it.is_sound())?;
        self.decide(at, op, &from).ok()?;
        let trash = &trash_of(volume_of(path.as_str()));
        let filed = entry_path(trash, file.id);
        let to = self.locate(Path::of_stored(&filed)).ok().filter(|it| it.occupant.is_none())?;
        self.hidden_record(trash).filter(|it| !it.is_placeholder())?;
        self.check_room(at, to.parent, DirectoryId::ROOT, file.weight() + NOTES).ok()?;

        self.last_write.had_steps(at, [Aftermath::of(at.log_ms, Some(file.id), None)]);
        self.store.rename(&from, &to, DirectoryId::ROOT);
        self.remove_notes(trash, file.id);
        self.add_notes(at, trash, file.id, path);
        self.expire_a_few(at, trash, file.id, &mut Actions::default());
        Some(Answer::Done)
    }

    /// `place` is that of the step's path, or of a rename's target.
    fn decide_plain<'a>(&self, at: Moment, step: &Step<'a>, place: &Place) -> Option<Write<'a>> {
        match step.op.general() {
            Op::Check { guard, is_absent, .. } => {
                check_entry(place.record(), guard, is_absent, at.log_ms)
                    .ok()
                    .map(|()| Write::Nothing)
            }
            Op::Make { .. } | Op::Update { .. } | Op::Remove { .. } | Op::Lease { .. }
                if !step.acquires() =>
            {
                let new = self.decide(at, step.op, place).ok()?;
                new.as_ref().is_none_or(|it| !it.is_directory()).then_some(Write::Set(new))
            }
            Op::Move { .. } => {
                let (rename, from) = (
                    Rename::parse(step.op, step.path).ok()?,
                    self.locate(step.path).ok().filter(is_plain)?,
                );
                let moved = rename
                    .check(at.log_ms, at.format, self.found(&from), self.found(place))
                    .ok()??;
                rename
                    .check_space(at.growth, &moved.source, moved.replaced.as_ref(), false)
                    .ok()
                    .map(|()| Write::Move(rename, from))
            }
            _ => None,
        }
    }

    fn apply_plain(
        &mut self,
        at: Moment,
        step: &Step,
        place: &Place,
        write: &Write,
    ) -> (Answer, Aftermath) {
        let (new, answer) = match write {
            Write::Nothing => return (Answer::Done, Aftermath::default()),
            Write::Set(new) => (new.as_ref(), answer(step.op, new.as_ref())),
            Write::Move(rename, from) => {
                self.set_in_place(from, None);
                (from.record(), rename.answer(from.record().map_or(0, |it| it.version)))
            }
        };
        self.set_in_place(place, new);
        self.collect(at, step.to, place.record(), new);
        (answer, Aftermath::of(at.log_ms, place.record().map(|old| old.id), new))
    }

    /// Unlike [`Store::set`](crate::store::Store::set), it leaves the other steps' places valid.
    fn set_in_place(&mut self, place: &Place<'_>, record: Option<&Record>) {
        let (before, after) = self.store.set_uncharged(place, record);
        self.store.charge(place.parent, DirectoryId::ROOT, before, after);
    }
}

/// Whether the name is free, or that of a file whose record shows its true version.
fn is_plain(place: &Place<'_>) -> bool {
    place.record().is_none_or(|it| !it.is_directory() && !it.is_format_3)
}
