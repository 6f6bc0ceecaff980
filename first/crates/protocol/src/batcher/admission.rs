//! Who is refused when there is too much load: those who have had the most, first.

use std::time::Duration;

use crate::frontend::Refusal;
use crate::{Context, PartitionId, Time};

/// How badly the path that a request would take is backed up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Pressure {
    #[default]
    None,
    /// Refuse busy clients of busy partitions.
    Rising,
    /// Refuse busy clients.
    High,
    /// Refuse everyone.
    Overwhelming,
    /// Nothing is getting through at all.
    Stuck,
}

impl Pressure {
    pub fn of_backlog(backlog: Duration, cx: &Context) -> Pressure {
        match cx.patience() {
            patience if backlog > patience * 2 => Pressure::Overwhelming,
            patience if backlog > patience => Pressure::High,
            patience if backlog > patience / 2 => Pressure::Rising,
            _ => Pressure::None,
        }
    }

    pub fn must_be_below(self, limit: Pressure) -> Result<(), Refusal> {
        match self {
            Pressure::Stuck => Err(Refusal::Unavailable),
            pressure if pressure >= limit => Err(Refusal::Overloaded),
            _ => Ok(()),
        }
    }
}

/// What one client has been allowed in the current window.
#[derive(Clone, Copy, Default)]
pub(super) struct Usage {
    window: u32,
    requests: u32,
}

const PARTITION_BUCKETS: usize = 256;
/// A partition is busy once it has had this fraction of the last window's requests.
const BUSY_PARTITION_DIVISOR: u32 = 32;

pub(super) struct Admission {
    window: u32,
    window_ends: Time,
    clients: u32,
    requests: u32,
    by_partition: [u32; PARTITION_BUCKETS],
    client_share: u32,
    partition_share: u32,
}

impl Default for Admission {
    fn default() -> Admission {
        Admission {
            window: 1,
            window_ends: Time::default(),
            clients: 0,
            requests: 0,
            by_partition: [0; PARTITION_BUCKETS],
            client_share: 1,
            partition_share: 1,
        }
    }
}

impl Admission {
    #[inline]
    pub fn admit(
        &mut self,
        usage: &mut Usage,
        partition: PartitionId,
        pressure: Pressure,
    ) -> Result<(), Refusal> {
        if usage.window != self.window {
            *usage = Usage { window: self.window, requests: 0 };
            self.clients += 1;
        }
        let of_partition = &mut self.by_partition[usize::from(partition.0) % PARTITION_BUCKETS];
        let busy = (usage.requests >= self.client_share, *of_partition >= self.partition_share);
        pressure.must_be_below(match busy {
            (true, true) => Pressure::Rising,
            (true, false) => Pressure::High,
            (false, _) => Pressure::Overwhelming,
        })?;
        usage.requests += 1;
        *of_partition += 1;
        self.requests += 1;
        Ok(())
    }

    /// A client's share is half the last window's mean, so lasting pressure halves it each time.
    pub fn poll(&mut self, cx: &Context) {
        if cx.now >= self.window_ends {
            *self = Admission {
                window: self.window.wrapping_add(1),
                window_ends: cx.now + cx.patience() / 2,
                client_share: (self.requests / self.clients.max(1) / 2).max(1),
                partition_share: (self.requests / BUSY_PARTITION_DIVISOR).max(1),
                ..Admission::default()
            };
        }
    }
}
