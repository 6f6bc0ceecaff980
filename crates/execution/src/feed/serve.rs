//! Answering the change feed's questions, and keeping its memory within bounds.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use gridlog_protocol::wire::feed::{Entry, Miss, PARTITION_MAP_BYTES, Page, Question, Scope};
use gridlog_protocol::{PartitionId, Position, StateMachine, codec};

use crate::budget::Cost;
use crate::feed::Changes;
use crate::lane::Lane;
use crate::partition::Partition;

/// The cost of merging and filtering one change, apart from its bytes and the filter's.
const CHANGE_COST: Cost = 60;
/// The cost of checking whether a partition has new changes.
const PARTITION_COST: Cost = 20;
/// The cost of finding the first new change in a partition, which may take decoding a whole block.
const SOURCE_COST: Cost = 1_000;
/// The feed is trimmed each time that this fraction of its limit has been recorded. Trimming visits
/// every partition, so there is a least step too.
const TRIMS_PER_LIMIT: u64 = 4;
const LEAST_TRIM_STEP_BYTES: u64 = 256 << 10;

impl<S: StateMachine> Lane<S> {
    /// Sets how much memory the whole replica gives to recorded changes.
    pub fn with_feed_limit(self, feed_bytes: u64) -> Self {
        Lane { feed_bytes, ..self }
    }

    /// Sets the cost at which a page ends, whether or not the filter has let anything through.
    pub fn with_feed_page_cost(self, feed_page_cost: Cost) -> Self {
        assert!(feed_page_cost > 0, "a page must be able to hold one change");
        Lane { feed_page_cost, ..self }
    }

    /// Appends the answer to `scratch`, and returns the cost of the search. The question was sent
    /// to a partition that this lane owns.
    #[cold]
    pub(crate) fn answer_feed(&mut self, asked: PartitionId, question: Question<'_>) -> Cost {
        let Question::Changes { scope, filter, after, until, .. } = question else {
            codec::append(&self.global.slot(), &mut self.scratch);
            return 0;
        };
        // Whatever a client claims, it was allowed to ask only about the partition that it named.
        let scope = if scope == Scope::All { scope } else { Scope::One(asked) };
        let mut cost = 0;
        if scope == Scope::All {
            self.map_partitions();
            cost += PARTITION_COST * self.partitions.len() as Cost;
        }
        let partitions = if scope == Scope::All { &self.partition_map.1[..] } else { &[] };
        let mut entries = Vec::new();
        let page = self.sources(scope, after).map(|(sources, ready)| match after {
            None => (self.global.last_position(), false),
            Some(after) => {
                let (through, most) = (ready.min(until), self.feed_page_cost);
                let scan = merge::<S>(&sources, after, through, filter, most, &mut entries);
                cost += SOURCE_COST * sources.len() as Cost + scan.cost;
                match scan.cut_after {
                    Some(cut) => (cut, true),
                    None => (through.max(after), until < ready),
                }
            }
        });
        let page =
            page.map(|(through, more)| Page { through, more, entries: &entries, partitions });
        codec::append(&page, &mut self.scratch);
        cost
    }

    /// The change lists in `scope` that have entries beyond `after`, and the position up to which
    /// they are complete. An undecided transaction will be recorded at a later position than that.
    fn sources(
        &self,
        scope: Scope,
        after: Option<Position>,
    ) -> Result<(Vec<&Changes>, Position), Miss> {
        let recorded_after = self.global.watches.recorded_after(scope).ok_or(Miss::NotRecording)?;
        let ready = self.global.last_position();
        let after = after.unwrap_or(ready);
        if after > ready {
            return Err(Miss::EndsAt(ready));
        }
        let owned = self.partitions.iter().filter(|(id, _)| self.owns(**id));
        let partitions: Vec<_> = match scope {
            Scope::One(id) => self.partitions.get(&id).into_iter().collect(),
            Scope::All => owned.map(|(_, partition)| partition).collect(),
        };
        let records = partitions.into_iter().filter_map(Partition::changes);
        let sources: Vec<_> = records.filter(|changes| changes.last() > after).collect();
        let kept_after = sources.iter().map(|it| it.dropped()).fold(recorded_after, Position::max);
        if after < kept_after {
            return Err(Miss::KeptAfter(kept_after, self.config.me));
        }
        Ok((sources, ready))
    }

    fn map_partitions(&mut self) {
        if self.partition_map.0 != Some(self.global.epoch()) {
            let mut map = vec![0; PARTITION_MAP_BYTES];
            for id in (0..=u16::MAX).filter(|&id| self.owns(PartitionId(id))) {
                map[usize::from(id / 8)] |= 1 << (id % 8);
            }
            self.partition_map = (Some(self.global.epoch()), map);
        }
    }

    /// Trims early after a burst of changes, which could otherwise pass the limit many times over.
    pub(crate) fn bound_feed(&mut self, recorded_bytes: u64) {
        self.untrimmed_bytes += recorded_bytes;
        let step = || self.feed_bytes / self.config.count as u64 / TRIMS_PER_LIMIT;
        if self.untrimmed_bytes >= LEAST_TRIM_STEP_BYTES && self.untrimmed_bytes >= step() {
            self.trim_feed();
        }
    }

    /// Drops the changes that nobody watches any more, and then the oldest until the rest fit.
    ///
    /// Half of the limit is reserved, in equal parts, for the partitions that have changes. One
    /// that is within its part loses nothing, so a busy volume cannot evict a quiet one's changes.
    pub(crate) fn trim_feed(&mut self) {
        self.untrimmed_bytes = 0;
        let (mut oldest, mut bytes) = (BinaryHeap::new(), 0);
        for (index, (&id, partition)) in self.partitions.iter_mut().enumerate() {
            let Some(changes) = partition.changes() else { continue };
            // A partition whose snapshot is ahead of the lane may be watched at the snapshot's
            // slot.
            if self.global.watches.covers(id) || partition.restored.slot > self.global.slot() {
                bytes += changes.size_bytes();
                oldest.extend(changes.oldest().map(|position| Reverse((position, index))));
            } else {
                partition.ledger.changes = None;
            }
        }
        let limit = self.feed_bytes / self.config.count as u64;
        let reserved = limit / 2 / oldest.len().max(1) as u64;
        while bytes > limit
            && let Some(Reverse((_, index))) = oldest.pop()
            && let Some(changes) = &mut self.partitions[index].ledger.changes
        {
            if changes.size_bytes() <= reserved {
                continue;
            }
            bytes -= changes.size_bytes();
            changes.drop_oldest();
            bytes += changes.size_bytes();
            oldest.extend(changes.oldest().map(|position| Reverse((position, index))));
        }
    }
}

struct Scan {
    /// The last change that was looked at, if the page ends early.
    cut_after: Option<Position>,
    cost: Cost,
}

/// Merges `sources` in log order and appends what `filter` lets through. It stops after the
/// position `through`, or once the work has reached `page_cost`.
fn merge<S: StateMachine>(
    sources: &[&Changes],
    after: Position,
    through: Position,
    filter: &[u8],
    page_cost: Cost,
    entries: &mut Vec<u8>,
) -> Scan {
    let mut streams: Vec<_> = sources.iter().map(|changes| changes.after(after)).collect();
    let mut next_of = |index: usize| {
        let Entry { position, change } = streams[index].next()?;
        (position <= through).then_some(Reverse((position, index, change)))
    };
    let mut heads: BinaryHeap<_> = (0..sources.len()).filter_map(&mut next_of).collect();
    let (mut cost, mut last, mut shown) = (0, after, Vec::new());
    while let Some(Reverse((position, index, change))) = heads.pop() {
        heads.extend(next_of(index));
        // Every participant of a transaction records it, so skip the other copies.
        if position == last {
            continue;
        }
        if cost >= page_cost {
            return Scan { cut_after: Some(last), cost };
        }
        cost += CHANGE_COST + (change.len() + filter.len()) as Cost;
        last = position;
        shown.clear();
        S::show_change(filter, change, &mut shown);
        if !shown.is_empty() {
            codec::append(&Entry { position, change: &shown }, entries);
        }
    }
    Scan { cut_after: None, cost }
}
