//! One partition: a state machine, and what makes its commands run once and in order.

use std::collections::BTreeMap;

use gridlog_protocol::frontend::Refusal;
use gridlog_protocol::{PartitionId, Position, Side, Slot, StateMachine, codec};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::CommonState;
use crate::held::{Arrival, Held, Queue, Span, Statement};
use crate::output::Sink;
use crate::results::{Results, Verdict};

#[derive(Clone)]
pub(crate) struct Partition<S> {
    pub machine: S,
    pub ledger: Ledger,
    /// The last slot that may have changed it.
    pub changed: Slot,
    /// The point at which it was restored, which the lane may not have reached yet.
    pub restored: Point,
}

/// The part of a partition's state that is not the state machine's.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Ledger {
    results: Results,
    queue: Queue,
    /// This partition's halves, encoded, until they are seen in the log.
    outbox: BTreeMap<Position, Vec<u8>>,
}

/// A slot and its log time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Point {
    pub slot: Slot,
    pub log_ms: u64,
}

impl<S: StateMachine> Partition<S> {
    pub fn new(id: PartitionId) -> Self {
        let (ledger, restored) = (Ledger::default(), Point::default());
        Partition { machine: S::new(id), ledger, changed: Slot(0), restored }
    }

    /// Announces a record of `slot`. Returns `None` if the partition's image already had it.
    #[inline]
    pub fn enter(&mut self, slot: Slot) -> Option<&mut Self> {
        self.changed = self.changed.max(slot);
        (slot > self.restored.slot).then_some(self)
    }

    /// The oldest command that has arrived and not yet run.
    #[inline]
    pub fn held_by(&self) -> Option<&Arrival> {
        self.ledger.queue.front()
    }

    #[inline]
    pub fn on_command(&mut self, arrival: &Arrival, command: &[u8], sink: &mut Sink<'_>) {
        if self.held_by().is_none() {
            self.run(arrival, command, sink);
        } else if self.ledger.queue.is_full() {
            sink.answer(arrival, Err(Refusal::Again));
        } else {
            let held = Held { arrival: *arrival, command: command.to_vec(), span: None };
            self.ledger.queue.push_back(held);
        }
    }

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
        if let Some(span) = self.ledger.queue.span_at(position)
            && span.theirs.is_none()
        {
            span.theirs = codec::decode(statement).ok();
            self.drain(sink);
        }
    }

    pub fn unconfirmed_halves(&self) -> impl Iterator<Item = &[u8]> {
        self.ledger.outbox.values().map(Vec::as_slice)
    }

    /// The log time that the state machine has reached: a hold stops it.
    #[inline]
    pub fn log_ms(&self, common: &CommonState) -> u64 {
        self.held_by().map_or(common.log_ms().max(self.restored.log_ms), |held| held.at.log_ms)
    }

    /// Held commands were judged by older sessions than the lane's, and a restored partition has
    /// known newer ones. In either case the lane's sessions cannot say what is garbage.
    pub fn sweep(&mut self, common: &CommonState) {
        if self.held_by().is_none() && self.restored.slot <= common.slot() {
            self.ledger.results.sweep(|client| common.sessions.floor(client, common.log_ms()));
        }
    }

    pub fn digest(&self, id: PartitionId) -> u64 {
        match self.machine.digest() {
            0 => 0,
            digest => xxh3_64_with_seed(&digest.to_le_bytes(), id.0.into()),
        }
    }

    pub fn size_bytes(&self) -> u64 {
        self.machine.size_bytes()
            + self.ledger.results.size_bytes()
            + self.ledger.queue.size_bytes()
    }

    #[inline]
    fn run(&mut self, arrival: &Arrival, command: &[u8], sink: &mut Sink<'_>) {
        let window = self.ledger.results.of(arrival.client);
        match window.admit(arrival.seq, arrival.floor) {
            Verdict::Repeat(result) => sink.answer(arrival, Ok(result)),
            Verdict::Refuse(why) => sink.answer(arrival, Err(why)),
            Verdict::Run => {
                sink.scratch.clear();
                self.machine.apply(arrival.at, command, sink.scratch);
                sink.answer(arrival, Ok(window.keep(arrival.seq, sink.scratch)));
            }
        }
    }

    /// Runs held commands until one has to wait for a half.
    fn drain(&mut self, sink: &mut Sink<'_>) {
        while let Some(mut held) = self.ledger.queue.pop_front() {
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

    /// States this side's half. Returns false if that is the end of the command. Only the first
    /// side keeps results, so only it can tell that the command has run before.
    fn begin(
        &mut self,
        arrival: &Arrival,
        command: &[u8],
        span: &mut Span,
        sink: &mut Sink<'_>,
    ) -> bool {
        let settled = match span.side {
            Side::First => {
                match self.ledger.results.of(arrival.client).admit(arrival.seq, arrival.floor) {
                    Verdict::Run => None,
                    Verdict::Repeat(result) => Some(Ok(result)),
                    Verdict::Refuse(why) => Some(Err(why)),
                }
            }
            Side::Second => None,
        };
        if let Some(outcome) = settled {
            sink.answer(arrival, outcome);
            self.state(arrival, span, &Statement::Pass, sink);
            return false;
        }
        let facts = self.machine.facts(arrival.at, span.side, command);
        self.state(arrival, span, &Statement::Facts(facts.clone()), sink);
        span.ours = Some(facts);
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
        if span.side == Side::First {
            let window = self.ledger.results.of(arrival.client);
            sink.answer(arrival, Ok(window.keep(arrival.seq, sink.scratch)));
        }
    }
}
