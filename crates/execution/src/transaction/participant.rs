//! What one partition does in a cross-partition transaction: it locks, votes and commits.

use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::{Participant, PartitionId, Position, StateMachine, codec};

use super::lock_queue::Queued;
use super::vote::{Participation, Vote};
use crate::output::Sink;
use crate::partition::{Arrival, PREFETCH_GROUP, Partition};
use crate::session::window::Verdict;

impl<S: StateMachine> Partition<S> {
    /// Adds a transaction to the lock queue, or votes to abort it if the queue is full.
    pub fn on_transaction(
        &mut self,
        arrival: Arrival,
        command: &[u8],
        participation: Participation,
        sink: &mut Sink<'_>,
    ) {
        if self.ledger.queue.is_full() {
            if participation.participant == Participant::First {
                sink.answer(&arrival, Err(Refusal::Again));
            }
            return self.cast_vote(&arrival, &participation, &Vote::Abort, sink);
        }
        let id = participation.own_partition();
        self.ledger.queue.push_back(Queued {
            arrival,
            command: command.to_vec(),
            participation: Some(participation),
        });
        self.drain(sink);
        let length = self.ledger.queue.length();
        if !length.is_zero() && Self::takes_backpressure(id) {
            sink.out.joined_queues.push((id, length));
        }
    }

    /// Backpressure on the shared partition would let one tenant shut out the others.
    fn takes_backpressure(id: PartitionId) -> bool {
        Some(id) != S::SHARED_PARTITION
    }

    /// Stops resending this partition's vote, which has appeared in the log.
    pub fn on_own_vote(&mut self, position: Position) {
        self.ledger.outbox.remove(&position);
    }

    /// Takes the other participant's vote, and runs whatever that unblocks. Duplicates are ignored.
    pub fn on_other_vote(&mut self, position: Position, vote: &[u8], sink: &mut Sink<'_>) {
        if Vote::is_abort(vote) {
            self.ledger.outbox.remove(&position);
        }
        if let Some(participation) = self.ledger.queue.participation_at(position)
            && participation.theirs.is_none()
        {
            participation.theirs = codec::decode(vote).ok();
            let id = participation.own_partition();
            let is_first = self.lock_holder().is_some_and(|first| first.at.position == position);
            self.drain(sink);
            if is_first && Self::takes_backpressure(id) {
                sink.out.moved_queues.push((id, self.ledger.queue.length()));
            }
        }
    }

    pub fn unconfirmed_votes(&self) -> impl Iterator<Item = &[u8]> {
        self.ledger.outbox.values().map(Vec::as_slice)
    }

    /// Runs queued commands until the queue is empty, or a transaction must wait for the other
    /// vote.
    fn drain(&mut self, sink: &mut Sink<'_>) {
        let mut announced = 0;
        loop {
            if announced == 0 {
                announced = self.prefetch_queued();
            }
            announced = announced.saturating_sub(1);
            let Some(mut queued) = self.ledger.queue.pop_front() else { return };
            match &mut queued.participation {
                None => self.run(&queued.arrival, &queued.command, sink),
                Some(participation) => {
                    if participation.ours.is_none()
                        && !self.begin(&queued.arrival, &queued.command, participation, sink)
                    {
                        continue;
                    }
                    if participation.theirs.is_none() {
                        return self.ledger.queue.push_front(queued);
                    }
                    self.commit(&queued.arrival, &queued.command, participation, sink);
                }
            }
        }
    }

    /// Prefetches for the next group of queued commands that can run, and returns their number.
    fn prefetch_queued(&self) -> usize {
        let next = self.ledger.queue.runnable().take(PREFETCH_GROUP);
        let upcoming: Vec<_> = next
            .inspect(|queued| self.prefetch_results(queued.arrival.client))
            .map(|queued| (&self.machine, &queued.command[..]))
            .collect();
        S::prefetch(&upcoming);
        upcoming.len()
    }

    /// Casts this participant's vote. Returns false if it voted to abort, which ends the
    /// transaction here. Only the first participant stores results, so only it can recognize a
    /// retry.
    fn begin(
        &mut self,
        arrival: &Arrival,
        command: &[u8],
        participation: &mut Participation,
        sink: &mut Sink<'_>,
    ) -> bool {
        if participation.participant == Participant::First
            && self.answer_without_running(arrival, sink)
        {
            self.cast_vote(arrival, participation, &Vote::Abort, sink);
            return false;
        }
        let read_set =
            self.machine.read_set_in_release_0_1(arrival.at, participation.participant, command);
        self.cast_vote(arrival, participation, &Vote::ReadSet(read_set.clone()), sink);
        participation.ours = Some(read_set);
        true
    }

    /// Answers a command that is a repeat or must be refused. Returns false if it should run.
    fn answer_without_running(&mut self, arrival: &Arrival, sink: &mut Sink<'_>) -> bool {
        let mut window = self.ledger.results.window(arrival.client, arrival.tenant);
        let outcome = match window.admit(arrival.seq, arrival.floor, arrival.result_limit) {
            Verdict::Run => return false,
            Verdict::Repeat(result) => Ok(result),
            Verdict::Refuse(why) => Err(why),
        };
        sink.repeat(arrival, outcome);
        true
    }

    /// Submits a vote and keeps it for resending, unless the other participant has already aborted.
    fn cast_vote(
        &mut self,
        arrival: &Arrival,
        participation: &Participation,
        vote: &Vote,
        sink: &mut Sink<'_>,
    ) {
        if !matches!(participation.theirs, Some(Vote::Abort)) {
            let vote_record = participation.vote_record(arrival.at.position, vote);
            sink.submit(&vote_record);
            self.ledger.outbox.insert(arrival.at.position, vote_record);
        }
    }

    /// Commits a transaction for which both participants sent read sets. If the other aborted,
    /// nothing changes and the client is told to retry.
    fn commit(
        &mut self,
        arrival: &Arrival,
        command: &[u8],
        participation: &Participation,
        sink: &mut Sink<'_>,
    ) {
        let (Some(ours), Some(Vote::ReadSet(theirs))) =
            (&participation.ours, &participation.theirs)
        else {
            if participation.participant == Participant::First {
                sink.answer(arrival, Err(Refusal::Again));
            }
            return;
        };
        let read_sets: [&[u8]; 2] = if participation.participant == Participant::First {
            [ours, theirs]
        } else {
            [theirs, ours]
        };
        sink.scratch.clear();
        self.machine.commit_in_release_0_1(
            arrival.at,
            participation.participant,
            command,
            read_sets,
            sink.scratch,
        );
        self.record(arrival, command, sink);
        if participation.participant == Participant::First {
            let mut window = self.ledger.results.window(arrival.client, arrival.tenant);
            sink.answer(arrival, Ok(window.keep(arrival.seq, arrival.floor, sink.scratch)));
        }
    }
}
