//! The work that a batcher sends on for a tenant: what it costs, and where it may queue.

use std::ops::{BitOr, BitOrAssign};

use super::{Cost, price};
use crate::ShardId;

/// A tenant loads every shard if broadcast records are more than this fraction of its work.
const BROADCAST_SHARE_DIVISOR: usize = 4;

/// What a batcher has admitted of a run of requests.
#[derive(Default)]
pub(crate) struct Admitted {
    pub cost: Cost,
    /// The part of that which is for records that every shard executes.
    broadcast: Cost,
    /// Where the rest went.
    paths: Paths,
}

/// A set of the places where admitted requests may queue. Shards beyond the first 62 share bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Paths(u64);

impl Paths {
    pub const NONE: Paths = Paths(0);
    pub const LOG: Paths = Paths(1);
    pub const READ_QUORUM: Paths = Paths(2);
    /// The log and every shard.
    const BROADCAST: Paths = Paths(!Paths::READ_QUORUM.0);

    #[inline]
    pub fn shard(shard: ShardId) -> Paths {
        Paths(4 << (shard.0 % 62))
    }

    pub(super) fn meets(self, other: Paths) -> bool {
        self.0 & other.0 != 0
    }
}

impl BitOr for Paths {
    type Output = Paths;

    #[inline]
    fn bitor(self, other: Paths) -> Paths {
        Paths(self.0 | other.0)
    }
}

impl BitOrAssign for Paths {
    #[inline]
    fn bitor_assign(&mut self, other: Paths) {
        self.0 |= other.0;
    }
}

impl Admitted {
    #[inline]
    pub fn add_read(&mut self, shard: ShardId, bytes: usize) {
        self.cost += price::READ + price::ADMITTED_BYTE * bytes;
        self.paths |= Paths::READ_QUORUM | Paths::shard(shard);
    }

    #[inline]
    pub fn add_write(&mut self, shard: ShardId, width: u32, bytes: usize) {
        self.cost += price::POSITION * width as usize + price::ADMITTED_BYTE * bytes;
        self.cost += price::LARGE_COMMAND_BYTE * bytes.saturating_sub(price::SMALL_COMMAND_BYTES);
        self.paths |= Paths::LOG | Paths::shard(shard);
    }

    /// The command and each participant's vote are copied to every one of `shards`, and every
    /// participant keeps the command until the transaction ends.
    pub fn add_transaction(
        &mut self,
        participants: usize,
        shards: &[ShardId],
        width: u32,
        bytes: usize,
    ) {
        self.add_addressed(shards, width, bytes);
        let vote = price::ADDRESSED_COPY * shards.len() + price::VOTE_DELIVERY * participants;
        self.cost += (price::PARTICIPANT + price::ADMITTED_BYTE * bytes + vote) * participants;
    }

    /// Replicas charge for the answers.
    pub fn add_logged_read(&mut self, partitions: usize, shards: &[ShardId], bytes: usize) {
        self.add_addressed(shards, 1, bytes);
        self.cost += price::LOGGED_PART * partitions;
    }

    fn add_addressed(&mut self, shards: &[ShardId], width: u32, bytes: usize) {
        let copy = price::ADDRESSED_COPY + price::ADMITTED_BYTE * bytes;
        self.cost += price::POSITION * width as usize + copy * shards.len();
        self.paths |= shards.iter().fold(Paths::LOG, |paths, &it| paths | Paths::shard(it));
    }

    /// For a record that every shard executes, such as one that opens or renews a session.
    pub fn add_broadcast(&mut self) {
        self.cost += price::BROADCAST;
        self.broadcast += price::BROADCAST;
    }

    /// The cost without the records that every shard executes.
    pub(super) fn direct_cost(&self) -> Cost {
        self.cost.saturating_sub(self.broadcast)
    }

    pub(super) fn absorb(&mut self, other: &Admitted) {
        self.cost += other.cost;
        self.broadcast += other.broadcast;
        self.paths |= other.paths;
    }

    /// Where this work may have caused a queue. Every tenant renews its sessions, and a few such
    /// records must not make it answerable for every shard.
    pub(super) fn paths(&self) -> Paths {
        match self.broadcast * BROADCAST_SHARE_DIVISOR > self.cost {
            true => self.paths | Paths::BROADCAST,
            false => self.paths,
        }
    }
}
