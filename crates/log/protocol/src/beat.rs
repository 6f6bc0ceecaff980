//! Under a heavy load a node begins its rounds on a beat, and sleeps through whatever arrives in between.
//!
//! Waking a thread costs more than most messages do, and so does a round that has only one of them. A
//! [`Pace`](crate::pace) cannot save that, since it bounds what a role sends and not what wakes it.
//!
//! The beat goes by the rate of clients' requests that pass through the node. The rate of its rounds would
//! not do, because one lone write makes several. It is only a floor, and longer pauses stay.

use std::time::Duration;

use crate::Time;
use crate::wire::message::{Message, ToAcceptor, ToProxy, ToReplica};
use crate::wire::value::{Batch, Body};

/// The rate is counted over this long.
const PERIOD: Duration = Duration::from_millis(20);
/// Reads are not counted on their way, so each is taken to be this long.
const READ_BYTES: usize = 64;

/// When a node beats, and how fast.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tempo {
    /// It begins at this many requests a second, and stops at half as many.
    pub least_rate: u32,
    /// The least time from the start of one round to that of the next.
    pub round: Duration,
    /// The same at a batcher or an unbatcher, where a round costs a packet for each client.
    pub round_at_edge: Duration,
}

impl Tempo {
    pub const USUAL: Tempo = Tempo {
        least_rate: 50_000,
        round: Duration::from_micros(250),
        round_at_edge: Duration::from_micros(500),
    };
}

#[derive(Default)]
pub struct Beat {
    counted_since: Time,
    requests: u64,
    /// Set while it beats.
    tempo: Option<Tempo>,
    next_round: Time,
}

impl Beat {
    /// The driver begins no round before this time, unless the last has left work undone. During a round,
    /// it is the time from which that round counts as late.
    pub fn next_round(&self) -> Time {
        self.next_round
    }

    pub fn is_on(&self) -> bool {
        self.tempo.is_some()
    }

    #[inline]
    pub(crate) fn count_request(&mut self) {
        self.requests += 1;
    }

    pub(crate) fn count_requests_in(&mut self, message: &Message) {
        let in_all = |batches: &[Batch]| batches.iter().map(|it| u64::from(it.width)).sum();
        self.requests += match message {
            Message::Proxy(ToProxy::Submit { batch, .. }) => batch.width.into(),
            Message::Acceptor(
                ToAcceptor::Payload { batches, .. } | ToAcceptor::Deposit { batches, .. },
            )
            | Message::Replica(ToReplica::Payload { batches, .. }) => in_all(batches),
            Message::Acceptor(ToAcceptor::Accept { vote, .. }) => match &vote.value.body {
                Body::Batches(batches) => in_all(batches),
                Body::Reconfigure(_) => 0,
            },
            Message::Replica(ToReplica::Read { queries, .. }) => {
                (queries.len() / READ_BYTES) as u64
            }
            _ => 0,
        };
    }

    /// Ends the round that began `now`, and puts off the roles' `wake` until the next beat.
    pub(crate) fn end_round(
        &mut self,
        tempo: Option<Tempo>,
        is_edge: bool,
        now: Time,
        wake: Time,
    ) -> Time {
        let counted = now.since(self.counted_since);
        if counted >= PERIOD {
            let rate = self.requests * 1_000_000 / counted.as_micros() as u64;
            let rate = if self.is_on() { rate * 2 } else { rate };
            self.tempo = tempo.filter(|it| rate >= it.least_rate.into());
            (self.counted_since, self.requests) = (now, 0);
        }
        self.next_round = match self.tempo.filter(|_| wake > now) {
            Some(tempo) if is_edge => now + tempo.round_at_edge,
            Some(tempo) => now + tempo.round,
            None => Time::default(),
        };
        wake.max(self.next_round)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The gap after a round, once so many requests a second have come for a while.
    fn gap_us(beat: &mut Beat, now: &mut Time, rate: u64, wake: Duration) -> u128 {
        let mut next = *now;
        for _ in 0..3 {
            *now = *now + PERIOD;
            beat.requests += rate / 50;
            next = beat.end_round(Some(Tempo::USUAL), false, *now, *now + wake);
        }
        next.since(*now).as_micros()
    }

    #[test]
    fn it_begins_under_load_and_stops_at_half_of_that() {
        let (mut beat, mut now, soon) =
            (Beat::default(), Time::default(), Duration::from_micros(1));
        let gaps = [100, 49_000, 50_000, 26_000, 24_000, 49_000];
        assert_eq!(gaps.map(|it| gap_us(&mut beat, &mut now, it, soon)), [1, 1, 250, 250, 1, 1]);
    }

    #[test]
    fn it_neither_hastens_a_later_timer_nor_delays_unfinished_work() {
        let (mut beat, mut now) = (Beat::default(), Time::default());
        assert_eq!(gap_us(&mut beat, &mut now, 900_000, Duration::from_millis(3)), 3000);
        assert_eq!(gap_us(&mut beat, &mut now, 900_000, Duration::ZERO), 0);
    }

    #[test]
    fn one_burst_after_a_silence_does_not_start_it() {
        let mut beat = Beat { requests: 5000, ..Beat::default() };
        let now = Time::default() + Duration::from_secs(1);
        beat.end_round(Some(Tempo::USUAL), true, now, Time::NEVER);
        assert!(!beat.is_on());
    }
}
