//! The longest times for which a history's callers got no answer.

use std::fmt;

use serde::Serialize;

use super::{Record, Reply};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Gaps {
    pub writes: Gap,
    pub reads: Gap,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Gap {
    pub length_ms: u64,
    /// When it began, counted from the start of the history.
    pub at_ms: u64,
}

impl Gaps {
    pub fn of(records: &[Record]) -> Gaps {
        let start_us = records.iter().map(|record| record.invoked_us).min().unwrap_or(0);
        let of_kind = |reads| records.iter().filter(move |r| r.op.get().is_read() == reads);
        Gaps { writes: longest(of_kind(false), start_us), reads: longest(of_kind(true), start_us) }
    }
}

/// The longest time between answers, within the span in which these requests were being made.
fn longest<'a>(records: impl Iterator<Item = &'a Record> + Clone, start_us: u64) -> Gap {
    let answered = records.clone().filter(|record| matches!(record.reply, Reply::Answered(_)));
    let mut times_us: Vec<u64> = answered.map(|record| record.returned_us).collect();
    times_us.extend(records.clone().map(|record| record.invoked_us).min());
    times_us.extend(records.map(|record| record.returned_us).max());
    times_us.sort_unstable();
    let gap = |pair: &[u64]| Gap {
        length_ms: (pair[1] - pair[0]) / 1000,
        at_ms: pair[0].saturating_sub(start_us) / 1000,
    };
    times_us.windows(2).map(gap).max().unwrap_or_default()
}

impl fmt::Display for Gap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ms, at {:.1} s", self.length_ms, self.at_ms as f64 / 1000.0)
    }
}
