//! Decides when a resource trusts its own finding that it is being flooded.

use std::time::Duration;

use crate::{Backoff, Time};

/// A probe lasts long enough to measure most of the capacity.
const PROBE: Duration = Duration::from_millis(250);
const BETWEEN_PROBES: Backoff =
    Backoff { first: Duration::from_secs(4), longest: Duration::from_secs(60) };
/// A flood is forgotten once it has not been seen for this long, so that pulses earn no more probes.
const CALM: Duration = Duration::from_secs(2);

/// A flood is judged against the capacity that has been measured, and cutting it stops that measurement.
/// A tenant that was taken for a flood by mistake would so be cut for good. The resource therefore first
/// *probes*: it treats the tenant like any other. It probes again now and then while the flood lasts.
#[derive(Debug, Default)]
pub struct Flood {
    last_seen: Option<Time>,
    probe_began: Time,
    probes: u32,
    /// Whether the queue has been long while the present flood was seen, and whether it has been cut since.
    was_full: bool,
    is_confirmed: bool,
}

impl Flood {
    /// Whether flooding tenants must be cut now.
    pub fn must_cut(&mut self, is_seen: bool, is_full: bool, now: Time) -> bool {
        self.was_full = is_seen && (self.was_full || is_full);
        self.is_confirmed &= is_seen;
        if !is_seen {
            return false;
        }
        if self.last_seen.replace(now).is_none_or(|before| now.since(before) > CALM) {
            (self.probe_began, self.probes) = (now, 0);
        } else if now.since(self.probe_began) > BETWEEN_PROBES.after(self.probes) {
            (self.probe_began, self.probes) = (now, self.probes + 1);
        }
        let must_cut = now.since(self.probe_began) > PROBE;
        self.is_confirmed |= must_cut && self.was_full;
        must_cut
    }

    /// Whether the flood has outlasted a probe, and has filled the resource. Until then the capacity may
    /// seem low only because the windows are still growing.
    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }
}
