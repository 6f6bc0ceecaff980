//! The replicated session under which writes are numbered, so that each runs at most once.

use std::collections::VecDeque;
use std::time::Duration;

use gridlog_protocol::frontend::Request;
use gridlog_protocol::{ClientId, Seq, Time};

use super::Identity;
use super::window::Number;

/// Replicas keep every result from the floor up, so one stuck write must not let them pile up.
const MAX_SPAN: usize = 1 << 16;

pub struct Numbering {
    client: ClientId,
    /// The lowest unfinished write, or the next one if there is none.
    floor: Seq,
    /// Whether each write from the floor up has finished.
    finished: VecDeque<bool>,
    /// When the cluster was last sent something that keeps the session alive.
    touched: Time,
    ttl: Duration,
}

impl Numbering {
    pub fn new(client: ClientId, ttl: Duration, now: Time) -> Numbering {
        Numbering { client, floor: Seq(1), finished: VecDeque::new(), touched: now, ttl }
    }

    pub fn client(&self) -> ClientId {
        self.client
    }

    pub fn has_room(&self) -> bool {
        self.finished.len() < MAX_SPAN
    }

    pub fn next(&mut self) -> Number {
        let seq = Seq(self.floor.0 + self.finished.len() as u64);
        self.finished.push_back(false);
        Number { identity: Identity { client: self.client, seq }, floor: self.floor, is_own: true }
    }

    /// The write will not be sent again. One from an earlier session is ignored.
    pub fn finish(&mut self, write: Identity, answered_at: Option<Time>) {
        if write.client != self.client {
            return;
        }
        self.touched = answered_at.unwrap_or(self.touched);
        self.finished[(write.seq.0 - self.floor.0) as usize] = true;
        while self.finished.pop_front_if(|finished| *finished).is_some() {
            self.floor.0 += 1;
        }
    }

    /// A renewal has no answer, so there is time for a few to be lost.
    pub fn renewal_due(&self) -> Time {
        self.touched + self.ttl / 4
    }

    pub fn renewal(&mut self, now: Time) -> Request<'static> {
        self.touched = now;
        Request::Renew { client: self.client, floor: self.floor }
    }

    /// After a long pause or partition, a new session is better than finding out with a write.
    pub fn may_have_expired(&self, now: Time) -> bool {
        now.since(self.touched) > self.ttl / 2
    }
}

impl Number {
    /// The number of a write whose sender keeps track of nothing but `identity`.
    pub fn given(identity: Identity) -> Number {
        let floor = Seq(identity.seq.0.saturating_sub(Identity::REMEMBERED).max(1));
        Number { identity, floor, is_own: false }
    }
}
