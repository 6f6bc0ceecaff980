//! How long each request took, and whether that is good enough.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use gridlog_protocol::Time;

use crate::machine::RequestId;
use crate::oracle::{Verdict, require};

/// The share of each client's reads, and of its writes, that must be answered in time.
const TIMELY_PERCENT: usize = 90;

#[derive(Default)]
pub struct Requests(BTreeMap<RequestId, Timing>);

struct Timing {
    client: usize,
    is_write: bool,
    made: Time,
    took: Option<Duration>,
}

impl Requests {
    pub fn on_made(&mut self, id: RequestId, client: usize, is_write: bool, made: Time) {
        self.0.insert(id, Timing { client, is_write, made, took: None });
    }

    pub fn on_answered(&mut self, id: RequestId, now: Time) {
        let timing = self.0.get_mut(&id).expect("it was made");
        timing.took = Some(now.since(timing.made));
    }

    /// Judges the requests made `during` that time. A client with a full window makes none, and fails.
    pub fn judge(&self, clients: usize, during: &Range<Time>, limit: Duration) -> Verdict {
        for (client, is_write) in (0..clients).flat_map(|it| [(it, true), (it, false)]) {
            let own = self.0.values().filter(|it| (it.client, it.is_write) == (client, is_write));
            let took = Vec::from_iter(own.filter(|it| during.contains(&it.made)).map(|it| it.took));
            let (made, timely) =
                (took.len(), took.iter().flatten().filter(|it| **it <= limit).count());
            let what = if is_write { "writes" } else { "reads" };
            require!(
                Liveness,
                made > 0 && 100 * timely >= TIMELY_PERCENT * made,
                "{timely} of client {client}'s {made} {what} were answered within {limit:?}"
            );
        }
        Ok(())
    }
}
