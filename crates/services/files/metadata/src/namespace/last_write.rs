//! What the latest write did, beside what its command and its result show. The change feed asks for
//! this just after the write, and only if somebody watches.
//!
//! Every write that the feed asks about sets it first. So it is no part of the state, and no checkpoint has it.

use gridlog_machine::Moment;

use super::{Namespace, format_3};
use crate::api::Op;
use crate::change::Aftermath;
use crate::path::Path;
use crate::store::Record;

#[derive(Clone, Default)]
pub struct LastWrite {
    /// For a single write within this partition: its log time, and the ID that its target had before.
    /// The rest can be looked up, so a write that nobody watches pays for no more than this.
    own: Option<(u64, Option<u64>)>,
    /// For any other, one for each step. This partition need not own their entries.
    steps: Vec<Aftermath>,
}

impl LastWrite {
    #[inline]
    pub fn was_own(&mut self, at: Moment, old: Option<&Record>) {
        self.own = (!format_3::governs(at)).then_some((at.log_ms, old.map(|record| record.id)));
    }

    pub fn had_steps(&mut self, at: Moment, steps: impl IntoIterator<Item = Aftermath>) {
        self.own = None;
        self.steps.clear();
        self.steps.extend(steps.into_iter().filter(|_| !format_3::governs(at)));
    }
}

impl Aftermath {
    /// That of a write after which its target has the record `new`, and before which it had `old_id`.
    pub(super) fn of(log_ms: u64, old_id: Option<u64>, new: Option<&Record>) -> Aftermath {
        Aftermath {
            entry: new.map(|record| record.attributes(log_ms)),
            exchanged: None,
            dropped_id: old_id.filter(|&id| new.is_none_or(|record| record.id != id)),
        }
    }
}

impl Namespace {
    /// `step` is the one at `index` of the latest write.
    pub(super) fn aftermath_of(&self, index: usize, step: Op<'_>) -> Aftermath {
        let Some((log_ms, old_id)) = self.last_write.own else {
            return self.last_write.steps.get(index).copied().unwrap_or_default();
        };
        let place = self.store.locate(Path::of_stored(step.destination().unwrap_or(step.path())));
        let found = place.ok().and_then(|place| self.found(&place));
        Aftermath::of(log_ms, old_id, found.as_ref().map(|found| &found.record))
    }
}
