//! Answering the change feed's questions.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use gridlog_protocol::wire::feed::{Entry, Miss, PARTITION_MAP_BYTES, Page, Question, Scope};
use gridlog_protocol::{PartitionId, Position, StateMachine, codec};

use crate::budget::Cost;
use crate::feed::Changes;
use crate::lane::Lane;

/// The cost of merging and filtering one change, apart from its bytes and the filter's.
const CHANGE_COST: Cost = 60;
/// The cost of checking whether a partition has new changes.
const PARTITION_COST: Cost = 20;
/// The cost of finding the first new change in a partition, which may take decoding a whole block.
const SOURCE_COST: Cost = 1_000;

impl<S: StateMachine> Lane<S> {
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
        let scope = if scope.spans_lanes() { scope } else { Scope::One(asked) };
        let mut cost = 0;
        if scope.spans_lanes() {
            self.map_partitions();
            cost += PARTITION_COST * self.partitions.len() as Cost;
        }
        let partitions = if scope.spans_lanes() { &self.partition_map.1[..] } else { &[] };
        let spread_until = self.spread_until(scope, filter);
        let mut entries = Vec::new();
        let page =
            self.sources(scope, filter, after, spread_until).map(|(sources, ready)| match after {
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
        let page = page.map(|(through, more)| Page {
            through,
            more,
            entries: &entries,
            partitions,
            spread_until,
        });
        codec::append(&page, &mut self.scratch);
        cost
    }

    /// What the topic's home says of the changes that `filter` shows, if this lane owns the home.
    fn spread_until(&self, scope: Scope, filter: &[u8]) -> Position {
        let Some(home) = scope.topic().filter(|&home| self.owns(home)) else { return Position(0) };
        match self.partitions.get(&home) {
            Some(home) => (S::PARTS.feed.spread_until)(&home.machine, filter),
            None => (S::PARTS.feed.spread_until)(&self.absent_machine(home), filter),
        }
    }

    /// The change lists in `scope` that have entries beyond `after`, and the position up to which
    /// they are complete. An undecided transaction will be recorded at a later position than that.
    fn sources(
        &self,
        scope: Scope,
        filter: &[u8],
        after: Option<Position>,
        spread_until: Position,
    ) -> Result<(Vec<&Changes>, Position), Miss> {
        let ready = self.global.last_position();
        let after = after.unwrap_or(ready);
        if after > ready {
            return Err(Miss::EndsAt(ready));
        }
        let recorded_after = self.global.watches.recorded_after(scope).ok_or(Miss::NotRecording)?;
        if !scope.spans_lanes() && spread_until > after {
            return Err(Miss::Spread);
        }
        let owned = self.partitions.iter().filter(|(id, _)| self.owns(**id)).map(|(_, it)| it);
        let (topic, subtopic) = (scope.topic(), (S::PARTS.feed.subtopic_of_filter)(filter));
        let lists: Vec<_> = match scope {
            Scope::One(home) => {
                let home = self.partitions.get(&home).into_iter();
                home.flat_map(|it| it.ledger.changes.seen_by(topic, subtopic)).collect()
            }
            Scope::Spread(_) | Scope::All => {
                owned.flat_map(|it| it.ledger.changes.seen_by(topic, subtopic)).collect()
            }
        };
        let sources: Vec<_> = lists.into_iter().filter(|changes| changes.last() > after).collect();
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
}

struct Scan {
    /// The last change that was looked at, if the page ends early.
    cut_after: Option<Position>,
    cost: Cost,
}

/// Merges `sources` in log order and appends what `filter` lets through. It stops after the
/// position `through`, or after the one at which the work has reached `page_cost`.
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
        (position <= through).then_some(Reverse((position, change, index)))
    };
    let mut heads: BinaryHeap<_> = (0..sources.len()).filter_map(&mut next_of).collect();
    let (mut cost, mut last, mut last_change, mut shown) = (0, after, &[][..], Vec::new());
    while let Some(Reverse((position, change, index))) = heads.pop() {
        heads.extend(next_of(index));
        // A change with several topics is recorded under each, so skip the other copies. But the
        // participants of a transaction may each describe their own part.
        if (position, change) == (last, last_change) {
            continue;
        }
        if cost >= page_cost && position > last {
            return Scan { cut_after: Some(last), cost };
        }
        cost += CHANGE_COST + (change.len() + filter.len()) as Cost;
        (last, last_change) = (position, change);
        shown.clear();
        (S::PARTS.feed.show_change)(filter, change, &mut shown);
        if !shown.is_empty() {
            codec::append(&Entry { position, change: &shown }, entries);
        }
    }
    Scan { cut_after: None, cost }
}
