//! Corking: a busy endpoint holds a client's answers for a moment, so that they share a packet.
//!
//! The answers to one packet of requests come from several shards, and those to its writes come later
//! than those to its reads. Each packet of answers costs both ends more than dozens of answers do.
//!
//! Only a client that has lately had several pieces of answers at once is corked, and only while many
//! such clients keep the endpoint busy. So a client that awaits each answer never waits for this.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::connection::Key;
use super::meter::Meter;

/// An answer is held for this long for each piece that joined another in the last period.
const HOLD_PER_PIECE: Duration = Duration::from_micros(5);
const LONGEST_HOLD: Duration = Duration::from_millis(1);
/// With fewer in a period, most holds would save no packet.
const BUSY_PIECES: u32 = 100;
/// A few clients that each have a window of requests would be slowed by every hold.
const MANY_CLIENTS: usize = 32;
/// A client is corked this many more times after its answers last shared a packet.
const FRUITLESS_HOLDS: u8 = 2;
/// A round also ends the holds that have only this long left, which saves a round for each.
const EARLY: Duration = Duration::from_micros(300);

pub struct Corking {
    joined_pieces: Meter,
    /// When each hold ends, in the order in which they began. A key may by now be another socket's.
    holds: VecDeque<(Instant, Key)>,
}

/// One client's part of the state.
#[derive(Default)]
pub struct Cork {
    holds_left: u8,
    pub is_held: bool,
}

impl Corking {
    pub fn new(now: Instant) -> Corking {
        Corking { joined_pieces: Meter::new(now), holds: VecDeque::new() }
    }

    /// A piece of answers has joined others that wait for the same client.
    #[inline]
    pub fn on_joined(&mut self, cork: &mut Cork) {
        self.joined_pieces.count();
        cork.holds_left = FRUITLESS_HOLDS;
    }

    /// A client that had nothing waiting has been given answers. This may begin a hold.
    #[inline]
    pub fn on_first(&mut self, key: Key, cork: &mut Cork, clients: usize, now: Instant) {
        let pieces = self.joined_pieces.last_period(now);
        let is_wanted = cork.holds_left > 0 && pieces >= BUSY_PIECES && clients >= MANY_CLIENTS;
        *cork = Cork { holds_left: cork.holds_left.saturating_sub(1), is_held: is_wanted };
        if is_wanted {
            self.holds.push_back((now + (HOLD_PER_PIECE * pieces).min(LONGEST_HOLD), key));
        }
    }

    pub fn next_end(&self) -> Option<Instant> {
        self.holds.front().map(|&(end, _)| end)
    }

    /// A connection whose hold has ended.
    pub fn pop_ended(&mut self, now: Instant) -> Option<Key> {
        self.holds.pop_front_if(|(end, _)| *end <= now + EARLY).map(|(_, key)| key)
    }
}

#[cfg(test)]
mod tests {
    use super::super::meter::PERIOD;
    use super::*;

    /// How long each of a client's next lone answers is held, after a period in which so many pieces
    /// joined others. `was_its_own` says whose they were.
    fn holds_us(clients: usize, pieces: u32, was_its_own: bool) -> [u128; 3] {
        let began = Instant::now();
        let (mut corking, now) = (Corking::new(began), began + PERIOD);
        let [mut own, mut other] = [Cork::default(), Cork::default()];
        let joined = if was_its_own { &mut own } else { &mut other };
        (0..pieces).for_each(|_| corking.on_joined(joined));
        [(); 3].map(|()| {
            corking.on_first(7, &mut own, clients, now);
            let end = corking.next_end().unwrap_or(now);
            assert_eq!(corking.pop_ended(now), None);
            assert_eq!(corking.pop_ended(end), own.is_held.then_some(7));
            (end - now).as_micros()
        })
    }

    #[test]
    fn a_hold_grows_with_the_load_within_a_bound_and_stops_when_it_saves_nothing() {
        assert_eq!(holds_us(100, 100, true), [500, 500, 0]);
        assert_eq!(holds_us(100, 9000, true), [1000, 1000, 0]);
    }

    #[test]
    fn nothing_is_held_under_a_light_load_or_for_few_clients_or_for_lone_requests() {
        assert_eq!(holds_us(100, 50, true), [0; 3]);
        assert_eq!(holds_us(8, 9000, true), [0; 3]);
        assert_eq!(holds_us(100, 9000, false), [0; 3]);
    }
}
