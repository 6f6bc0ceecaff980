//! Identities that say which partition stores their write's result.
//!
//! That partition is the write's **anchor**. Only the anchor can tell a repeat, so all attempts must
//! have the same one. It is therefore a function of the identity: one bit of the client ID marks an
//! *anchored session*, and in such a session the low bits of each sequence number name the anchor.
//! The cluster sees the whole sequence number, so two numbers of one session never share a result.

use gridlog_protocol::{ClientId, PartitionId, Seq};

use super::Identity;

/// Set in an anchor's code if the bits below it are a partition.
const HAS_PARTITION: u32 = 1 << u16::BITS;

impl Identity {
    /// Marks the ID of an anchored session. The cluster's own IDs are below 2^53.
    pub const ANCHORED_SESSION: u64 = 1 << 62;
    /// In an anchored session, a sequence number is a count times this, plus an anchor's code.
    const ANCHORED_STEP: u64 = 2 * HAS_PARTITION as u64;

    /// The identity of write number `count`, from 1, of a session from
    /// [`open_anchored_session`](crate::Client::open_anchored_session). Without an anchor, the
    /// service's default applies. Make it once for a write, and keep it for every repeat.
    pub fn anchored(client: ClientId, count: u64, anchor: Option<PartitionId>) -> Identity {
        let code = u64::from(Identity::code_of(anchor));
        Identity { client, seq: Seq(count.strict_mul(Identity::ANCHORED_STEP) + code) }
    }

    /// What an anchor adds to a sequence number.
    pub fn code_of(anchor: Option<PartitionId>) -> u32 {
        anchor.map_or(0, |partition| HAS_PARTITION | u32::from(partition.0))
    }

    pub fn is_in_anchored_session(self) -> bool {
        self.client.0 & Identity::ANCHORED_SESSION != 0
    }

    /// The ID by which the cluster knows its session.
    pub fn session(self) -> ClientId {
        unmarked(self.client)
    }

    pub fn anchor(self) -> Option<PartitionId> {
        let is_named = self.is_in_anchored_session() && self.seq.0 as u32 & HAS_PARTITION != 0;
        is_named.then_some(PartitionId(self.seq.0 as u16))
    }

    /// The lowest sequence number that the session can have used `writes` writes before this one,
    /// if it counts 1, 2, 3.
    pub fn seq_before(self, writes: u64) -> Seq {
        let step = if self.is_in_anchored_session() { Identity::ANCHORED_STEP } else { 1 };
        Seq(((self.seq.0 / step).saturating_sub(writes) * step).max(1))
    }
}

pub(super) fn unmarked(client: ClientId) -> ClientId {
    ClientId(client.0 & !Identity::ANCHORED_SESSION)
}
