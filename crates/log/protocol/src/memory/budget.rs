//! What a replica's process may take beside its state. All of it follows from the limit.

const MIB: u64 = 1 << 20;

/// The sizes that follow from the limit on a replica's state. `docs/internals/admission.md` has the table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Budget {
    pub state_bytes: u64,
}

impl Budget {
    /// The most memory in which the process is resident. The state is at most 70% of it.
    pub fn most_resident_bytes(self) -> u64 {
        self.state_bytes.saturating_add(self.overhead_bytes())
    }

    /// Past this resident size, writes wait for a checkpoint that is making them copy pages. The
    /// rest of the overhead is for the buffers that fill while they wait.
    pub fn checkpoint_ceiling_bytes(self) -> u64 {
        let for_copies =
            self.overhead_bytes().saturating_sub(2 * self.slot_buffer_bytes() + 64 * MIB);
        self.state_bytes.saturating_add(for_copies)
    }

    /// The unit of the buffers for reads and their answers, which take one and a half in all.
    pub fn buffer_bytes(self) -> u64 {
        (self.state_bytes / 16).clamp(16 * MIB, 128 * MIB)
    }

    /// Each of the buffers for slots: those that wait to be applied, and those that wait for the
    /// journal. Slots that do not fit are fetched again, or covered by the next checkpoint.
    pub fn slot_buffer_bytes(self) -> u64 {
        if self.is_small() { self.buffer_bytes() / 2 } else { self.buffer_bytes() }
    }

    /// What the writes that are on their way through the log may add, before a replica can react.
    /// A large replica can promise more, since only 65,536 writes can each make a partition.
    pub fn unlogged_writes_bytes(self) -> u64 {
        if self.is_small() { (self.state_bytes / 8).max(16 * MIB) } else { self.state_bytes / 4 }
    }

    /// The commands that are kept for partitions that are being moved here. The larger a
    /// partition, the longer it is on its way.
    pub fn migration_backlog_bytes(self) -> u64 {
        (self.state_bytes / 4).clamp(16 * MIB, 512 * MIB).max(self.state_bytes / 8)
    }

    /// How much state is sent to another shard at a time, unless one partition is larger.
    pub fn migration_chunk_bytes(self) -> u64 {
        (self.state_bytes / 32).clamp(4 * MIB, 64 * MIB)
    }

    /// Whether the process should save memory at some cost in speed. In a larger one, what huge
    /// pages and a lazy allocator hold on to is a small part of the overhead.
    pub fn is_small(self) -> bool {
        self.state_bytes < 1024 * MIB
    }

    fn overhead_bytes(self) -> u64 {
        (self.state_bytes / 7 * 3).max(128 * MIB)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// These are the columns of the table in `docs/internals/admission.md`.
    #[test]
    fn the_budgets_are_as_documented() {
        let in_mib = |limit_mib: u64| {
            let budget = Budget { state_bytes: limit_mib * MIB };
            let sizes = [
                Budget::most_resident_bytes,
                Budget::slot_buffer_bytes,
                Budget::checkpoint_ceiling_bytes,
                Budget::unlogged_writes_bytes,
            ];
            sizes.map(|size| size(budget).div_ceil(MIB))
        };
        assert_eq!(in_mib(16), [144, 8, 64, 16]);
        assert_eq!(in_mib(64), [192, 8, 112, 16]);
        assert_eq!(in_mib(256), [384, 8, 304, 32]);
        assert_eq!(in_mib(7000), [10_000, 128, 9680, 1750]);
    }
}
