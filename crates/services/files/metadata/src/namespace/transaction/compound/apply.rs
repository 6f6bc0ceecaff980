//! Applies one partition's share of a compound write.

use gridlog_machine::{Actions, Moment, Position};

use super::judge::{Plan, StepEffect};
use super::report::directories_bytes;
use super::{Compound, Step};
use crate::api::{Error, Fields, Kind, ROOT_PARTITION, partition_of, volume_of};
use crate::change::Aftermath;
use crate::hidden::ASIDE;
use crate::namespace::entry::new_record;
use crate::namespace::reaper::FREED_AT_ONCE;
use crate::namespace::transaction::Effect;
use crate::namespace::transaction::rename::{RenameEffect, is_paced};
use crate::namespace::{Namespace, format_4};
use crate::path::Path;
use crate::store::{DirectoryId, Usage};

impl StepEffect<'_> {
    fn aftermath(&self, at @ Moment { log_ms, .. }: Moment) -> Aftermath {
        match self {
            StepEffect::Plain(effect) | StepEffect::Revive(effect, _) => effect.aftermath(log_ms),
            StepEffect::Trash { dropped, replacement } => Aftermath {
                dropped_id: Some(dropped.moved.source.record.id),
                ..replacement.as_ref().map(|it| it.aftermath(log_ms)).unwrap_or_default()
            },
            StepEffect::Exchange([there, back]) => {
                Aftermath { exchanged: back.aftermath(log_ms).entry, ..there.aftermath(log_ms) }
            }
            StepEffect::Undelete(effect, _) => effect.aftermath(log_ms),
            StepEffect::Bury { id, .. } => Aftermath::of(log_ms, Some(*id), None),
            StepEffect::MakeAll { id, fields, .. } => {
                let at = Moment { position: Position(*id), ..at };
                Aftermath::of(log_ms, None, Some(&new_record(at, Kind::Directory, fields)))
            }
            StepEffect::SetTrash { .. } | StepEffect::SetCollection(_) => Aftermath::default(),
        }
    }
}

impl Namespace {
    /// Only a transaction can log the message that starts the reaper, or have its growth paced.
    pub(super) fn needs_transaction(
        &self,
        at: Moment,
        compound: &Compound<'_>,
        plan: &Plan<'_>,
    ) -> bool {
        let trash = || self.store.resolve(Path::of_stored(&compound.trash));
        plan.effects.iter().any(|effect| match *effect {
            StepEffect::Bury { entries, .. } => entries > FREED_AT_ONCE,
            StepEffect::SetTrash { keep_ms: 0 } => {
                trash().is_ok_and(|it| self.store.directory(it).used.names + 2 > FREED_AT_ONCE)
            }
            StepEffect::SetCollection(None) => true,
            StepEffect::MakeAll { existing_depth, .. } => {
                is_paced(at, directories_bytes(compound.steps[0].path, existing_depth))
            }
            _ => false,
        })
    }

    /// Files grow last, so that no volume holds more on the way than it may.
    pub(super) fn apply_steps(
        &mut self,
        at: Moment,
        compound: &Compound<'_>,
        effects: Vec<StepEffect<'_>>,
        actions: &mut Actions,
    ) -> Result<(), Error> {
        self.last_write.had_steps(at, effects.iter().map(|effect| effect.aftermath(at)));
        let size_at = |path| Some(self.store.locate(path).ok()?.record()?.size);
        let mut steps = Vec::from_iter(compound.steps.iter().zip(effects));
        steps.sort_by_cached_key(|(step, effect)| match effect {
            StepEffect::Plain(Effect::Entry(it)) => {
                it.record.as_ref().map(|it| it.size) > size_at(step.path)
            }
            _ => false,
        });
        let mut steps = steps.into_iter();
        steps.try_for_each(|(step, effect)| {
            self.apply_step(at, step, &compound.trash, effect, actions)
        })
    }

    fn apply_step(
        &mut self,
        at: Moment,
        step: &Step<'_>,
        trash: &str,
        effect: StepEffect<'_>,
        actions: &mut Actions,
    ) -> Result<(), Error> {
        match effect {
            StepEffect::Plain(effect) => self.apply_effect(at, effect, None, actions)?,
            StepEffect::Trash { dropped, replacement } => {
                self.apply_rename(&dropped, actions)?;
                self.file_in_trash(at, trash, dropped.moved.source.record.id, step.to);
                self.expire_a_few(at, trash, dropped.moved.source.record.id, actions);
                replacement.iter().try_for_each(|effect| self.apply_rename(effect, actions))?;
            }
            StepEffect::Exchange([there, back]) => self.exchange(&there, &back, actions)?,
            StepEffect::Undelete(effect, id) => {
                self.apply_rename(&effect, actions)?;
                self.remove_notes(trash, id);
                self.end_leases_below(at, step.to);
            }
            StepEffect::Revive(effect, row) => {
                self.apply_effect(at, effect, None, actions)?;
                self.consume_row(volume_of(step.path.as_str()), row);
            }
            StepEffect::Bury { .. } => {
                self.bury(at, step.path, actions);
                if step.needs_whole_trash() {
                    self.bury(at, Path::of_stored(trash), actions);
                    if !format_4::governs(at) {
                        self.end_dispute(step.path.name());
                    }
                }
            }
            StepEffect::MakeAll { owner, existing_depth, fields, .. } => {
                let is_catalogue = self.partition == ROOT_PARTITION;
                let depth = if owner == self.partition { usize::MAX } else { is_catalogue.into() };
                self.make_directories(at, step.path, existing_depth..depth, &fields)?;
            }
            StepEffect::SetCollection(it) => self.set_collection(at, step.path.name(), it, actions),
            StepEffect::SetTrash { keep_ms } => {
                self.note_trash(step.path.as_str(), keep_ms > 0);
                if keep_ms == 0 {
                    self.bury(at, Path::of_stored(trash), actions);
                } else if self.partition == partition_of(trash) {
                    self.open_trash(at, trash, keep_ms);
                }
            }
        }
        Ok(())
    }

    /// What is set aside does not count in its volume, which may have no room for both entries.
    fn exchange(
        &mut self,
        there: &RenameEffect,
        back: &RenameEffect,
        actions: &mut Actions,
    ) -> Result<(), Error> {
        let (to, aside) = (there.rename.to, back.rename.from);
        self.rename_in_place(to, ASIDE);
        let occupant = self.store.locate(aside).ok().and_then(|place| place.occupant);
        let weight = occupant.map_or(Usage::ZERO, |it| it.weight);
        self.charge_volume(to, weight, Usage::ZERO);
        let moved = self.apply_rename(there, actions);
        self.charge_volume(to, Usage::ZERO, weight);
        let moved = moved.and_then(|()| self.apply_rename(back, actions));
        // Only a forged vote leaves anything there, and no checkpoint could hold its name.
        self.discard(aside, actions);
        moved
    }

    fn charge_volume(&mut self, path: Path<'_>, before: Usage, after: Usage) {
        if let Some(volume) =
            path.volume().and_then(|it| self.store.get(DirectoryId::ROOT, it)?.contents())
        {
            self.store.charge(volume, DirectoryId::ROOT, before, after);
        }
    }

    /// Makes the directories of `path` that have these indexes. Only the last of the path gets `fields`.
    fn make_directories(
        &mut self,
        at: Moment,
        path: Path<'_>,
        indexes: std::ops::Range<usize>,
        fields: &Fields<'_>,
    ) -> Result<(), Error> {
        let names = Vec::from_iter(path.names().take(indexes.end).skip(indexes.start));
        let Some(first) = names.first() else { return Ok(()) };
        let missing = path.depth() - indexes.start;
        let top = self.store.resolve((0..missing).fold(path, |below, _| below.parent()))?;
        let is_owned = self.partition == ROOT_PARTITION || self.place(top, first).is_ok();
        if !is_owned || self.store.get(top, first).is_some() {
            return Err(Error::Invalid);
        }
        let (mut parent, mut stop) = (top, DirectoryId::ROOT);
        for (index, name) in names.iter().enumerate() {
            let at = Moment { position: Position(at.position.0 + index as u64), ..at };
            let fields = if index + 1 == missing { *fields } else { Fields::default() };
            let record = new_record(at, Kind::Directory, &fields);
            self.store.set_uncharged(&self.store.place(parent, name), Some(&record));
            let below = Usage { names: (names.len() - index) as u64, bytes: 0 };
            self.store.charge(parent, stop, Usage::ZERO, below);
            let made = self.store.get(parent, name).and_then(|entry| entry.contents());
            (parent, stop) = (made.expect("it has just been made"), parent);
        }
        Ok(())
    }
}
