//! What one partition does in a cross-partition transaction: it locks, votes and commits.

use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::{Position, Side, StateMachine, codec};

use super::lock_queue::Held;
use super::vote::{Span, Statement};
use crate::output::Sink;
use crate::partition::{Arrival, PREFETCH_GROUP, Partition};
use crate::session::window::Verdict;

impl<S: StateMachine> Partition<S> {
    pub fn on_spanning(
        &mut self,
        arrival: Arrival,
        command: &[u8],
        span: Span,
        sink: &mut Sink<'_>,
    ) {
        if self.ledger.queue.is_full() {
            if span.side == Side::First {
                sink.answer(&arrival, Err(Refusal::Again));
            }
            return self.state(&arrival, &span, &Statement::Pass, sink);
        }
        self.ledger.queue.push_back(Held { arrival, command: command.to_vec(), span: Some(span) });
        self.drain(sink);
    }

    pub fn on_own_half(&mut self, position: Position) {
        self.ledger.outbox.remove(&position);
    }

    pub fn on_other_half(&mut self, position: Position, statement: &[u8], sink: &mut Sink<'_>) {
        if Statement::is_pass(statement) {
            self.ledger.outbox.remove(&position);
        }
        if let Some(span) = self.ledger.queue.span_at(position)
            && span.theirs.is_none()
        {
            span.theirs = codec::decode(statement).ok();
            let is_first = self.held_by().is_some_and(|first| first.at.position == position);
            self.drain(sink);
            if is_first {
                sink.out.longest_line = sink.out.longest_line.max(self.ledger.queue.length());
            }
        }
    }

    pub fn unconfirmed_halves(&self) -> impl Iterator<Item = &[u8]> {
        self.ledger.outbox.values().map(Vec::as_slice)
    }

    /// Runs held commands until one has to wait for a half.
    fn drain(&mut self, sink: &mut Sink<'_>) {
        let mut announced = 0;
        loop {
            if announced == 0 {
                announced = self.prefetch_held();
            }
            announced = announced.saturating_sub(1);
            let Some(mut held) = self.ledger.queue.pop_front() else { return };
            match &mut held.span {
                None => self.run(&held.arrival, &held.command, sink),
                Some(span) => {
                    if span.ours.is_none() && !self.begin(&held.arrival, &held.command, span, sink)
                    {
                        continue;
                    }
                    if span.theirs.is_none() {
                        return self.ledger.queue.push_front(held);
                    }
                    self.conclude(&held.arrival, &held.command, span, sink);
                }
            }
        }
    }

    /// Announces the next few held commands to the state machine, and says how many.
    fn prefetch_held(&self) -> usize {
        let next = self.ledger.queue.runnable().take(PREFETCH_GROUP);
        let upcoming: Vec<_> = next
            .inspect(|held| self.prefetch_results(held.arrival.client))
            .map(|held| (&self.machine, &held.command[..]))
            .collect();
        S::prefetch(&upcoming);
        upcoming.len()
    }

    /// States this side's half. Returns false if that is the end of the command. Only the first
    /// side keeps results, so only it can tell that the command has run before.
    fn begin(
        &mut self,
        arrival: &Arrival,
        command: &[u8],
        span: &mut Span,
        sink: &mut Sink<'_>,
    ) -> bool {
        if span.side == Side::First && self.answer_without_running(arrival, sink) {
            self.state(arrival, span, &Statement::Pass, sink);
            return false;
        }
        let facts = self.machine.facts(arrival.at, span.side, command);
        self.state(arrival, span, &Statement::Facts(facts.clone()), sink);
        span.ours = Some(facts);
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

    fn state(
        &mut self,
        arrival: &Arrival,
        span: &Span,
        statement: &Statement,
        sink: &mut Sink<'_>,
    ) {
        if !matches!(span.theirs, Some(Statement::Pass)) {
            let half = span.half(arrival.at.position, statement);
            sink.submit(&half);
            self.ledger.outbox.insert(arrival.at.position, half);
        }
    }

    fn conclude(&mut self, arrival: &Arrival, command: &[u8], span: &Span, sink: &mut Sink<'_>) {
        let (Some(ours), Some(Statement::Facts(theirs))) = (&span.ours, &span.theirs) else {
            if span.side == Side::First {
                sink.answer(arrival, Err(Refusal::Again));
            }
            return;
        };
        let facts: [&[u8]; 2] =
            if span.side == Side::First { [ours, theirs] } else { [theirs, ours] };
        sink.scratch.clear();
        self.machine.conclude(arrival.at, span.side, command, facts, sink.scratch);
        self.record(arrival, command, sink);
        if span.side == Side::First {
            let mut window = self.ledger.results.window(arrival.client, arrival.tenant);
            sink.answer(arrival, Ok(window.keep(arrival.seq, arrival.floor, sink.scratch)));
        }
    }
}
