//! Moves streams to new allocations, so that a few survivors do not pin the pages of many deleted ones.

use std::ops::Bound::{Included, Unbounded};

use gridlog_machine::codec;

use super::{STREAM_OVERHEAD_BYTES, Store};

impl Store {
    /// See [`Reclaiming::compact`](gridlog_machine::parts::Reclaiming::compact). The cursor is a name, and
    /// an index in that stream.
    pub(super) fn relocate(&mut self, cursor: &[u8], budget_bytes: &mut u64) -> Option<Vec<u8>> {
        let (first, mut index): (&str, u64) = codec::decode(cursor).unwrap_or_default();
        self.bytes_by_account = self.bytes_by_account.clone();
        // While a clone shares the map, a change copies each node and entry on its way.
        let old = self.streams.clone();
        for (name, before) in old.range::<str, _>((Included(first), Unbounded)) {
            let stream = self.streams.get_mut(name)?;
            let next = stream.records.relocate(std::mem::take(&mut index), budget_bytes);
            let new_bytes = stream.size_bytes();
            let bytes = self.bytes_of_account(name);
            *bytes = *bytes - before.size_bytes() + new_bytes;
            if let Some(index) = next {
                return Some(codec::encode(&(name, index)));
            }
            *budget_bytes = budget_bytes.saturating_sub(STREAM_OVERHEAD_BYTES);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use gridlog_machine::parts::Reclaiming;
    use gridlog_machine::{PartitionId, StateMachine};

    use super::*;
    use crate::Batch;

    #[test]
    fn a_pass_moves_every_record_in_small_steps_and_changes_nothing() {
        let mut store = Store::new(PartitionId(1));
        for (name, count) in [("a", 1), ("b", 20_000), ("c", 100)] {
            let batch = Batch::of(vec![[7; 9]; count]).unwrap();
            store.change(name, |it| it.records.append(batch.packed()));
        }
        let (before, mut cursor, mut steps) = (store.clone(), Vec::new(), 1);
        while let Some(next) = store.compact(&cursor, &mut 20_000) {
            (cursor, steps) = (next, steps + 1);
        }
        assert!(steps > 5, "{steps} steps");
        assert_eq!((store.digest(), store.audit()), (before.digest(), Ok(())));
        let addresses = |store: &Store| {
            let chunks = store.streams.values().flat_map(|it| it.records.chunks());
            Vec::from_iter(chunks.flat_map(|it| it.pieces(0..it.len())).map(<[u8]>::as_ptr))
        };
        assert!(addresses(&store).into_iter().zip(addresses(&before)).all(|(new, old)| new != old));

        for name in ["a", "b", "c"] {
            store.change(name, |it| it.records.trim(it.records.end()));
            assert_eq!(
                store.streams[name].size_bytes(),
                crate::records::Records::default().size_bytes()
            );
            store.remove(name);
        }
        assert_eq!(store.size_bytes(), 0);
    }
}
