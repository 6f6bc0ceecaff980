//! Answers logged reads: queries that several partitions answer as of one position in the log.
//!
//! An ordinary read that is over its tenant's budget is deferred. A logged read cannot be, because
//! the next command would change its answer. So it is refused, and the client sends it again.

use gridlog_protocol::wire::frontend::{MAX_LOGGED_READ_BYTES, Refusal};
use gridlog_protocol::wire::part::PartQuery;
use gridlog_protocol::wire::value::{Query, ReplyTo};
use gridlog_protocol::{PartitionId, Position, Principal, Slot, StateMachine};
use smallvec::SmallVec;

use super::Lane;
use crate::budget::Cost;
use crate::budget::accounts::{AccountId, cost_of};
use crate::output::{Output, Sink};

/// What one logged read may cost a lane: the largest answer, and as much again for the work.
const MAX_COST: Cost = 2 * MAX_LOGGED_READ_BYTES as Cost;
/// A list of so many parts needs no allocation.
const USUAL_PARTS: usize = 16;

/// The fields of an [`Addressed::Read`](gridlog_protocol::wire::addressed::Addressed::Read).
pub(super) struct LoggedRead<'a> {
    pub partitions: &'a [PartitionId],
    pub principal: Principal,
    pub reply_to: ReplyTo,
    pub query: &'a [u8],
}

impl<S: StateMachine> Lane<S> {
    /// Sends the part of each partition that the shard holds and this lane runs. Only the shard's
    /// responder calls this. It changes no replicated state.
    pub(super) fn answer_logged_read(
        &mut self,
        read: &LoggedRead<'_>,
        at: Position,
        sink: &mut Sink<'_>,
    ) {
        let LoggedRead { partitions, principal, reply_to, query: bytes } = *read;
        let ours: SmallVec<[_; USUAL_PARTS]> =
            (0..).zip(partitions).filter(|&(_, &id)| self.owns(id)).collect();
        let Some(&(_, &partition)) = ours.first() else { return };
        let query = Query { partition, principal, reply_to, bytes };
        let account = sink.out.accounts.open(query.channel());
        // The budget is checked once for all the parts. Otherwise a read that costs more than one
        // round's budget could never be answered.
        if !sink.out.accounts.has_budget(account)
            || !ours.iter().all(|&(_, &id)| self.is_current(id, self.global.slot()))
        {
            return sink.out.refuse_query(&query, Refusal::Again);
        }
        let (work, mut spent) = (cost_of::<S>(bytes), 0);
        for (index, &id) in ours {
            if spent > MAX_COST {
                return sink.out.refuse_query(&query, Refusal::Invalid);
            }
            self.read_part(id, bytes, sink.scratch);
            let reported = gridlog_machine::work::take();
            spent += work + sink.scratch.len() as Cost;
            if index == 0 {
                sink.out.requests.count_read::<S>(principal, bytes, sink.scratch);
            }
            let name = (self.global.log(), at, index);
            sink.out.answer_part(reply_to, account, work + reported, name, sink.scratch);
        }
    }

    /// Answers one [part](gridlog_protocol::wire::part) of a read that has not been logged, between two slots.
    pub(super) fn answer_part_query(
        &mut self,
        query: &Query<'_>,
        PartQuery { index, query: bytes }: PartQuery<'_>,
        account: AccountId,
        out: &mut Output,
    ) {
        let slot = self.global.slot();
        if !self.is_current(query.partition, slot.next()) {
            return out.refuse_query(query, Refusal::Again);
        }
        let mut part = Vec::new();
        self.read_part(query.partition, bytes, &mut part);
        if index == 0 {
            out.requests.count_read::<S>(query.principal, bytes, &part);
        }
        let work = cost_of::<S>(bytes) + gridlog_machine::work::take();
        let name = (self.global.log(), PartQuery::position_after(slot), index);
        out.answer_part(query.reply_to, account, work, name, &part);
    }

    /// Whether a partition's state is exactly what the lane has applied, which is nothing after `slot` and not
    /// all of that. It is not if its snapshot has yet to arrive from another shard, or was taken later.
    fn is_current(&self, id: PartitionId, slot: Slot) -> bool {
        let present = self.partitions.get(&id).map(|partition| partition.restored);
        let restored = present.or_else(|| self.vacancies.get(&id).map(|vacancy| vacancy.restored));
        !self.is_pending(id) && restored.is_none_or(|it| it.slot < slot)
    }

    fn read_part(&mut self, id: PartitionId, query: &[u8], part: &mut Vec<u8>) {
        part.clear();
        match self.partitions.get_mut(&id) {
            None => (S::PARTS.routing.read_part)(
                &self.absent_machine(id),
                self.global.log_ms(),
                query,
                part,
            ),
            Some(partition) => {
                (S::PARTS.routing.read_part)(&partition.machine, self.global.log_ms(), query, part);
                partition.count_read();
            }
        }
    }
}
