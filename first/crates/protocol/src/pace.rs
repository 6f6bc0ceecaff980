//! Lets batches size themselves.
//!
//! A role that has been quiet sends at once. Each send then costs a pause in proportion to the
//! messages that it causes, and whatever arrives meanwhile shares the next batch. So batches grow
//! with load and with fan-out, and the rate of messages stays level.

use std::time::Duration;

use crate::{Context, Time};

#[derive(Default)]
pub(crate) struct Pace {
    next: Time,
}

impl Pace {
    pub fn is_ready(&self, cx: &mut Context) -> bool {
        cx.due(self.next)
    }

    pub fn spend(&mut self, messages: usize, cx: &Context) {
        let pause = Duration::from_secs(messages as u64) / cx.settings.messages_per_second.max(1);
        self.next = cx.now + pause;
    }
}
