//! The replicated session under which writes are numbered, so that each runs at most once.
//!
//! A number is a count, followed by a few bits of *salt*. A process whose virtual machine is reverted or
//! cloned gives a count out again, and cannot know that. The salt is a hash of the command and of the
//! clock, so the new write still has a number of its own, and does not get another's stored result.

use std::collections::VecDeque;
use std::time::Duration;

use gridlog_protocol::wire::frontend::{PROVISIONAL_TTL_MS, Request};
use gridlog_protocol::{ClientId, Seq, Time};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Identity;
use super::alarm::Alarm;
use super::link::{Link, NO_TAG};
use super::window::{Kind, Number};

/// Replicas keep every result from the floor up, so one stuck write must not let them pile up.
const MAX_SPAN: usize = 1 << 16;

/// A session is replaced at this count, long before its numbers would overflow.
const LAST_COUNT: u64 = 1 << 32;

/// A partition takes no more of a session's writes once it keeps twice this many of its results. So a
/// session is replaced once this many writes have overtaken one that is stuck.
const MOST_OVERTAKERS: usize = 8192;
/// Each replaced session takes a place in its tenant's share of the table, and holds its results.
const MOST_REPLACED: usize = 8;

/// A renewal has no answer, so there is time for a few to be lost.
const RENEWALS_PER_TTL: u32 = 4;
/// Replicas keep results until they hear of a floor above them, and a batcher passes on a floor only
/// now and then. So a client that falls idle after this many writes renews early.
const WRITES_WORTH_FREEING: u64 = 256;
/// That is still after the batcher is willing to log another renewal.
const EARLY_RENEWALS_PER_TTL: u32 = 64;

pub struct Numbering {
    client: ClientId,
    /// The lowest unfinished write, or the next count without salt if there is none.
    floor: Seq,
    /// The salt of each write from the floor up, or `None` if it has finished.
    salts: VecDeque<Option<u32>>,
    /// How many of those have finished.
    overtakers: usize,
    /// The floor that writes were last seen to have overtaken, and when they first were.
    overtaken: Option<(Seq, Time)>,
    /// When the cluster was last sent something that keeps the session alive.
    touched: Time,
    /// What the cluster promised when it opened the session.
    promised_ttl: Duration,
    /// The TTL to count on: that of a provisional session, until a write has been answered.
    ttl: Duration,
    /// The floor in the last renewal.
    renewed_floor: Seq,
}

impl Numbering {
    pub fn new(client: ClientId, promised_ttl: Duration, now: Time) -> Numbering {
        Numbering {
            client,
            floor: seq_of(1, 0),
            salts: VecDeque::new(),
            overtakers: 0,
            overtaken: None,
            touched: now,
            promised_ttl,
            ttl: promised_ttl.min(Duration::from_millis(PROVISIONAL_TTL_MS)),
            renewed_floor: seq_of(1, 0),
        }
    }

    pub fn client(&self) -> ClientId {
        self.client
    }

    pub fn has_room(&self) -> bool {
        self.salts.len() < MAX_SPAN
    }

    pub fn is_used_up(&self) -> bool {
        count_of(self.floor) >= LAST_COUNT
    }

    /// Brings the floor of a retry up to date. The cluster knows a session's oldest write, which it
    /// never holds back, by its floor.
    #[inline]
    pub fn update_floor(&self, number: &mut Number) {
        if number.is_own && number.identity.client == self.client {
            number.floor = self.floor;
        }
    }

    /// Whether it is the write that keeps the floor from rising.
    pub fn is_oldest(&self, kind: Kind) -> bool {
        let oldest = Identity { client: self.client, seq: self.floor };
        matches!(kind, Kind::Write { number: Some(number), .. } if number.identity == oldest)
    }

    /// Numbers a write that is about to be sent. `clock` is the finest reading of the time that there is.
    #[inline]
    pub fn next(&mut self, command: &[u8], clock: u64) -> Number {
        let salt = (xxh3_64_with_seed(command, clock) >> (u64::BITS - Identity::SALT_BITS)) as u32;
        let seq = seq_of(count_of(self.floor) + self.salts.len() as u64, salt);
        if self.salts.is_empty() {
            self.floor = seq;
        }
        self.salts.push_back(Some(salt));
        Number { identity: Identity { client: self.client, seq }, floor: self.floor, is_own: true }
    }

    /// The write will not be sent again. One from an earlier session is ignored.
    pub fn finish(&mut self, write: Identity, answered_at: Option<Time>) {
        if write.client != self.client {
            return;
        }
        if let Some(now) = answered_at {
            (self.touched, self.ttl) = (now, self.promised_ttl);
        }
        let mut oldest = count_of(self.floor);
        self.salts[(count_of(write.seq) - oldest) as usize] = None;
        self.overtakers += 1;
        while self.salts.pop_front_if(|salt| salt.is_none()).is_some() {
            oldest += 1;
            self.overtakers -= 1;
        }
        self.floor = seq_of(oldest, self.salts.front().copied().flatten().unwrap_or(0));
    }

    /// Whether its oldest write has lagged for `limit`, and will soon hold up the others.
    pub fn is_held_up(&mut self, now: Time, limit: Duration) -> bool {
        if self.overtakers == 0 {
            return false;
        }
        self.overtaken.take_if(|(floor, _)| *floor != self.floor);
        let (_, since) = *self.overtaken.get_or_insert((self.floor, now));
        self.overtakers >= MOST_OVERTAKERS && now.since(since) >= limit
    }

    pub fn renew_if_due(&mut self, batcher: &mut Link, alarm: &mut Alarm) {
        if alarm.due(self.renewal_due()) && batcher.has_room() {
            batcher.send(&self.renewal(alarm.now));
            alarm.due(self.renewal_due());
        }
    }

    fn renewal_due(&self) -> Time {
        let finished = count_of(self.floor) - count_of(self.renewed_floor);
        let has_much_to_free = finished >= WRITES_WORTH_FREEING;
        self.touched
            + self.ttl / if has_much_to_free { EARLY_RENEWALS_PER_TTL } else { RENEWALS_PER_TTL }
    }

    fn renewal(&mut self, now: Time) -> Request<'static> {
        (self.touched, self.renewed_floor) = (now, self.floor);
        Request::Renew { client: self.client, floor: self.floor }
    }

    /// After a long pause or partition, a new session is better than finding out with a write.
    pub fn may_have_expired(&self, now: Time) -> bool {
        now.since(self.touched) > self.ttl / 2
    }
}

#[inline]
fn seq_of(count: u64, salt: u32) -> Seq {
    Seq(count.strict_mul(1 << Identity::SALT_BITS) | u64::from(salt))
}

#[inline]
fn count_of(seq: Seq) -> u64 {
    seq.0 >> Identity::SALT_BITS
}

/// The sessions that take no new writes: they are used up, or a write is stuck or being settled. A write
/// that may have run must keep its session, so each is kept alive until its writes have ended, and
/// is then closed.
#[derive(Default)]
pub struct Replaced {
    sessions: Vec<Numbering>,
    to_close: Vec<ClientId>,
}

impl Replaced {
    pub fn has_room(&self) -> bool {
        self.sessions.len() < MOST_REPLACED
    }

    pub fn add(&mut self, session: Numbering) {
        self.sessions.push(session);
    }

    pub fn has_writes_of(&self, client: ClientId) -> bool {
        self.sessions.iter().any(|it| it.client == client && !it.salts.is_empty())
    }

    /// Brings the floor of a retry up to date, if it is of one of these sessions.
    #[inline]
    pub fn update_floor(&self, number: &mut Number) {
        self.sessions.iter().for_each(|session| session.update_floor(number));
    }

    #[inline]
    pub fn finish(&mut self, write: Identity, answered_at: Option<Time>) {
        self.sessions.iter_mut().for_each(|session| session.finish(write, answered_at));
    }

    pub fn close_all(&mut self) {
        self.to_close.extend(self.sessions.drain(..).map(|session| session.client));
    }

    /// Each close is sent once. If it is lost, the session expires.
    pub fn renew_or_close(&mut self, batcher: &mut Link, alarm: &mut Alarm) {
        let done = self.sessions.extract_if(.., |session| session.salts.is_empty());
        self.to_close.extend(done.map(|session| session.client));
        while batcher.has_room()
            && let Some(client) = self.to_close.pop()
        {
            batcher.send(&Request::CloseSession { tag: NO_TAG, client });
        }
        self.sessions.iter_mut().for_each(|session| session.renew_if_due(batcher, alarm));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_session_is_used_up_long_before_its_numbers_overflow() {
        let mut session = Numbering::new(ClientId(1), Duration::from_secs(90), Time(0));
        session.floor = seq_of(LAST_COUNT - 1, 0);
        let last = session.next(b"command", 0);
        assert!(!session.is_used_up());
        session.finish(last.identity, None);
        assert!(
            session.is_used_up() && session.next(b"command", 0).identity.seq > last.identity.seq
        );
    }
}
