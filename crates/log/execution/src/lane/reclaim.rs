//! Takes back memory that is of no more use. Each replica does so at its own times, so none of it
//! changes a result.

use gridlog_protocol::{PartitionId, StateMachine};

use super::Lane;
use crate::{PARTITION_BYTES, Vacancy};

/// Each partition's results are swept once in this much log time.
pub(super) const SWEEP_INTERVAL_MS: u64 = 1000;

/// How far a pass of [`Lane::compact`] has come. The default is its start.
#[derive(Default)]
pub struct Compaction {
    index: usize,
    /// The partition that has been begun, with its state machine's cursor.
    begun: Option<(PartitionId, Vec<u8>)>,
}

impl<S: StateMachine> Lane<S> {
    /// Frees unneeded results in as many partitions as are due after `elapsed_ms`, and the partitions
    /// that this leaves empty. This spreads the work evenly over the interval.
    pub(super) fn sweep(&mut self, elapsed_ms: u64) {
        // No sweep visits a partition that the load has emptied, and its file must be written again too.
        for id in std::mem::take(&mut self.shrunk_in_load) {
            if self.is_live(id)
                && let Some(vacancy) = self.vacancies.get_mut(&id)
            {
                vacancy.changed = vacancy.changed.max(self.global.slot());
            }
        }
        let count = self.partitions.len() as u64;
        let reached = self.swept + elapsed_ms.min(SWEEP_INTERVAL_MS) * count;
        let mut emptied = Vec::new();
        for turn in self.swept / SWEEP_INTERVAL_MS..reached / SWEEP_INTERVAL_MS {
            let index = (turn % count) as usize;
            let is_live = self.is_live(self.partitions[index].id);
            let partition = &mut self.partitions[index];
            partition.sweep(&self.global);
            // The snapshot of one that is not live has an earlier slot, and could not show the change.
            if is_live {
                partition.outdate_if_shrunk(self.global.slot());
            }
            emptied.extend(partition.as_vacancy().map(|vacancy| (partition.id, vacancy)));
        }
        self.swept = reached % (count.max(1) * SWEEP_INTERVAL_MS);
        for (id, vacancy) in emptied {
            self.partitions.swap_remove(&id);
            self.vacancies.insert(id, vacancy);
        }
        if self.partitions.len() < self.partitions.capacity() / 4 {
            self.partitions.shrink_to(self.partitions.len() * 2);
        }
    }

    /// [Moves](gridlog_machine::parts::Reclaiming::compact) about `budget_bytes` of the state to new
    /// allocations. Returns `None` at the end of the pass, which may miss a partition if others come or go.
    pub fn compact(&mut self, from: Compaction, mut budget_bytes: u64) -> Option<Compaction> {
        let Compaction { mut index, mut begun } = from;
        while budget_bytes > 0 {
            let (&id, partition) = self.partitions.get_index_mut(index)?;
            let cursor = begun.filter(|(it, _)| *it == id).map(|(_, it)| it).unwrap_or_default();
            let next =
                (S::PARTS.reclaiming.compact)(&mut partition.machine, &cursor, &mut budget_bytes);
            begun = next.map(|cursor| (id, cursor));
            if begun.is_some() {
                break;
            }
            // The partitions that have been freed leave holes too.
            let mut moved = Box::new(Vacancy::default().to_partition(id));
            std::mem::swap(&mut *moved, &mut **partition);
            *partition = moved;
            budget_bytes = budget_bytes.saturating_sub(PARTITION_BYTES);
            index += 1;
        }
        Some(Compaction { index, begun })
    }
}
