//! The replicated session under which writes are numbered, so that each runs at most once.

use std::collections::VecDeque;
use std::time::Duration;

use gridlog_protocol::wire::frontend::{PROVISIONAL_TTL_MS, Request};
use gridlog_protocol::{ClientId, Seq, Time};

use super::Identity;
use super::alarm::Alarm;
use super::link::{Link, NO_TAG};
use super::window::{Kind, Number};

/// Replicas keep every result from the floor up, so one stuck write must not let them pile up.
const MAX_SPAN: usize = 1 << 16;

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
    /// The lowest unfinished write, or the next one if there is none.
    floor: Seq,
    /// Whether each write from the floor up has finished.
    finished: VecDeque<bool>,
    /// How many of those have.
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
            floor: Seq(1),
            finished: VecDeque::new(),
            overtakers: 0,
            overtaken: None,
            touched: now,
            promised_ttl,
            ttl: promised_ttl.min(Duration::from_millis(PROVISIONAL_TTL_MS)),
            renewed_floor: Seq(1),
        }
    }

    pub fn client(&self) -> ClientId {
        self.client
    }

    pub fn has_room(&self) -> bool {
        self.finished.len() < MAX_SPAN
    }

    /// Numbers a write that is about to be sent, or brings the floor of a retry up to date. The
    /// cluster knows a session's oldest write, which it never holds back, by its floor.
    #[inline]
    pub fn prepare(&mut self, number: &mut Option<Number>) {
        match number {
            None => *number = Some(self.next()),
            Some(it) if it.is_own && it.identity.client == self.client => it.floor = self.floor,
            Some(_) => {}
        }
    }

    /// Whether it is the write that keeps the floor from rising.
    pub fn is_oldest(&self, kind: Kind) -> bool {
        let oldest = Identity { client: self.client, seq: self.floor };
        matches!(kind, Kind::Write { number: Some(number), .. } if number.identity == oldest)
    }

    fn next(&mut self) -> Number {
        let seq = Seq(self.floor.0 + self.finished.len() as u64);
        self.finished.push_back(false);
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
        self.finished[(write.seq.0 - self.floor.0) as usize] = true;
        self.overtakers += 1;
        while self.finished.pop_front_if(|finished| *finished).is_some() {
            self.floor.0 += 1;
            self.overtakers -= 1;
        }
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
        let has_much_to_free = self.floor.0 - self.renewed_floor.0 >= WRITES_WORTH_FREEING;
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

/// The sessions that take no new writes, because one of theirs is stuck or is being settled. A write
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
        self.sessions.iter().any(|it| it.client == client && !it.finished.is_empty())
    }

    /// Brings the floor of a retry up to date, if it is of one of these sessions.
    #[inline]
    pub fn prepare(&mut self, number: &mut Option<Number>) {
        if number.is_some() {
            self.sessions.iter_mut().for_each(|session| session.prepare(number));
        }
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
        let done = self.sessions.extract_if(.., |session| session.finished.is_empty());
        self.to_close.extend(done.map(|session| session.client));
        while batcher.has_room()
            && let Some(client) = self.to_close.pop()
        {
            batcher.send(&Request::CloseSession { tag: NO_TAG, client });
        }
        self.sessions.iter_mut().for_each(|session| session.renew_if_due(batcher, alarm));
    }
}
