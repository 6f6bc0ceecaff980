//! Tells the log which changes its clients are asking about, so that replicas record them.

use std::collections::BTreeMap;

use super::writes::Writes;
use crate::feed::{Question, Scope};
use crate::value::Common;
use crate::{Context, Time};

/// Every lane of every shard sees each reminder, so there are few.
const PATIENCES_PER_REMINDER: u32 = 100;

#[derive(Default)]
pub(super) struct Watches {
    /// At most one for each partition.
    next_reminder: BTreeMap<Scope, Time>,
}

impl Watches {
    #[inline]
    pub fn on_query(&mut self, query: &[u8], writes: &mut Writes, cx: &Context) {
        let Some(Question::Changes { scope, .. }) = Question::decode(query) else { return };
        let due = self.next_reminder.entry(scope).or_default();
        if *due <= cx.now {
            *due = cx.now + cx.settings.patience * PATIENCES_PER_REMINDER;
            writes.push_common(&Common::Watch(scope));
        }
    }
}
