//! The life of a request: sending it, sending it again, and deciding how it ended.

use std::collections::VecDeque;
use std::time::Duration;

use gridlog_protocol::frontend::{MAX_COMMAND_BYTES, Refusal};
use gridlog_protocol::{ClientId, Settings, Tag, Time, codec};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::alarm::Alarm;
use super::backoff::Backoff;
use super::link::Link;
use super::numbering::Numbering;
use super::steering::Demand;
use super::window::{Kind, Number, Stage, Window};
use super::{Call, Failure, Full, OnDone, Options, Token};

pub struct Requests {
    pub options: Options,
    settings: Settings,
    window: Window,
    /// Submitted since the last poll, and so not yet given deadlines.
    fresh: Vec<(Tag, Validity)>,
    /// To be sent, in order.
    queue: VecDeque<Tag>,
    /// Writes that wait for a session.
    parked: Vec<Tag>,
    numbering: Option<Numbering>,
    is_opening: bool,
    backoff: Backoff,
    rng: SmallRng,
    /// Requests have no timers of their own. All are looked at together, now and then.
    next_sweep: Time,
    overdue_since: Option<Time>,
}

#[derive(PartialEq)]
enum Validity {
    Valid,
    Invalid,
}

impl Requests {
    pub fn new(options: Options, settings: Settings, seed: u64) -> Requests {
        Requests {
            // One more, for opening the session.
            window: Window::new(options.window + 1),
            fresh: Vec::new(),
            queue: VecDeque::new(),
            parked: Vec::new(),
            numbering: None,
            is_opening: false,
            backoff: Backoff::new(settings.patience),
            rng: SmallRng::seed_from_u64(seed),
            next_sweep: Time::NEVER,
            overdue_since: None,
            options,
            settings,
        }
    }

    pub fn in_flight(&self) -> usize {
        self.window.len() - usize::from(self.is_opening)
    }

    pub fn has_room(&self) -> bool {
        self.in_flight() < self.options.window
            && self.numbering.as_ref().is_none_or(Numbering::has_room)
    }

    pub fn has_queued(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn client(&self) -> Option<ClientId> {
        self.numbering.as_ref().map(Numbering::client)
    }

    pub fn demand(&self) -> Demand {
        let is_busy = self.window.len() > 0;
        let overdue_since = self.overdue_since.filter(|_| is_busy);
        Demand { is_busy, overdue_since, resend_after: self.backoff.after_silence(0) }
    }

    #[inline]
    pub fn submit(&mut self, call: Call<'_>, timeout: Duration, token: Token) -> Result<(), Full> {
        if !self.has_room() {
            return Err(Full);
        }
        let (kind, bytes) = match call {
            Call::Read { partition, query } => (Kind::Read(partition), query),
            Call::Write { route, width, command } => {
                (Kind::Write { route, width, number: None }, command)
            }
            Call::WriteAs { identity, route, width, command } => {
                (Kind::Write { route, width, number: Some(Number::given(identity)) }, command)
            }
            Call::OpenSession => (Kind::OpenSession, &[][..]),
        };
        let is_unnumbered = matches!(call, Call::WriteAs { identity, .. } if identity.seq.0 == 0);
        let (bytes, validity) = if bytes.len() > MAX_COMMAND_BYTES || is_unnumbered {
            (&[][..], Validity::Invalid)
        } else {
            (bytes, Validity::Valid)
        };
        self.fresh.push((self.window.insert(kind, bytes, token, timeout), validity));
        Ok(())
    }

    pub fn open_own_session(&mut self) {
        if self.numbering.is_none() && !std::mem::replace(&mut self.is_opening, true) {
            let tag = self.window.insert(Kind::OpenOwnSession, &[], 0, Duration::MAX);
            self.queue.push_back(tag);
        }
    }

    /// Starts the clocks of the requests that are new.
    pub fn admit(&mut self, now: Time, on_done: &mut impl OnDone) {
        let mut fresh = std::mem::take(&mut self.fresh);
        for (tag, validity) in fresh.drain(..) {
            if validity == Validity::Invalid {
                self.finish(tag, Err(Failure::Invalid), now, on_done);
            } else if let Some(pending) = self.window.get(tag) {
                pending.deadline = now + pending.timeout;
                self.next_sweep = self.next_sweep.min(pending.deadline);
                self.queue.push_back(tag);
            }
        }
        self.fresh = fresh;
    }

    /// Sends what is queued, as far as the link has room.
    pub fn send(&mut self, batcher: &mut Link, alarm: &mut Alarm) {
        let now = alarm.now;
        self.keep_session_alive(batcher, alarm);
        let (first_due, watch) =
            (now + self.backoff.after_silence(0), now + self.settings.patience);
        while batcher.has_room() {
            let Some(tag) = self.queue.pop_front() else { break };
            let Some(pending) = self.window.get(tag) else { continue };
            if let Kind::Write { number: number @ None, .. } = &mut pending.kind {
                *number = self.numbering.as_mut().map(Numbering::next);
                if number.is_none() {
                    self.parked.push(tag);
                    self.open_own_session();
                    continue;
                }
            }
            let due = match pending.silences {
                0 => first_due,
                silences => now + self.backoff.after_silence(silences),
            };
            pending.stage = Stage::Sent { at: now, due };
            pending.waiting_since.get_or_insert(now);
            batcher.send(&pending.attempt());
            self.next_sweep = self.next_sweep.min(watch);
        }
    }

    fn keep_session_alive(&mut self, batcher: &mut Link, alarm: &mut Alarm) {
        self.numbering.take_if(|numbering| numbering.may_have_expired(alarm.now));
        if let Some(numbering) = &mut self.numbering
            && alarm.due(numbering.renewal_due())
            && batcher.has_room()
        {
            batcher.send(&numbering.renewal(alarm.now));
            alarm.due(numbering.renewal_due());
        }
    }

    /// What was sent to the last batcher may be lost, and the new one may not refuse it.
    pub fn resend_all(&mut self) {
        for pending in self.window.iter_mut().filter(|pending| pending.stage != Stage::Queued) {
            (pending.stage, pending.silences) = (Stage::Queued, 0);
            self.queue.push_back(pending.first);
        }
    }

    pub fn next_sweep(&self) -> Time {
        self.next_sweep
    }

    /// Fails what is past its deadline, and queues what is due to go again.
    /// Returns when the oldest attempt that is still awaited was sent.
    pub fn sweep(&mut self, now: Time, on_done: &mut impl OnDone) -> Time {
        let (mut alarm, mut expired) = (Alarm::at(now), Vec::new());
        let (mut oldest_wait, mut oldest_attempt) = (Time::NEVER, Time::NEVER);
        for pending in self.window.iter_mut() {
            if alarm.due(pending.deadline) {
                expired.push((pending.first, pending.excuse));
                continue;
            }
            oldest_wait = oldest_wait.min(pending.waiting_since.unwrap_or(Time::NEVER));
            match pending.stage {
                Stage::Sent { due, .. } | Stage::Resting { due } if alarm.due(due) => {
                    pending.silences += u32::from(matches!(pending.stage, Stage::Sent { .. }));
                    pending.stage = Stage::Queued;
                    self.queue.push_back(pending.first);
                }
                Stage::Sent { at, .. } => oldest_attempt = oldest_attempt.min(at),
                _ => {}
            }
        }
        let patience = self.settings.patience;
        self.overdue_since = alarm.due(oldest_wait + patience).then_some(oldest_wait);
        if self.overdue_since.is_some() {
            alarm.due(now + patience / 2);
        }
        self.next_sweep = alarm.wake.max(now + patience / 20);
        self.expire(expired, now, on_done);
        oldest_attempt
    }

    fn expire(&mut self, expired: Vec<(Tag, Failure)>, now: Time, on_done: &mut impl OnDone) {
        for &(tag, excuse) in &expired {
            self.finish(tag, Err(excuse), now, on_done);
        }
        if !expired.is_empty() {
            self.queue.retain(|&tag| self.window.get(tag).is_some());
            self.parked.retain(|&tag| self.window.get(tag).is_some());
        }
    }

    pub fn on_session_opened(
        &mut self,
        tag: Tag,
        client: ClientId,
        now: Time,
        on_done: &mut impl OnDone,
    ) {
        match self.window.get(tag).map(|pending| pending.kind) {
            Some(Kind::OpenSession) => self.finish(tag, Ok(&codec::encode(&client)), now, on_done),
            Some(Kind::OpenOwnSession) => {
                self.window.remove(tag);
                self.is_opening = false;
                self.numbering = Some(Numbering::new(client, self.settings.session_ttl, now));
                self.parked.drain(..).rev().for_each(|tag| self.queue.push_front(tag));
            }
            _ => {}
        }
    }

    #[inline]
    pub fn on_result(&mut self, tag: Tag, result: &[u8], now: Time, on_done: &mut impl OnDone) {
        let Some(pending) = self.window.get(tag) else { return };
        if let Some(since) = pending.waiting_since.filter(|_| tag == pending.first) {
            self.backoff.observe(now.0.saturating_sub(since.0));
        }
        if matches!(pending.kind, Kind::Read(_) | Kind::Write { .. }) {
            self.finish(tag, Ok(result), now, on_done);
        }
    }

    pub fn on_refusal(&mut self, tag: Tag, why: Refusal, now: Time, on_done: &mut impl OnDone) {
        let Some(pending) = self.window.get(tag) else { return };
        let is_latest = pending.is_latest(tag);
        let (failure, is_final) = match why {
            Refusal::Overloaded => (Failure::Overloaded, !self.options.retry_refusals),
            Refusal::Unavailable => (Failure::Unavailable, !self.options.retry_refusals),
            Refusal::Again => (Failure::Unavailable, false),
            Refusal::Invalid => (Failure::Invalid, true),
            Refusal::Denied => (Failure::Denied, true),
            Refusal::SessionExpired => (Failure::SessionExpired, true),
        };
        if !matches!(why, Refusal::Again | Refusal::SessionExpired) {
            pending.rule_out(tag);
        }
        // Where another attempt may have got through, a retry could still fetch its answer.
        let is_passing = matches!(why, Refusal::Overloaded | Refusal::Unavailable);
        let persists =
            pending.kind == Kind::OpenOwnSession || (is_passing && pending.is_in_doubt());
        if is_final && !persists {
            return self.finish(tag, Err(failure), now, on_done);
        }
        pending.excuse = failure;
        if why == Refusal::Overloaded {
            pending.waiting_since = None;
        }
        if is_latest && matches!(pending.stage, Stage::Sent { .. }) {
            let due = now + self.backoff.after_refusal(why, pending.refusals, &mut self.rng);
            pending.refusals += 1;
            pending.stage = Stage::Resting { due };
            self.next_sweep = self.next_sweep.min(due);
        }
    }

    /// The only way in which a caller's request ends.
    #[inline]
    fn finish(
        &mut self,
        tag: Tag,
        outcome: Result<&[u8], Failure>,
        now: Time,
        on_done: &mut impl OnDone,
    ) {
        let Some(pending) = self.window.get(tag) else { return };
        let (token, outcome) = (pending.token, outcome.map_err(|failure| pending.verdict(failure)));
        if let Kind::Write { number: Some(Number { identity, is_own: true, .. }), .. } =
            pending.kind
        {
            let is_over = outcome == Err(Failure::SessionExpired);
            self.numbering.take_if(|numbering| is_over && numbering.client() == identity.client);
            if let Some(numbering) = &mut self.numbering {
                numbering.finish(identity, outcome.is_ok().then_some(now));
            }
        }
        self.window.remove(tag);
        on_done(token, outcome);
    }
}
