//! Amounts of names and bytes, and the limits on them.

use std::ops::{Add, Div, Sub};

use serde::{Deserialize, Serialize};

use crate::api::MAX_NUMBER;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub names: u64,
    pub bytes: u64,
}

impl Usage {
    pub const ZERO: Usage = Usage { names: 0, bytes: 0 };
    pub const UNLIMITED: Usage = Usage { names: u64::MAX, bytes: u64::MAX };
    /// The most that any directory may hold, with or without a quota.
    pub const MOST: Usage = Usage { names: MAX_NUMBER, bytes: MAX_NUMBER };

    pub fn limited_to(names: Option<u64>, bytes: Option<u64>) -> Usage {
        Usage { names: names.unwrap_or(u64::MAX), bytes: bytes.unwrap_or(u64::MAX) }
    }

    /// The inverse of [`limited_to`](Self::limited_to).
    pub fn limits(self) -> (Option<u64>, Option<u64>) {
        let limit = |amount| (amount != u64::MAX).then_some(amount);
        (limit(self.names), limit(self.bytes))
    }

    /// Whether a directory may have these limits.
    pub fn is_limit(self) -> bool {
        let (names, bytes) = self.limits();
        names.max(bytes) <= Some(MAX_NUMBER)
    }

    pub fn min(self, other: Usage) -> Usage {
        Usage { names: self.names.min(other.names), bytes: self.bytes.min(other.bytes) }
    }

    pub fn max(self, other: Usage) -> Usage {
        self.zip(other, u64::max)
    }

    #[inline]
    pub fn fits(self, room: Usage) -> bool {
        self - room == Usage::ZERO
    }

    /// Applies a rule to the names of both, and to the bytes of both.
    #[inline]
    pub fn zip(self, other: Usage, rule: impl Fn(u64, u64) -> u64) -> Usage {
        Usage { names: rule(self.names, other.names), bytes: rule(self.bytes, other.bytes) }
    }

    /// This, but zero for the names or the bytes if `other` has none.
    #[inline]
    pub fn where_nonzero(self, other: Usage) -> Usage {
        self.zip(other, |amount, other| if other == 0 { 0 } else { amount })
    }
}

impl Add for Usage {
    type Output = Usage;

    fn add(self, other: Usage) -> Usage {
        Usage {
            names: self.names.saturating_add(other.names),
            bytes: self.bytes.saturating_add(other.bytes),
        }
    }
}

/// How far each amount exceeds the other's, or zero.
impl Sub for Usage {
    type Output = Usage;

    fn sub(self, other: Usage) -> Usage {
        Usage {
            names: self.names.saturating_sub(other.names),
            bytes: self.bytes.saturating_sub(other.bytes),
        }
    }
}

impl Div<u64> for Usage {
    type Output = Usage;

    fn div(self, divisor: u64) -> Usage {
        Usage { names: self.names / divisor, bytes: self.bytes / divisor }
    }
}
