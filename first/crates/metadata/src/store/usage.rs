//! Amounts of names and bytes, and the limits on them.

use std::ops::{Add, Sub};

use serde::{Deserialize, Serialize};

use crate::api::Error;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub names: u64,
    pub bytes: u64,
}

impl Usage {
    pub const ZERO: Usage = Usage { names: 0, bytes: 0 };
    pub const UNLIMITED: Usage = Usage { names: u64::MAX, bytes: u64::MAX };

    pub fn limited_to(names: Option<u64>, bytes: Option<u64>) -> Usage {
        Usage { names: names.unwrap_or(u64::MAX), bytes: bytes.unwrap_or(u64::MAX) }
    }

    /// The inverse of [`limited_to`](Self::limited_to).
    pub fn limits(self) -> (Option<u64>, Option<u64>) {
        let limit = |amount| (amount != u64::MAX).then_some(amount);
        (limit(self.names), limit(self.bytes))
    }

    pub fn min(self, other: Usage) -> Usage {
        Usage { names: self.names.min(other.names), bytes: self.bytes.min(other.bytes) }
    }

    /// Checks that this fits in `room`.
    pub fn within(self, room: Usage) -> Result<(), Error> {
        if self - room == Usage::ZERO { Ok(()) } else { Err(Error::QuotaExceeded) }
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
