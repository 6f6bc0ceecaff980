//! A running hash of every result that a partition has stored, for the state hash.
//!
//! A hash of the results that are still stored would have to visit every window and look up its session,
//! several times a second, while the lane waits.
//!
//! Invariant: it follows from the log alone. So it is never reset, and goes wherever the partition goes:
//! into its snapshots, and into its vacancy.

use gridlog_machine::checked::Checked;
use gridlog_protocol::LogFormat;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::partition::Arrival;

/// It stays zero until the log has this format.
pub(crate) const SUMMED_SINCE: LogFormat = LogFormat::V6;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ResultSum(Checked<u64>);

impl ResultSum {
    #[inline]
    pub fn add(&mut self, arrival: &Arrival, result: &[u8]) {
        if arrival.at.format >= SUMMED_SINCE {
            let hash = xxh3_64_with_seed(result, arrival.client.0.rotate_left(32) ^ arrival.seq.0);
            self.0.set(self.0.wrapping_add(hash));
        }
    }

    /// It [reports](gridlog_protocol::alteration) if the sum has been altered, which would pass for a divergence.
    pub fn get(&self) -> u64 {
        *self.0.checked()
    }

    pub fn is_zero(&self) -> bool {
        *self.0 == 0
    }

    pub fn is_intact(&self) -> bool {
        self.0.is_intact()
    }

    #[cfg(test)]
    pub fn spoil(&mut self) {
        *self.0.spoil() ^= 4;
    }
}
