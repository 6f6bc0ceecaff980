//! Which [accounts](crate::StateMachine::account_of) should stop growing: the largest first, so that
//! one tenant cannot take the memory that all the others need.
//!
//! An account may grow while it is smaller than a fixed multiple of the memory that is still free.
//! This is the dynamic threshold by which switches share a packet buffer between queues (Choudhury
//! and Hahne, 1998). It needs no count of tenants, and any that stop leave some memory to the rest.

use std::collections::BTreeMap;

use super::Restriction;
use crate::{PartitionId, PartitionSet};

/// One account can take 16/17 of the limit, and `n` equal ones `16n / (16n + 1)`.
const SIZE_PER_FREE_BYTE: u64 = 16;
/// The same for what is free of the limit and its [grace](grace_bytes) together.
const GRACE_PER_SIZE: u64 = 8;
const MOST_GRACE_BYTES: u64 = 32 << 20;
/// A stopped account grows again when it could under a limit that is a tenth lower, or when it
/// has become smaller than the free memory. With no margin, each delete would let a burst through.
const RESUME_MARGIN_DIVISOR: u64 = 10;

/// How far past the limit the smallest accounts may take the state.
///
/// Writes that are under way when an account is stopped still run. Under a small limit they can
/// take all the memory that was left for the others, who then use this instead.
pub fn grace_bytes(limit_bytes: u64) -> u64 {
    MOST_GRACE_BYTES.min(limit_bytes.saturating_mul(2))
}

/// Whether the free memory is down to about what a lone account leaves to the others.
pub fn is_nearly_full(state_bytes: u64, limit_bytes: u64) -> bool {
    state_bytes > nearly_full_bytes(limit_bytes)
}

/// The size of the state above which a shard [is nearly full](is_nearly_full).
pub fn nearly_full_bytes(limit_bytes: u64) -> u64 {
    limit_bytes - limit_bytes / SIZE_PER_FREE_BYTE
}

/// One replica's measurement of its state.
#[derive(Clone, Debug, Default)]
pub struct Usage {
    /// All of the state, including what belongs to no partition of this shard's.
    pub state_bytes: u64,
    /// In any order. An account is here once for each partition that holds some of it.
    pub accounts: Vec<(PartitionId, u64)>,
}

impl Usage {
    /// Counts memory that is reserved and not yet taken. A reservation can appear all at once, so it always
    /// leaves enough for accounts of up to a sixteenth of the limit to go on, as a lone full account does.
    pub fn reserve(&mut self, bytes: u64, limit_bytes: u64) {
        let most_bytes = limit_bytes - limit_bytes / SIZE_PER_FREE_BYTE.pow(2);
        self.state_bytes += bytes.min(most_bytes.saturating_sub(self.state_bytes));
    }

    /// What should be stopped under this limit, given what is stopped at present.
    pub fn restriction(&self, limit_bytes: u64, in_force: &Restriction) -> Restriction {
        let stop_at = self.size_allowed(limit_bytes);
        if stop_at == 0 {
            return Restriction::All;
        }
        let lowered = self.size_allowed(limit_bytes - limit_bytes / RESUME_MARGIN_DIVISOR);
        let resume_at = lowered.max(stop_at.div_ceil(SIZE_PER_FREE_BYTE));
        if self.state_bytes < resume_at {
            return Restriction::None;
        }
        let mut totals = BTreeMap::<PartitionId, u64>::new();
        self.accounts.iter().for_each(|&(id, bytes)| *totals.entry(id).or_default() += bytes);
        let mut stopped: Option<PartitionSet> = None;
        for (account, bytes) in totals {
            if bytes >= if in_force.stops(account) { resume_at } else { stop_at } {
                stopped.get_or_insert_default().set(account, true);
            }
        }
        stopped.map_or(Restriction::None, Restriction::Largest)
    }

    /// The same, if so many bytes of the state are charged to the grace and not to the limit.
    pub fn restriction_beside(
        &self,
        in_grace_bytes: u64,
        limit_bytes: u64,
        in_force: &Restriction,
    ) -> Restriction {
        match self.size_allowed(limit_bytes) {
            0 => Restriction::All,
            _ => self.restriction(limit_bytes.saturating_add(in_grace_bytes), in_force),
        }
    }

    /// The size at which an account stops growing.
    fn size_allowed(&self, limit_bytes: u64) -> u64 {
        let free = limit_bytes.saturating_sub(self.state_bytes);
        let with_grace = limit_bytes.saturating_add(grace_bytes(limit_bytes));
        let free_with_grace = with_grace.saturating_sub(self.state_bytes);
        free.saturating_mul(SIZE_PER_FREE_BYTE).max(free_with_grace / GRACE_PER_SIZE)
    }
}
