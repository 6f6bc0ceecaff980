//! Admission control: which requests are refused when there is too much load.
//!
//! The connections that have had the most are refused first. Those of a [tenant](crate::tenants)
//! that sends little are refused last, since that tenant is not the cause.

use super::pressure::Pressure;
use super::throttle::Throttle;
use crate::wire::frontend::Refusal;
use crate::{Context, PartitionId, Time};

/// Reads bypass the log, so either may be overloaded while the other is not.
#[derive(Clone, Copy, Default)]
pub(super) struct ByKind<T> {
    pub reads: T,
    pub writes: T,
}

/// What one client has been allowed in the current window.
#[derive(Clone, Copy, Default)]
pub(super) struct Usage {
    window: u32,
    requests: u32,
}

/// A request counts once more for each of this many bytes.
const BYTES_PER_REQUEST: usize = 1024;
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
    throttle: Throttle,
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
            throttle: Throttle::default(),
        }
    }
}

impl Admission {
    #[inline]
    pub fn admit(
        &mut self,
        usage: &mut Usage,
        partition: PartitionId,
        bytes: usize,
        pressure: Pressure,
        is_light_tenant: bool,
    ) -> Result<(), Refusal> {
        if usage.window != self.window {
            *usage = Usage { window: self.window, requests: 0 };
            self.clients += 1;
        }
        let of_partition = &mut self.by_partition[usize::from(partition.0) % PARTITION_BUCKETS];
        // Another tenant may have so many connections that each looks quieter than this one.
        let is_busy = usage.requests >= self.client_share && !is_light_tenant;
        let busy = (is_busy, *of_partition >= self.partition_share);
        let limit = match busy {
            (true, _) if !self.throttle.has_room(pressure) => Pressure::None,
            (true, true) => Pressure::Rising,
            (true, false) => Pressure::High,
            (false, _) => Pressure::Overwhelming,
        };
        pressure.must_be_below(limit).inspect_err(|_| self.throttle.on_refused(pressure))?;
        let weight = 1 + (bytes / BYTES_PER_REQUEST) as u32;
        self.throttle.on_admitted(weight);
        usage.requests += weight;
        *of_partition += weight;
        self.requests += weight;
        Ok(())
    }

    /// For opening or renewing a session, which is for no partition in particular.
    pub fn admit_upkeep(
        &mut self,
        usage: &mut Usage,
        pressure: Pressure,
        is_light_tenant: bool,
    ) -> Result<(), Refusal> {
        self.admit(usage, PartitionId(0), 0, pressure, is_light_tenant)
    }

    /// A client's share is half the last window's mean, so lasting pressure halves it each time.
    pub fn poll(&mut self, cx: &Context) {
        let length = cx.patience() / 2;
        if cx.now >= self.window_ends {
            self.throttle.end_window();
            *self = Admission {
                window: self.window.wrapping_add(1),
                window_ends: cx.now + length,
                client_share: (self.requests / self.clients.max(1) / 2).max(1),
                partition_share: (self.requests / BUSY_PARTITION_DIVISOR).max(1),
                throttle: std::mem::take(&mut self.throttle),
                ..Admission::default()
            };
        }
        let elapsed = 1.0 - self.window_ends.since(cx.now).div_duration_f32(length);
        self.throttle.advance(elapsed);
    }
}
