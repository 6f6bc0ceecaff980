//! Limits on transactions that have many participants.
//!
//! Every participant keeps the command and every vote. Those of one lane share the votes, but not
//! after a restart or a migration. So a transaction's worst *footprint* on a shard, in memory and in
//! work, grows with the square of their number, and a request of a few kilobytes can take tens of
//! megabytes. A client may name any partitions, and replicas report the memory that a tenant holds
//! only once it has been taken. Grants come too late as well: they follow a queue, and in the time that
//! one takes to show, a tenant could fill the replica. So the batcher bounds each footprint, and paces each tenant's.

use std::collections::BTreeMap;

use gridlog_flow::Bucket;

use crate::log_format::{QUEUED_COMMAND_BYTES, QUEUED_PARTICIPANT_BYTES};
use crate::wire::frontend::Refusal;
use crate::{Context, PartitionId, Principal};

/// A transaction between two partitions is not limited here. Nor is one with up to this many
/// participants, if all the copies of its command are small.
const FEW_PARTICIPANTS: usize = 8;
const SMALL_COPIES_BYTES: usize = 64 << 10;
/// This allows about 700 participants on one shard.
const MAX_FOOTPRINT_BYTES: usize = 32 << 20;
/// A replica gets through several times as much.
const FOOTPRINT_BYTES_PER_SECOND: f64 = (16 << 20) as f64;

#[derive(Default)]
pub(super) struct WideTransactions {
    /// In bytes of footprint. A tenant whose bucket is full has no entry.
    credits: BTreeMap<Principal, Bucket>,
}

impl WideTransactions {
    #[inline]
    pub fn admit(
        &mut self,
        tenant: Principal,
        participants: &[PartitionId],
        command_bytes: usize,
        cx: &Context,
    ) -> Result<(), Refusal> {
        let count = participants.len();
        if count <= 2 || count <= FEW_PARTICIPANTS && count * command_bytes <= SMALL_COPIES_BYTES {
            return Ok(());
        }
        let footprint = largest_footprint(participants, command_bytes, cx);
        if footprint > MAX_FOOTPRINT_BYTES {
            return Err(Refusal::Invalid);
        }
        self.credits.retain(|_, credit| !credit.is_full(cx.now));
        let rate = FOOTPRINT_BYTES_PER_SECOND;
        let credit = self.credits.entry(tenant).or_insert(Bucket::full(rate, rate / 4.0, cx.now));
        if !credit.has_credit(cx.now) {
            return Err(Refusal::Overloaded);
        }
        credit.spend(footprint as f64, cx.now);
        Ok(())
    }
}

/// The transaction's footprint on the shard that has the most of its participants.
fn largest_footprint(participants: &[PartitionId], command_bytes: usize, cx: &Context) -> usize {
    let mut counts = BTreeMap::<_, usize>::new();
    for shard in participants.iter().flat_map(|&it| cx.membership.placement.shards_seeing(it)) {
        *counts.entry(shard).or_default() += 1;
    }
    let each = QUEUED_COMMAND_BYTES + QUEUED_PARTICIPANT_BYTES * participants.len() + command_bytes;
    each * counts.into_values().max().unwrap_or_default()
}
