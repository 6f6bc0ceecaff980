//! The one unit in which work is counted.

use serde::{Deserialize, Serialize};
use std::ops::{Add, AddAssign, Div, Mul, SubAssign};

/// An estimate of processor time.
///
/// Costs come from a price list and not from a clock. Otherwise a tenant would be charged for the
/// time in which its thread was not running.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cost {
    nanos: u64,
}

impl Cost {
    pub const ZERO: Cost = Cost { nanos: 0 };
    pub const MAX: Cost = Cost { nanos: u64::MAX };

    pub const fn from_nanos(nanos: u64) -> Cost {
        Cost { nanos }
    }

    pub const fn from_micros(micros: u64) -> Cost {
        Cost { nanos: micros * 1000 }
    }

    /// It is rounded down, and is zero for anything but a positive number.
    pub fn from_secs(secs: f64) -> Cost {
        Cost { nanos: (secs * 1e9) as u64 }
    }

    pub const fn as_nanos(self) -> u64 {
        self.nanos
    }

    #[inline]
    pub fn as_secs(self) -> f64 {
        self.nanos as f64 * 1e-9
    }

    pub fn saturating_sub(self, other: Cost) -> Cost {
        Cost { nanos: self.nanos.saturating_sub(other.nanos) }
    }
}

impl Add for Cost {
    type Output = Cost;

    #[inline]
    fn add(self, other: Cost) -> Cost {
        Cost { nanos: self.nanos + other.nanos }
    }
}

impl AddAssign for Cost {
    #[inline]
    fn add_assign(&mut self, other: Cost) {
        self.nanos += other.nanos;
    }
}

impl SubAssign for Cost {
    fn sub_assign(&mut self, other: Cost) {
        self.nanos -= other.nanos;
    }
}

impl Mul<usize> for Cost {
    type Output = Cost;

    #[inline]
    fn mul(self, times: usize) -> Cost {
        Cost { nanos: self.nanos * times as u64 }
    }
}

/// How many whole times one cost goes into another.
impl Div for Cost {
    type Output = usize;

    fn div(self, each: Cost) -> usize {
        (self.nanos / each.nanos) as usize
    }
}
