//! Answering queries, within each tenant's budget.

use std::ops::ControlFlow;

use bytes::Bytes;
use gridlog_protocol::wire::feed::{PREFIX, Question};
use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::wire::part::PartQuery;
use gridlog_protocol::wire::record::{Entry, Record};
use gridlog_protocol::wire::value::Query;
use gridlog_protocol::{PartitionId, Reading, Slot, StateMachine};

use super::Lane;
use crate::budget::accounts::{AccountId, cost_of};
use crate::partition::PREFETCH_GROUP;
use crate::{Output, RecordId, RecordIndex};

/// The work that [`Lane::read_shared`] could not do without changing the lane. Pass it to
/// [`Lane::settle`].
///
/// Invariant: `watermarks` has one entry for each query in `queries`, in the same order.
#[derive(Default)]
#[must_use = "it may hold queries that have not been answered"]
pub struct Leftovers {
    /// The queries that are over budget or need more than a plain read, encoded.
    queries: Vec<u8>,
    /// The watermark of each of those queries.
    watermarks: Vec<Slot>,
    /// The index in the lane of each answered query's partition, for counting its load.
    answered: Vec<usize>,
}

/// Queries that are answered together, so that their cache misses overlap. The two vectors are
/// parallel, and every member's tenant has budget left.
struct Group<'a, S> {
    members: Vec<Member<'a>>,
    readings: Vec<Reading<'a, S>>,
}

struct Member<'a> {
    query: Query<'a>,
    watermark: Slot,
    account: AccountId,
    /// The index of the query's partition in the lane.
    partition: usize,
}

impl<S: StateMachine> Lane<S> {
    /// Takes batches of encoded [`Query`] records, each with a watermark that the lane must have
    /// applied, and answers those that are for this lane. A query never waits for a lock, since a
    /// transaction changes nothing before its commit point. One that is over budget is answered by
    /// [`read_deferred`](Self::read_deferred) instead.
    pub fn read(&mut self, batches: &[(Slot, Bytes)], out: &mut Output) {
        let queries = RecordIndex::new(batches.to_vec());
        let leftovers = self.read_shared(&queries, &self.select(&queries), out);
        self.settle(leftovers, out);
    }

    /// The part of [`read`](Self::read) that does not change the lane, which is nearly all of it.
    /// It answers `selected`, which the lane has [selected](Self::select). Idle threads can call
    /// this to help a busy lane.
    pub fn read_shared(
        &self,
        queries: &RecordIndex,
        selected: &[RecordId],
        out: &mut Output,
    ) -> Leftovers {
        let mut left =
            Leftovers { answered: Vec::with_capacity(selected.len()), ..Leftovers::default() };
        let mut group = Group::with_capacity(selected.len().min(PREFETCH_GROUP));
        for ids in selected.chunks(PREFETCH_GROUP) {
            queries.prefetch(ids);
            for &id in ids {
                let (watermark, Entry::Command(record)) = queries.get(id) else { continue };
                assert!(watermark <= self.global.slot(), "a read waits for its watermark");
                let Some(query) = record.query() else { continue };
                let account = out.accounts.open(query.channel());
                if out.accounts.has_budget(account)
                    && let Some(partition) = self.partition_of_plain(&query)
                {
                    group.members.push(Member { query, watermark, account, partition });
                } else {
                    left.push(&query, watermark);
                }
            }
            // A loop of its own is short enough for the processor to overlap its cache misses.
            group.readings.extend(group.members.iter().map(|member| {
                let partition = &*self.partitions[member.partition];
                let (machine, log_ms) = (&partition.machine, partition.log_ms(&self.global));
                Reading { machine, log_ms, query: member.query.bytes }
            }));
            group.answer(&mut left, out);
        }
        left
    }

    /// Finishes what [`read_shared`](Self::read_shared) began. The lane must not have been given
    /// any slots or reads in between.
    pub fn settle(&mut self, leftovers: Leftovers, out: &mut Output) {
        self.answer_leftovers(leftovers, out, |lane, query, watermark, out| {
            if !lane.deferred.push(query, watermark, out.accounts.budget.now) {
                out.refuse_query(query, Refusal::Overloaded);
            }
        });
    }

    pub(super) fn answer_leftovers(
        &mut self,
        Leftovers { queries, watermarks, answered }: Leftovers,
        out: &mut Output,
        mut on_over_budget: impl FnMut(&mut Self, &Query<'_>, Slot, &mut Output),
    ) {
        answered.into_iter().for_each(|index| self.partitions[index].count_read());
        for (query, watermark) in Record::each(&queries).filter_map(Record::query).zip(watermarks) {
            let account = out.accounts.open(query.channel());
            match out.accounts.has_budget(account) {
                true => self.answer(&query, account, out),
                false => on_over_budget(self, &query, watermark, out),
            }
        }
    }

    fn answer(&mut self, query: &Query<'_>, account: AccountId, out: &mut Output) {
        if !self.can_answer_for(query.partition) {
            return out.refuse_query(query, Refusal::Again);
        }
        if let Some(part) = PartQuery::decode(query.bytes) {
            return self.answer_part_query(query, part, account, out);
        }
        if let Some(question) = Question::decode(query.bytes) {
            // A feed question may cover every partition of the lane, so all must have arrived.
            if self.is_lacking() {
                return out.refuse_query(query, Refusal::Again);
            }
            self.scratch.clear();
            let work = cost_of::<S>(query.bytes) + self.answer_feed(query.partition, question);
            return out.answer_query::<S>(query, account, work, &self.scratch);
        }
        self.scratch.clear();
        match self.partitions.get_mut(&query.partition) {
            None => self.absent_machine(query.partition).read(
                self.global.log_ms(),
                query.bytes,
                &mut self.scratch,
            ),
            Some(partition) => {
                partition.count_read();
                partition.machine.read(
                    partition.log_ms(&self.global),
                    query.bytes,
                    &mut self.scratch,
                );
            }
        }
        out.answer_query::<S>(query, account, cost_of::<S>(query.bytes), &self.scratch);
    }

    #[inline]
    fn can_answer_for(&self, partition: PartitionId) -> bool {
        self.holds(partition) && !self.is_pending(partition)
    }

    /// The fast path: the index of the query's partition. Returns `None` for a feed question or a part, or if the
    /// partition is absent.
    #[inline]
    fn partition_of_plain(&self, query: &Query<'_>) -> Option<usize> {
        let index = self.partitions.get_index_of(&query.partition)?;
        let is_plain = self.can_answer_for(query.partition) && !query.bytes.starts_with(PREFIX);
        is_plain.then_some(index)
    }
}

impl Leftovers {
    fn push(&mut self, query: &Query<'_>, watermark: Slot) {
        query.append(&mut self.queries);
        self.watermarks.push(watermark);
    }
}

impl<S: StateMachine> Group<'_, S> {
    fn with_capacity(count: usize) -> Self {
        Group { members: Vec::with_capacity(count), readings: Vec::with_capacity(count) }
    }

    /// Empties the group. Members whose tenant runs out of budget on the way go to `left`.
    fn answer(&mut self, left: &mut Leftovers, out: &mut Output) {
        while !self.members.is_empty() {
            let mut answered = 0;
            S::read_all(&self.readings, |index, answer| {
                let Member { query, account, partition, .. } = &self.members[index];
                out.answer_query::<S>(query, *account, cost_of::<S>(query.bytes), answer);
                left.answered.push(*partition);
                answered = index + 1;
                match out.accounts.has_budget(*account) {
                    true => ControlFlow::Continue(()),
                    false => ControlFlow::Break(()),
                }
            });
            assert!(answered > 0, "`read_all` answers until it is told to stop");
            self.members.drain(..answered);
            self.readings.drain(..answered);
            self.remove_over_budget(left, out);
        }
    }

    fn remove_over_budget(&mut self, left: &mut Leftovers, out: &Output) {
        let is_over = |member: &Member<'_>| !out.accounts.has_budget(member.account);
        let mut are_over = self.members.iter().map(is_over);
        self.readings.retain(|_| are_over.next() == Some(false));
        for member in self.members.extract_if(.., |member| is_over(member)) {
            left.push(&member.query, member.watermark);
        }
    }
}
