//! Tells the log which changes its clients are asking about, so that replicas record them.

use std::collections::BTreeMap;
use std::time::Duration;

use super::writes::Writes;
use crate::wire::feed::{LINGER, Question, Scope};
use crate::wire::value::Broadcast;
use crate::{Context, Time};

/// Every lane of every shard sees each reminder, so there are few.
const PATIENCES_PER_REMINDER: u32 = 100;
/// A watch expires after [`LINGER`] whatever the timeout is, so it is renewed at least this often.
const LEAST_RENEWALS_PER_LINGER: u32 = 4;

fn renewal_period(timeout: Duration) -> Duration {
    (timeout * PATIENCES_PER_REMINDER).min(LINGER / LEAST_RENEWALS_PER_LINGER)
}

#[derive(Default)]
pub(super) struct Watches {
    /// At most one for each topic.
    next_reminder: BTreeMap<Scope, Time>,
}

impl Watches {
    #[inline]
    pub fn on_query(&mut self, query: &[u8], writes: &mut Writes, cx: &Context) {
        let Some(Question::Changes { scope, .. }) = Question::decode(query) else { return };
        let scope = scope.watched();
        let due = self.next_reminder.entry(scope).or_default();
        if *due <= cx.now {
            *due = cx.now + renewal_period(cx.settings.patience);
            writes.push_broadcast(&Broadcast::Watch(scope));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_watch_is_renewed_well_before_it_expires_at_any_timeout() {
        for timeout_ms in [1, 100, 10_000, 60_000] {
            assert!(renewal_period(Duration::from_millis(timeout_ms)) < LINGER / 2);
        }
    }
}
