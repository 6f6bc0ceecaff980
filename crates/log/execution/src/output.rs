//! What a lane produces: replies for clients, votes and messages for the log, state hashes and
//! charges to the read budget.

use std::mem::take;

use foldhash::fast::RandomState;
use gridlog_machine::{Locks, MAX_ANSWER_BYTES};
use gridlog_protocol::wire::frontend::{Refusal, Response, append_result};
use gridlog_protocol::wire::load::Sample;
use gridlog_protocol::wire::message::Replies;
use gridlog_protocol::wire::receipt::Channel;
use gridlog_protocol::wire::status::StateHash;
use gridlog_protocol::wire::value::{Command, Query, ReplyTo};
use gridlog_protocol::{ConnId, LogId, NodeId, Position, codec};
use indexmap::IndexMap;

use crate::budget::accounts::{AccountId, Accounts};
use crate::budget::{Charges, Cost};
use crate::feed::Watches;
use crate::partition::Arrival;
use crate::sampler::Sampler;
use crate::transaction::outbox::{Submission, VoteCharge};

/// A message is closed once it is this large.
pub(crate) const MESSAGE_BYTES: usize = 512 << 10;
/// The most memory that is preallocated for all drafts together. Clients name their own unbatchers,
/// so they control how many drafts there are.
const MOST_RESERVED_BYTES: usize = 8 << 20;
/// About what a response takes beyond its result.
const RESPONSE_OVERHEAD_BYTES: usize = 8;
/// A write's result is charged to the read budget from this size up. A shorter one is about as
/// large as the command, for which the batcher has charged.
const LONG_RESULT_BYTES: usize = 256;

/// The buffer that a lane writes its output to. It accumulates over any number of calls, so that
/// many replies share one message. Each thread should keep one and reuse it.
#[derive(Debug, Default)]
pub struct Output {
    /// A peer of the same shard. The short results that it is to send are sent from here too.
    pub also_answers_for: Option<NodeId>,
    /// The message being built for each unbatcher. Clients choose these keys, so the hasher is
    /// seeded at random. Iteration follows insertion order, and so stays deterministic.
    open: IndexMap<NodeId, Draft, RandomState>,
    /// The index in `open` that was used last. Consecutive answers usually go the same way.
    last: usize,
    closed: Vec<(NodeId, Replies)>,
    /// The initial capacity of a draft. It follows recent messages, so that drafts seldom
    /// reallocate.
    usual_bytes: usize,
    pub(crate) accounts: Accounts,
    pub(crate) sampler: Sampler,
    /// The requests that have been answered from here.
    pub requests: gridlog_protocol::RequestCounters,
    /// The size of the changes that have been recorded for the feed during the current slot.
    pub(crate) recorded_bytes: u64,
    /// The watches that are in force for the record being applied. A backlog is run without them, and
    /// records every topic. What nobody watches is soon dropped.
    pub(crate) watches: Option<Watches>,
    pub(crate) submissions: Vec<Submission>,
    pub(crate) vote_charges: Vec<VoteCharge>,
    /// Whether this replica is the one to submit what the present records cause.
    pub(crate) is_submitter: bool,
    pub(crate) has_unsettled: bool,
    /// A reusable buffer for one command's locks.
    pub(crate) locks: Locks,
    pub(crate) state_hashes: Vec<StateHash>,
}

/// A message for one unbatcher that is still being built. `runs` divides `bytes` into consecutive
/// ranges, each for one client connection, so their lengths add up to the length of `bytes`.
#[derive(Debug, Default)]
struct Draft {
    runs: Vec<(ConnId, u32)>,
    bytes: Vec<u8>,
}

/// The destination for the replies and votes of the records being applied. Every replica executes a
/// command, but the sink passes on its reply only if this replica is the command's responder.
pub(crate) struct Sink<'a> {
    /// This replica, or `None` during a replay, which sends no replies and no votes.
    pub me: Option<NodeId>,
    pub out: &'a mut Output,
    /// A reusable buffer for the state machine to write one result in.
    pub scratch: &'a mut Vec<u8>,
}

impl Output {
    /// The requests that have been sampled since the last call.
    pub fn take_samples(&mut self) -> Vec<Sample> {
        std::mem::take(&mut self.sampler.samples)
    }

    /// The replies, each with the unbatcher to send it to.
    pub fn take_replies(&mut self) -> Vec<(NodeId, Replies)> {
        let open = self.open.drain(..).filter(|(_, draft)| !draft.runs.is_empty());
        self.closed.extend(open.map(|(unbatcher, draft)| (unbatcher, draft.close())));
        let largest = self.closed.iter().map(|(_, replies)| replies.bytes.len()).max();
        self.usual_bytes = largest.unwrap_or(0).max(self.usual_bytes - self.usual_bytes / 8);
        take(&mut self.closed)
    }

    /// What a thread that helped with another lane's reads has charged in this round.
    pub fn charges(&self) -> Charges {
        self.accounts.charges()
    }

    /// Takes the votes, aborts and messages. Submit them to a proxy at once, because keys stay locked
    /// until they are in the log.
    pub fn take_submissions(&mut self) -> Vec<Submission> {
        take(&mut self.submissions)
    }

    pub fn has_submissions(&self) -> bool {
        !self.submissions.is_empty()
    }

    /// Takes the charges for this shard's large votes that the log has delivered, whoever submitted them.
    pub fn take_vote_charges(&mut self) -> Vec<VoteCharge> {
        take(&mut self.vote_charges)
    }

    /// Whether, since the last call, a partition was seen to wait for a record to appear in the log.
    /// It may be another replica that submits the record.
    pub fn take_has_unsettled(&mut self) -> bool {
        take(&mut self.has_unsettled)
    }

    /// Takes this lane's part of each state hash. A replica's `state` is the wrapping sum over its
    /// lanes.
    pub fn take_state_hashes(&mut self) -> Vec<StateHash> {
        take(&mut self.state_hashes)
    }

    #[inline]
    pub(crate) fn answer(&mut self, to: ReplyTo, outcome: Result<&[u8], Refusal>) {
        match outcome {
            // It would break the link that carried it. Any refusal would say that the write has not run.
            Ok(result) if result.len() > MAX_ANSWER_BYTES => {}
            Ok(result) => self.respond_with(to, |bytes| append_result(to.tag, result, bytes)),
            Err(why) => self.respond(to, &Response::Refused { tag: to.tag, why }),
        }
    }

    #[inline]
    pub(crate) fn answer_query<S: gridlog_protocol::StateMachine>(
        &mut self,
        query: &Query<'_>,
        account: AccountId,
        work: Cost,
        answer: &[u8],
    ) {
        if answer.len() > MAX_ANSWER_BYTES {
            self.accounts.charge(account, work + answer.len() as Cost, 0);
            return self.refuse_query(query, Refusal::Invalid);
        }
        self.requests.count_read::<S>(query.principal, query.bytes, answer);
        self.sampler.on_query(query.partition, query.bytes, work + answer.len() as Cost);
        self.accounts.charge(account, work, RESPONSE_OVERHEAD_BYTES + answer.len());
        self.answer(query.reply_to, Ok(answer));
    }

    /// Sends one part of a logged read, which is named by its log, its position and its index.
    pub(crate) fn answer_part(
        &mut self,
        to: ReplyTo,
        account: AccountId,
        work: Cost,
        (log, position, index): (Option<LogId>, Position, u16),
        part: &[u8],
    ) {
        if part.len() > MAX_ANSWER_BYTES {
            self.accounts.charge(account, work + part.len() as Cost, RESPONSE_OVERHEAD_BYTES);
            return self.answer(to, Err(Refusal::Invalid));
        }
        self.accounts.charge(account, work, RESPONSE_OVERHEAD_BYTES + part.len());
        self.respond(to, &Response::Part { tag: to.tag, log, position, index, part });
    }

    /// Refuses a query, and charges for the refusal as for any answer. It is sent even if the
    /// tenant is over budget, since sending it frees a query that is larger.
    pub(crate) fn refuse_query(&mut self, query: &Query<'_>, why: Refusal) {
        let account = self.accounts.open(query.channel());
        self.accounts.charge(account, 0, RESPONSE_OVERHEAD_BYTES);
        self.accounts.reads_refused += 1;
        self.requests.count_refusal(query.principal, "read", why);
        self.answer(query.reply_to, Err(why));
    }

    pub(crate) fn respond(&mut self, to: ReplyTo, response: &Response<'_>) {
        self.respond_with(to, |bytes| codec::append(response, bytes));
    }

    #[inline]
    fn respond_with(&mut self, to: ReplyTo, append: impl FnOnce(&mut Vec<u8>)) {
        if self.open.get_index(self.last).is_none_or(|(last, _)| *last != to.unbatcher) {
            self.last = self.open_draft(to.unbatcher);
        }
        let draft = &mut self.open[self.last];
        let start = draft.bytes.len();
        append(&mut draft.bytes);
        let length = (draft.bytes.len() - start) as u32;
        match draft.runs.last_mut() {
            Some((conn, run)) if *conn == to.conn => *run += length,
            _ => draft.runs.push((to.conn, length)),
        }
        if draft.bytes.len() >= MESSAGE_BYTES {
            self.closed.push((to.unbatcher, take(draft).close()));
        }
    }

    #[inline(never)]
    fn open_draft(&mut self, unbatcher: NodeId) -> usize {
        let left = MOST_RESERVED_BYTES.saturating_sub(self.open.len() * self.usual_bytes);
        let entry = self.open.entry(unbatcher);
        let index = entry.index();
        let bytes = || Vec::with_capacity(self.usual_bytes.min(left));
        entry.or_insert_with(|| Draft { runs: Vec::new(), bytes: bytes() });
        index
    }
}

impl Draft {
    fn close(self) -> Replies {
        Replies { runs: self.runs, bytes: self.bytes.into() }
    }
}

impl Sink<'_> {
    /// Whether this replica is the one that should send the reply.
    pub fn speaks_for(&self, responder: NodeId) -> bool {
        self.me == Some(responder)
    }

    #[inline]
    pub fn answer(&mut self, arrival: &Arrival, outcome: Result<&[u8], Refusal>) {
        if self.speaks_for(arrival.responder) {
            if let Err(why) = outcome {
                self.out.requests.count_refusal(arrival.tenant, "write", why);
            }
            if let Some((account, bytes)) = self.long_result(arrival, outcome) {
                self.out.accounts.charge(account, 0, bytes);
            }
            self.out.answer(arrival.reply_to, outcome);
        } else if self.out.also_answers_for == Some(arrival.responder)
            && self.me.is_some()
            && outcome.is_ok_and(|result| result.len() < LONG_RESULT_BYTES)
        {
            self.out.answer(arrival.reply_to, outcome);
        }
    }

    /// Answers a write that has run before. A few bytes can fetch a long stored result any number
    /// of times, so a tenant that is over budget is told to ask again. The result stays stored.
    pub fn repeat(&mut self, arrival: &Arrival, outcome: Result<&[u8], Refusal>) {
        match self.long_result(arrival, outcome) {
            Some((account, _)) if !self.out.accounts.has_budget(account) => {
                self.answer(arrival, Err(Refusal::Again));
            }
            _ => self.answer(arrival, outcome),
        }
    }

    /// The account to charge and the result's size, if the result is long.
    #[inline]
    fn long_result(
        &mut self,
        arrival: &Arrival,
        outcome: Result<&[u8], Refusal>,
    ) -> Option<(AccountId, usize)> {
        let bytes = outcome
            .map(<[u8]>::len)
            .ok()
            .filter(|it| (LONG_RESULT_BYTES..=MAX_ANSWER_BYTES).contains(it))?;
        let channel = Channel { principal: arrival.tenant, unbatcher: arrival.reply_to.unbatcher };
        Some((self.out.accounts.open(channel), bytes))
    }

    pub fn refuse(&mut self, responder: NodeId, to: ReplyTo, why: Refusal) {
        if self.speaks_for(responder) {
            self.out.answer(to, Err(why));
        }
    }

    /// As [`refuse`](Self::refuse), for a refusal that the client will report and not just retry.
    #[cold]
    pub fn reject(&mut self, responder: NodeId, command: &Command<'_>, why: Refusal) {
        if self.speaks_for(responder) {
            self.out.requests.count_refusal(command.principal, "write", why);
        }
        self.refuse(responder, command.reply_to, why);
    }

    /// Queues a record for the log, if this replica is the one to do so. Its peers submit the record
    /// only if it is late.
    pub fn submit(&mut self, record: impl FnOnce() -> Submission) {
        if self.me.is_some() && self.out.is_submitter {
            self.out.submissions.push(record());
        }
    }

    /// The same sink, or one that sends no replies and submits nothing.
    pub fn muted_unless(&mut self, is_heard: bool) -> Sink<'_> {
        Sink { me: self.me.filter(|_| is_heard), out: self.out, scratch: self.scratch }
    }
}

#[cfg(test)]
mod tests {
    use gridlog_protocol::wire::message::MAX_MESSAGE_BYTES;
    use gridlog_protocol::{PartitionId, Principal, Tag};

    use super::*;

    #[test]
    fn an_answer_that_no_link_could_carry_is_not_sent() {
        let reply_to = ReplyTo { unbatcher: NodeId(1), conn: ConnId(2), tag: Tag(3) };
        let query =
            Query { partition: PartitionId(1), principal: Principal(4), reply_to, bytes: &[] };
        let sent_for = |length| {
            let (mut out, answer) = (Output::default(), vec![0; length]);
            let account = out.accounts.open(query.channel());
            out.answer(reply_to, Ok(&answer[..MESSAGE_BYTES - 10]));
            out.answer(reply_to, Ok(&answer));
            out.answer_query::<gridlog_kv::Store>(&query, account, 0, &answer);
            out.answer_part(reply_to, account, 0, (None, Position(5), 0), &answer);
            let mut sent = Vec::new();
            for (_, replies) in out.take_replies() {
                assert!(codec::encode(&replies).len() < MAX_MESSAGE_BYTES);
                sent.extend(codec::decode_each(&replies.bytes).map(|it| match it.unwrap() {
                    Response::Refused { why, .. } => Err(why),
                    _ => Ok(()),
                }));
            }
            sent.split_off(1)
        };
        assert_eq!(sent_for(MAX_ANSWER_BYTES), [Ok(()); 3]);
        assert_eq!(sent_for(MAX_ANSWER_BYTES + 1), [Err(Refusal::Invalid); 2]);
    }
}
