//! Bounds the long answers of one round.
//!
//! Admission sees only queries, and thirty bytes can ask for a page of 300 KiB. Reads are not state,
//! so these bounds may be a lane's own.

use std::collections::HashMap;

use gridlog_protocol::PartitionId;

use crate::Hasher;

/// Shorter answers are bounded well enough by the number of queries in a round.
const LONG_ANSWER_BYTES: usize = 1 << 10;
const PARTITION_BYTES: usize = 8 << 20;
/// Beyond this, a partition gets only one long answer.
const TOTAL_BYTES: usize = 32 << 20;

#[derive(Debug, Default)]
pub(crate) struct Ration {
    given: HashMap<PartitionId, usize, Hasher>,
    total: usize,
}

impl Ration {
    #[inline]
    pub fn is_spent(&self, partition: PartitionId) -> bool {
        let is_too_much = |&given: &usize| given > PARTITION_BYTES || self.total > TOTAL_BYTES;
        self.total > PARTITION_BYTES && self.given.get(&partition).is_some_and(is_too_much)
    }

    #[inline]
    pub fn charge(&mut self, partition: PartitionId, answer_bytes: usize) {
        if answer_bytes >= LONG_ANSWER_BYTES {
            *self.given.entry(partition).or_default() += answer_bytes;
            self.total += answer_bytes;
        }
    }

    pub fn renew(&mut self) {
        self.given.clear();
        self.total = 0;
    }
}
