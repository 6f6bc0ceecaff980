//! A count of failures that fades with time. A success does not reset it, since a fault that lasts
//! usually lets a little work through.

use crate::{Context, Time, timeouts};

#[derive(Clone, Copy, Default)]
pub(crate) struct Strikes {
    count: u32,
    last: Time,
}

impl Strikes {
    pub fn count(self, cx: &Context) -> u32 {
        let forgiven = cx.now.since(self.last).div_duration_f32(timeouts::strike_memory(cx));
        self.count.saturating_sub(forgiven as u32)
    }

    /// With one more, unless it has the `most` already.
    pub fn and_another(self, most: u32, cx: &Context) -> Strikes {
        Strikes { count: most.min(self.count(cx) + 1), last: cx.now }
    }
}
