//! The one place beside a pool of [footprints](super::footprints), for a transaction that does not fit in it.
//!
//! Nothing waits for the place: a transaction is refused, and its client sends it again. So a tenant that
//! asks all the time would always be the first. To prevent that, the place remembers who has lately been
//! refused because of another tenant, and is kept for the one of them that ranks highest.
//!
//! The ranking changes with log time, and is the same on every shard. With a queue on each shard, two
//! transactions could keep getting one each of the two places that both need.

use std::collections::BTreeMap;

use gridlog_protocol::log_format::{OVERSIZE_RANKING_MS, TRANSACTION_TIMEOUT_MS};
use gridlog_protocol::{Position, Principal};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::footprints::Claim;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct OversizePlace {
    holder: Option<(Position, Principal)>,
    /// When each tenant was last refused because of another.
    refused_ms: BTreeMap<Principal, u64>,
    /// How long the last holder stayed. On a slow log, a client takes about as long to ask again.
    held_ms: u64,
}

impl OversizePlace {
    /// Says whether the transaction has got the place.
    pub fn take(&mut self, &Claim { position, log_ms, tenant, .. }: &Claim<'_>) -> bool {
        self.refused_ms.retain(|_, &mut at| log_ms - at < TRANSACTION_TIMEOUT_MS + self.held_ms);
        let outranks = |&other: &Principal| rank(other, log_ms) > rank(tenant, log_ms);
        match self.holder {
            Some((_, holder)) if holder == tenant => {}
            None if !self.refused_ms.keys().any(outranks) => {
                self.holder = Some((position, tenant));
                return true;
            }
            _ => _ = self.refused_ms.insert(tenant, log_ms),
        }
        false
    }

    /// Says whether this transaction, which has ended after `took_ms`, had the place.
    pub fn give_back(&mut self, transaction: Position, took_ms: u64) -> bool {
        let had_it = self.holder.take_if(|&mut (it, _)| it == transaction).is_some();
        self.held_ms = if had_it { took_ms } else { self.held_ms };
        had_it
    }
}

/// Every second ranking is the reverse of the one before, so two tenants take turns.
fn rank(tenant: Principal, log_ms: u64) -> u64 {
    let period = log_ms / OVERSIZE_RANKING_MS;
    let hash = xxh3_64_with_seed(&tenant.0.to_le_bytes(), period / 2);
    if period.is_multiple_of(2) { hash } else { !hash }
}
