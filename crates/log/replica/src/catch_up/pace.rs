//! Measures how fast a replica gains on a goal that may itself be moving, such as the log's end.

use std::time::Duration;

use gridlog_protocol::timeouts::catch_up_pace_period;
use gridlog_protocol::{Context, Time};

/// The recent progress towards one goal. It has no estimate until a whole period has passed.
#[derive(Default)]
pub(crate) struct Pace {
    /// The samples that began the last whole period and the current one.
    older: Option<Sample>,
    newer: Option<Sample>,
    latest: Sample,
}

#[derive(Clone, Copy, Default)]
struct Sample {
    at: Time,
    done: u64,
    goal: u64,
}

impl Sample {
    fn gap(self) -> u64 {
        self.goal.saturating_sub(self.done)
    }
}

impl Pace {
    pub fn observe(&mut self, done: u64, goal: u64, cx: &mut Context) {
        self.latest = Sample { at: cx.now, done, goal };
        let period = catch_up_pace_period(cx);
        if self.newer.is_none_or(|newer| cx.due(newer.at + period)) {
            self.older = self.newer.replace(self.latest);
            cx.due(cx.now + period);
        }
    }

    /// How long the gap will take to close, or `None` if it is not known to be shrinking.
    pub fn time_left(&self) -> Option<Duration> {
        let older = self.older?;
        let gained = older.gap().checked_sub(self.latest.gap())?;
        let seconds = self.latest.at.since(older.at).as_secs_f64();
        Duration::try_from_secs_f64(seconds * self.latest.gap() as f64 / gained as f64).ok()
    }

    /// Whether the gap is not shrinking, or will outlast `limit`. A gap smaller than the goal's
    /// recent growth does not count: the replica is then only a moment behind.
    pub fn is_slower_than(&self, limit: Duration) -> bool {
        self.older.is_some_and(|older| {
            self.latest.gap() > self.latest.goal.saturating_sub(older.goal)
                && self.time_left().is_none_or(|left| left > limit)
        })
    }

    /// The end of a sentence for an operator. It is empty while there is no estimate.
    pub fn describe(&self) -> String {
        match self.time_left() {
            Some(left) => format!(", about {} s left", left.as_secs().saturating_add(1)),
            None if self.older.is_some() => ", and not gaining".to_owned(),
            None => String::new(),
        }
    }
}
