//! The one count of the memory that a lane holds, by which its shard stops accounts.

use gridlog_protocol::StateMachine;
use gridlog_protocol::client_memory::{self, Holdings};
use gridlog_protocol::memory::Usage;

use super::Lane;
use crate::measurement::{ClientMemory, Measurement};
use crate::migration::pending::PendingPartitions;

impl<S: StateMachine> Lane<S> {
    /// Roughly how much memory the partitions and the sessions take. It visits each partition.
    pub fn size_bytes(&self) -> u64 {
        self.usage().state_bytes
    }

    fn usage(&self) -> Usage {
        let backlog_bytes = self.pending.as_ref().map_or(0, PendingPartitions::size_bytes);
        let state_bytes = self.global.sessions.size_bytes() + backlog_bytes;
        let (mut usage, format) =
            (Usage { state_bytes, accounts: Vec::new() }, self.global.format());
        for (&id, partition) in &self.partitions {
            let (bytes, overhead_bytes) = (partition.size_bytes(), partition.overhead_bytes());
            usage.state_bytes += bytes + overhead_bytes;
            // A partition that is moving here takes memory already, so this shard may stop it too.
            if self.sees(id) {
                let others = S::PARTS.costs.other_accounts_in(format, &partition.machine);
                let (others_bytes, first) =
                    (others.iter().map(|it| it.1).sum(), usage.accounts.len());
                usage.accounts.push((id, bytes.saturating_sub(others_bytes)));
                usage.accounts.extend(others);
                let largest = usage.accounts[first..].iter_mut().map(|(_, bytes)| bytes).max();
                *largest.expect("its own account is there") += overhead_bytes;
            }
        }
        let has_accounts = format >= S::PARTS.costs.accounts_since;
        for (id, dormant) in self.dormant() {
            usage.state_bytes += dormant.size_bytes();
            usage
                .accounts
                .push((if has_accounts { dormant.account } else { id }, dormant.size_bytes()));
        }
        usage
    }

    /// This lane's part of a measurement of the state. It visits each partition.
    pub fn measure(&self) -> Measurement {
        let (mut usage, mut reserved_bytes) = (self.usage(), 0);
        for partition in self.partitions.values() {
            let reserved = (S::PARTS.costs.reserved_bytes)(&partition.machine);
            reserved_bytes += reserved.iter().map(|&(_, bytes)| bytes).sum::<u64>();
            usage.accounts.extend(reserved);
        }
        Measurement {
            log_ms: self.global.log_ms(),
            positions_left: self.global.positions_left(),
            usage,
            reserved_bytes,
            clients: Box::new(ClientMemory {
                lanes: 1,
                holdings: self.holdings(),
                sessions: self.global.sessions.summary(self.config.me),
            }),
            logged: self.global.memory(self.config.shard).cloned().unwrap_or_default(),
            wants_limit: self.global.wants_every_limit(),
        }
    }

    /// What the shard's own partitions count for beside their [weights](Self::weigh), which are only
    /// their contents: their overhead, their reservations, and all of the dormant ones.
    pub fn unweighed_bytes(&self) -> u64 {
        let present = self.partitions.iter().map(|(&id, partition)| {
            let reserved = (S::PARTS.costs.reserved_bytes)(&partition.machine);
            (id, partition.overhead_bytes() + reserved.iter().map(|it| it.1).sum::<u64>())
        });
        let all = present.chain(self.dormant().map(|(id, it)| (id, it.size_bytes())));
        all.filter(|&(id, _)| self.holds(id)).map(|(_, bytes)| bytes).sum()
    }

    /// The memory that each tenant holds in stored results and queued commands. It visits each
    /// partition, and differs a little between replicas, which sweep at different times.
    pub fn holdings(&self) -> Holdings {
        let all = self.partitions.values().flat_map(|it| it.holdings().chain(it.upkeep()));
        client_memory::add_up(all)
    }
}
