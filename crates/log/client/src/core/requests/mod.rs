//! The life of a request: sending it, sending it again, and deciding how it ended.

mod sessions;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use gridlog_flow::RetryBudget;
use gridlog_machine::cache::fetch_line;
use gridlog_protocol::wire::frontend::{Refusal, Response};
use gridlog_protocol::{
    ClientId, Participants, PartitionId, Placement, Route, Settings, Tag, Time,
};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::alarm::Alarm;
use super::anchor::unmarked;
use super::backoff::{Destination, Pauses, Resends, for_size};
use super::link::Link;
use super::long_answers::LongAnswers;
use super::numbering::{Numbering, Replaced};
use super::outages::Outages;
use super::parts::{Part, Parts};
use super::send_window::SendWindow;
use super::spacing::Spacing;
use super::steering::Demand;
use super::window::{Kind, Number, Stage, StoredRoute, Window};
use super::{Call, Diverted, Failure, Full, Identity, OnDone, Options, ShouldDivert, Token};

/// How many resends a session may save up for.
const RESENDS_AT_ONCE: usize = 32;
/// A shard counts as dead once it has given no result for this long after a refusal, in multiples of
/// the cluster's patience. One refusal alone may have been the batcher's own trouble.
const DEAD_AFTER: u32 = 2;

pub struct Requests {
    pub options: Options,
    pub should_divert: Option<ShouldDivert>,
    pub diverted: VecDeque<Diverted>,
    pub long_answers: LongAnswers,
    pub settings: Settings,
    /// See [`Session::stir`](super::Session::stir).
    pub noise: u64,
    window: Window,
    parts: Parts,
    /// Submitted since the last poll, and so not yet given deadlines.
    fresh: Vec<(Tag, Duration, Start)>,
    /// To be sent, in order.
    queue: VecDeque<Tag>,
    /// Those that are due to go again, and wait for the `budget`.
    retries: VecDeque<Tag>,
    /// The same for dead shards. They get only what is left of the budget.
    stranded_retries: VecDeque<Tag>,
    budget: RetryBudget,
    outages: Outages,
    /// Whether some request may be marked as stranded.
    has_stranded: bool,
    /// How many writes that a dead shard may have got are not counted against the window.
    excused: usize,
    pauses: Pauses,
    /// Writes that wait for a session.
    parked: Vec<Tag>,
    numbering: Option<Numbering>,
    replaced: Replaced,
    /// Its own sessions in which a write was given up that may still run.
    unsettled: BTreeSet<ClientId>,
    is_opening: bool,
    backoff: Resends,
    spacing: Spacing,
    send_window: SendWindow,
    /// The `send_window` has no room.
    is_held: bool,
    rng: SmallRng,
    /// Requests have no timers of their own. All are looked at together, now and then.
    next_sweep: Time,
    overdue_since: Option<Time>,
    busy_since: Time,
    /// Since when requests have been timing out with no result between them. Requests with short
    /// timeouts never grow old, so their own ages would not show that the session is starved.
    fruitless_since: Option<Time>,
}

/// What becomes of a request at the first poll after it was submitted.
enum Start {
    Send,
    Finish(Result<(), Failure>),
}

impl Requests {
    pub fn new(options: Options, settings: Settings, seed: u64) -> Requests {
        Requests {
            // As many again may be excused, and one more opens the session.
            window: Window::new(options.window.saturating_mul(2).saturating_add(1)),
            noise: 0,
            parts: Parts::default(),
            should_divert: None,
            diverted: VecDeque::new(),
            long_answers: LongAnswers::default(),
            fresh: Vec::new(),
            queue: VecDeque::new(),
            retries: VecDeque::new(),
            stranded_retries: VecDeque::new(),
            budget: RetryBudget::new(RESENDS_AT_ONCE),
            outages: Outages::default(),
            has_stranded: false,
            excused: 0,
            pauses: Pauses::default(),
            parked: Vec::new(),
            numbering: None,
            replaced: Replaced::default(),
            unsettled: BTreeSet::new(),
            is_opening: false,
            backoff: Resends::new(settings.patience),
            spacing: Spacing::default(),
            send_window: SendWindow::default(),
            is_held: false,
            rng: SmallRng::seed_from_u64(seed),
            next_sweep: Time::NEVER,
            overdue_since: None,
            busy_since: Time(0),
            fruitless_since: None,
            options,
            settings,
        }
    }

    pub fn in_flight(&self) -> usize {
        self.window.len() - usize::from(self.is_opening)
    }

    /// How many requests may be unfinished now.
    pub fn limit(&self) -> usize {
        self.options.window.saturating_add(self.excused)
    }

    pub fn has_room(&self) -> bool {
        self.in_flight() < self.limit() && self.numbering.as_ref().is_none_or(Numbering::has_room)
    }

    /// Whether requests wait only for room on the link.
    pub fn has_queued(&self) -> bool {
        !self.queue.is_empty() && !self.spacing.is_holding() && !self.is_held
    }

    pub fn client(&self) -> Option<ClientId> {
        self.numbering.as_ref().map(Numbering::client)
    }

    pub fn demand(&self) -> Demand {
        let is_busy = self.window.len() > 0;
        let overdue_since = self.fruitless_since.or(self.overdue_since).filter(|_| is_busy);
        let resend_after = self.backoff.after_silence(0);
        let held_up_until = self.long_answers.held_up_until;
        Demand { is_busy, busy_since: self.busy_since, overdue_since, resend_after, held_up_until }
    }

    #[inline]
    pub fn submit(&mut self, call: Call<'_>, timeout: Duration, token: Token) -> Result<(), Full> {
        if !self.has_room() {
            return Err(Full);
        }
        let is_valid = call.is_valid();
        let (kind, participants, bytes) = match &call {
            Call::Read { partition, query } => (Kind::Read(*partition), None, *query),
            Call::ReadMany { partitions, query } => {
                (Kind::ReadMany { count: partitions.len() as u16 }, Some(partitions), *query)
            }
            Call::Write { route, width, command } => stored_write(route, *width, None, command),
            &Call::WriteAs { mut identity, floor, ref route, width, command } => {
                identity.client = identity.session();
                stored_write(route, width, Some(Number { identity, floor, is_own: false }), command)
            }
            Call::OpenSession => (Kind::OpenSession, None, &[][..]),
            Call::CloseSession(client) => (Kind::CloseSession(unmarked(*client)), None, &[][..]),
            Call::CloseOwnSession => {
                self.close_own_session(timeout, token);
                return Ok(());
            }
            Call::Settle => {
                self.settle(timeout, token);
                return Ok(());
            }
        };
        let tag = match participants {
            _ if !is_valid => self.window.insert(kind, &[], token),
            None => self.window.insert(kind, bytes, token),
            Some(participants) => self.window.insert_for_many(kind, participants, bytes, token),
        };
        let start = if is_valid { Start::Send } else { Start::Finish(Err(Failure::Invalid)) };
        self.fresh.push((tag, timeout, start));
        Ok(())
    }

    /// Marks the request that has just been submitted.
    #[inline]
    pub fn make_tentative(&mut self) {
        if let Some(pending) = self.fresh.last().and_then(|&(tag, ..)| self.window.get(tag)) {
            pending.is_tentative = true;
        }
    }

    /// The same.
    pub fn make_impatient(&mut self) {
        if let Some(pending) = self.fresh.last().and_then(|&(tag, ..)| self.window.get(tag)) {
            pending.is_impatient = true;
        }
    }

    /// Makes the chosen writes time out at the next poll, before anything more is sent.
    pub fn cancel_writes(&mut self, is_cancelled: impl Fn(Token) -> bool) {
        for pending in self.window.iter_mut() {
            if matches!(pending.kind, Kind::Write { .. }) && is_cancelled(pending.token) {
                (pending.deadline, self.next_sweep) = (Time(0), Time(0));
                self.unsettled.extend(pending.session_in_doubt());
            }
        }
    }

    /// Forgets every unfinished request, without an outcome.
    pub fn abandon_all(&mut self) {
        let tags: Vec<_> = self.window.iter_mut().map(|pending| pending.first).collect();
        tags.into_iter().for_each(|tag| self.window.remove(tag));
        (self.parts, self.fresh, self.queue, self.parked, self.is_opening) = Default::default();
        (self.retries, self.stranded_retries, self.excused) = Default::default();
        self.diverted.clear();
    }

    /// Starts the clocks of the requests that are new.
    pub fn admit(&mut self, placement: Option<&Placement>, now: Time, on_done: &mut impl OnDone) {
        let placement = placement.filter(|_| self.pauses.update(now));
        let mut fresh = std::mem::take(&mut self.fresh);
        if fresh.len() == self.window.len() {
            self.busy_since = now;
        }
        for (tag, timeout, start) in fresh.drain(..) {
            if let Start::Finish(outcome) = start {
                self.finish(tag, outcome.map(|()| &[][..]), now, on_done);
            } else if let Some(pending) = self.window.get(tag) {
                pending.deadline = pending.deadline.min(now + timeout);
                self.next_sweep = self.next_sweep.min(pending.deadline);
                let destination = placement.and_then(|it| self.destination_of(tag, it));
                match destination.and_then(|it| self.pauses.end_of(&it)) {
                    None => self.queue.push_back(tag),
                    Some(due) => self.refuse_unsent(tag, due, now, on_done),
                }
            }
        }
        self.fresh = fresh;
    }

    /// Queues the retries that the budget allows.
    fn release_retries(&mut self, alarm: &mut Alarm) {
        for line in [&mut self.retries, &mut self.stranded_retries] {
            while let Some(&tag) = line.front() {
                if self.window.get(tag).is_some() {
                    if !self.budget.try_spend(1, alarm.now) {
                        alarm.due(self.budget.ready_at(alarm.now));
                        return;
                    }
                    self.queue.push_back(tag);
                }
                line.pop_front();
            }
        }
    }

    /// Sends what is queued, as far as the link has room.
    pub fn send(&mut self, batcher: &mut Link, has_lost_sidecar: bool, alarm: &mut Alarm) {
        let now = alarm.now;
        self.keep_session_alive(batcher, alarm);
        self.release_retries(alarm);
        let latency = has_lost_sidecar.then(|| self.backoff.usual_latency());
        if self.queue.is_empty() || !self.spacing.admits(latency, self.settings.patience, alarm) {
            return;
        }
        let patience = self.settings.patience;
        let (first_due, watch) = (now + self.backoff.before_resend(0, now), now + patience);
        let (room, mut sent) = (self.send_window.room(batcher, self.window.len(), now), 0);
        while batcher.has_room() && sent < room {
            let Some(tag) = self.queue.pop_front() else { break };
            if let Some(Kind::Settle { client, .. }) = self.window.get(tag).map(|it| it.kind)
                && self.rests_until_drained(tag, client, now)
            {
                continue;
            }
            let Some((pending, bytes)) = self.window.get_with_bytes(tag) else { continue };
            if let Kind::Write { number, .. } = &mut pending.kind {
                if let Some(number) = number {
                    self.replaced.update_floor(number);
                    self.numbering.iter().for_each(|it| it.update_floor(number));
                } else if let Some(numbering) = &mut self.numbering {
                    *number = Some(numbering.next(bytes, now.0 ^ self.noise));
                } else {
                    self.parked.push(tag);
                    self.open_own_session();
                    continue;
                }
            }
            if !pending.was_sent() {
                self.budget.on_first_attempt(1);
            }
            let due = match pending.silences {
                0 => first_due,
                silences => now + self.backoff.before_resend(silences.into(), now),
            };
            pending.stage = Stage::Sent { at: now, due: due + pending.extra_wait(patience) };
            pending.waiting_since = pending.waiting_since.min(now);
            batcher.send(&self.window.attempt(tag));
            sent += 1;
            self.next_sweep = self.next_sweep.min(watch);
        }
        self.send_window.on_sent(sent, batcher, now);
        self.is_held = sent == room;
    }

    /// Refuses the oldest of the requests that wait for the batcher, if it stays overloaded.
    pub fn shed(&mut self, now: Time, on_done: &mut impl OnDone) {
        let waiting = if self.is_held { self.queue.len() } else { 0 };
        for _ in 0..self.send_window.excess(waiting, now) {
            let tag = self.queue.pop_front().expect("they were counted");
            let before = self.window.get(tag).map(|it| it.refusals.count(Refusal::Overloaded));
            let rest =
                self.backoff.after_refusal(Refusal::Overloaded, before.unwrap_or(0), &mut self.rng);
            self.refuse_unsent(tag, now + rest, now, on_done);
        }
    }

    /// Treats a request as the cluster's refusal would have: it fails, or rests until `due`.
    fn refuse_unsent(&mut self, tag: Tag, due: Time, now: Time, on_done: &mut impl OnDone) {
        let Some(pending) = self.window.get(tag) else { return };
        if self.options.retry_refusals || pending.must_persist() {
            (pending.stage, pending.excuse) = (Stage::Resting { due }, Failure::Overloaded);
            self.next_sweep = self.next_sweep.min(due);
        } else {
            self.finish(tag, Err(Failure::Overloaded), now, on_done);
        }
    }

    /// What was sent to the last batcher may be lost, and what it refused the new one may take. This
    /// one resend is outside the budget.
    pub fn resend_all(&mut self) {
        self.queue.append(&mut self.retries);
        self.queue.append(&mut self.stranded_retries);
        for pending in self.window.iter_mut().filter(|pending| pending.stage != Stage::Queued) {
            (pending.stage, pending.silences) = (Stage::Queued, 0);
            self.queue.push_back(pending.first);
        }
    }

    pub fn next_sweep(&self) -> Time {
        self.next_sweep
    }

    /// Has the next sweep deny all that waits to be sent, since a node has refused the key itself.
    pub fn deny_waiting(&mut self, now: Time) {
        for pending in self.window.iter_mut().filter(|it| !matches!(it.stage, Stage::Sent { .. })) {
            (pending.deadline, pending.excuse) = (now, Failure::Denied);
        }
        self.next_sweep = now;
    }

    /// Fails what is past its deadline, and queues what is due to go again.
    /// Returns when the oldest attempt that is still awaited was sent. `outage` is reported in place
    /// of [`Failure::Unavailable`].
    pub fn sweep(&mut self, now: Time, outage: Failure, on_done: &mut impl OnDone) -> Time {
        let (mut alarm, mut expired) = (Alarm::at(now), Vec::new());
        let (mut oldest_wait, mut oldest_attempt) = (Time::NEVER, Time::NEVER);
        let patience = self.settings.patience;
        for pending in self.window.iter_mut() {
            if alarm.due(pending.deadline) {
                let since = Some(pending.waiting_since).filter(|&since| since != Time::NEVER);
                self.fruitless_since = self.fruitless_since.or(since);
                let is_outage = pending.excuse == Failure::Unavailable;
                expired.push((pending.first, if is_outage { outage } else { pending.excuse }));
                continue;
            }
            oldest_wait = oldest_wait.min(pending.waiting_since + pending.extra_wait(patience));
            match pending.stage {
                Stage::Sent { at, .. } if !alarm.due(self.long_answers.earliest_resend(at)) => {
                    oldest_attempt = oldest_attempt.min(at)
                }
                Stage::Sent { due, .. } | Stage::Resting { due } if alarm.due(due) => {
                    let was_sent = matches!(pending.stage, Stage::Sent { .. });
                    pending.silences = pending.silences.saturating_add(was_sent.into());
                    pending.stage = Stage::Queued;
                    let is_oldest = |it: &Numbering| it.is_oldest(pending.kind);
                    // All other writes wait for these two, so the budget must not hold them up.
                    let is_exempt = pending.kind == Kind::OpenOwnSession
                        || self.numbering.as_ref().is_some_and(is_oldest);
                    let is_free = is_exempt || !pending.was_sent();
                    if is_free { &mut self.queue } else { &mut self.retries }
                        .push_back(pending.first);
                }
                Stage::Sent { at, .. } => oldest_attempt = oldest_attempt.min(at),
                // It may have become the oldest since it began to wait for the budget.
                Stage::Queued
                    if self.numbering.as_ref().is_some_and(|it| it.is_oldest(pending.kind)) =>
                {
                    for line in [&mut self.retries, &mut self.stranded_retries] {
                        let place = line.iter().position(|&tag| tag == pending.first);
                        self.queue.extend(place.and_then(|place| line.remove(place)));
                    }
                }
                _ => {}
            }
        }
        self.overdue_since = alarm.due(oldest_wait + patience).then_some(oldest_wait);
        if self.overdue_since.is_some() {
            alarm.due(now + patience / 2);
        }
        self.next_sweep = alarm.wake.max(now + patience / 20);
        self.expire(expired, now, on_done);
        oldest_attempt
    }

    /// Takes note of the outcome of an attempt, before that may end its request.
    #[inline]
    pub fn watch_shards(&mut self, tag: Tag, is_result: bool, placement: &Placement, now: Time) {
        if is_result && self.outages.is_empty() {
            return;
        }
        let Some(route) = self.window.route_of(tag) else { return };
        if is_result {
            self.outages.on_result(route.partitions(), placement, now);
        } else {
            self.outages.on_refusal(route.partitions(), placement, now);
        }
    }

    /// Keeps the requests for dead shards from holding up the others. It follows each sweep.
    ///
    /// While the window is over half full, it fails those that certainly had no effect. A write that
    /// may have had one goes on until its deadline, but outside the window.
    pub fn set_stranded_aside(
        &mut self,
        placement: &Placement,
        now: Time,
        on_done: &mut impl OnDone,
    ) {
        let patience = self.settings.patience;
        let dead = self.outages.dead(placement, patience * DEAD_AFTER, now);
        if !self.outages.is_empty() && self.window.len() > 0 {
            self.next_sweep = self.next_sweep.min(now + patience / 2);
        }
        if dead.is_empty() && !self.has_stranded {
            return;
        }
        self.has_stranded = !dead.is_empty();
        let (mut in_doubt, mut doomed, mut spare) = (0, Vec::new(), Vec::new());
        for (route, pending) in self.window.with_routes() {
            let is_dead = |&partition: &PartitionId| dead.contains(&placement.shard_of(partition));
            pending.is_stranded = pending.was_sent() && route.partitions().iter().any(is_dead);
            if pending.is_stranded && pending.is_in_doubt() {
                in_doubt += 1;
            } else if pending.is_stranded && !matches!(pending.stage, Stage::Sent { .. }) {
                if pending.is_impatient { &mut doomed } else { &mut spare }
                    .push((pending.first, Failure::Unavailable));
            }
        }
        self.excused = in_doubt.min(self.options.window);
        let crowd = self.in_flight() - self.excused - doomed.len();
        doomed.extend(spare.into_iter().rev().take(crowd.saturating_sub(self.options.window / 2)));
        self.expire(doomed, now, on_done);
        let lines = self.retries.drain(..).chain(self.stranded_retries.drain(..));
        (self.stranded_retries, self.retries) =
            lines.partition(|&tag| self.window.get(tag).is_some_and(|it| it.is_stranded));
    }

    fn expire(&mut self, expired: Vec<(Tag, Failure)>, now: Time, on_done: &mut impl OnDone) {
        for &(tag, excuse) in &expired {
            self.finish(tag, Err(excuse), now, on_done);
        }
        if !expired.is_empty() {
            self.queue.retain(|&tag| self.window.get(tag).is_some());
            self.retries.retain(|&tag| self.window.get(tag).is_some());
            self.stranded_retries.retain(|&tag| self.window.get(tag).is_some());
            self.parked.retain(|&tag| self.window.get(tag).is_some());
        }
    }

    /// See [`Session::prefetch`](super::Session::prefetch).
    #[inline]
    pub fn prefetch_buffers(&self) {
        fetch_line(self.fresh.as_ptr());
        fetch_line(self.queue.as_slices().0.as_ptr());
        self.window.prefetch_start();
    }

    /// Asks for the memory of the requests that a frame answers, so that the misses overlap.
    pub fn prefetch(&self, mut frame: &[u8]) {
        while let Some((tag, _)) = Response::take_result(&mut frame) {
            self.window.prefetch(tag);
        }
    }

    #[inline]
    pub fn on_result(&mut self, tag: Tag, result: &[u8], now: Time, on_done: &mut impl OnDone) {
        self.fruitless_since = None;
        let Some(pending) = self.window.get(tag) else { return };
        if tag == pending.first && pending.waiting_since != Time::NEVER {
            self.long_answers.on_answered(pending.waiting_since);
            let is_read = matches!(pending.kind, Kind::Read(_));
            self.backoff.observe(is_read, now.0.saturating_sub(pending.waiting_since.0), now);
        } else if tag != pending.first {
            self.budget.on_needed(1);
        }
        match pending.kind {
            Kind::Read(_) | Kind::Write { .. } | Kind::CloseSession(_) => {
                self.finish(tag, Ok(result), now, on_done);
            }
            Kind::Settle { client, last } => self.on_settled(tag, [client, last], now, on_done),
            Kind::ConfirmSession(opened) => self.finish(tag, Ok(&opened.encode()), now, on_done),
            _ => {}
        }
    }

    pub fn on_part(&mut self, tag: Tag, part: Part<'_>, now: Time, on_done: &mut impl OnDone) {
        if let Some(pending) = self.window.get(tag)
            && let Kind::ReadMany { count } = pending.kind
            && let Some(result) = self.parts.add(pending.first, count, part)
        {
            self.fruitless_since = None;
            self.budget.on_needed(usize::from(tag != pending.first));
            self.finish(tag, Ok(&result), now, on_done);
        }
    }

    /// Holds back new requests like the one that has been refused for load.
    pub fn slow_down(&mut self, refused: Tag, placement: &Placement, now: Time) {
        if let Some(to) = self.destination_of(refused, placement) {
            self.pauses.update(now);
            self.pauses
                .begin(to, now + self.backoff.after_refusal(Refusal::Overloaded, 0, &mut self.rng));
        }
    }

    /// `None` for a request about a session.
    fn destination_of(&mut self, tag: Tag, placement: &Placement) -> Option<Destination> {
        Some(match self.window.get(tag)?.kind {
            Kind::Read(partition) => Destination::Reads(placement.shard_of(partition)),
            Kind::Write { route: StoredRoute::One(partition), .. } => {
                Destination::Writes(placement.shard_of(partition))
            }
            Kind::Write { .. } | Kind::ReadMany { .. } => {
                let route = self.window.route_of(tag)?;
                let shards = route.partitions().iter().map(|&it| placement.shard_of(it));
                Destination::Several(shards.collect())
            }
            _ => return None,
        })
    }

    pub fn on_refusal(&mut self, tag: Tag, why: Refusal, now: Time, on_done: &mut impl OnDone) {
        let Some(pending) = self.window.get(tag) else { return };
        let is_latest = pending.is_latest(tag);
        let (failure, is_final) = match why {
            Refusal::Overloaded => (Failure::Overloaded, !self.options.retry_refusals),
            Refusal::Unavailable => {
                (Failure::Unavailable, !self.options.retry_refusals || pending.is_tentative)
            }
            Refusal::TooManyResults => {
                let is_final = !self.options.retry_refusals || pending.kind.has_callers_floor();
                (Failure::TooManyResults, is_final)
            }
            Refusal::TooManySessions => (Failure::TooManySessions, !self.options.retry_refusals),
            Refusal::Again => (Failure::Unavailable, false),
            Refusal::Invalid => (Failure::Invalid, true),
            Refusal::Denied => (Failure::Denied, true),
            Refusal::SessionExpired if matches!(pending.kind, Kind::ConfirmSession(_)) => {
                (Failure::Unavailable, true)
            }
            Refusal::SessionExpired => (Failure::SessionExpired, true),
        };
        if !matches!(why, Refusal::Again | Refusal::SessionExpired) {
            pending.rule_out(tag);
        }
        // Where another attempt may have got through, a retry could still fetch its answer.
        let is_busy =
            matches!(why, Refusal::Overloaded | Refusal::TooManyResults | Refusal::TooManySessions);
        let is_passing = is_busy || why == Refusal::Unavailable;
        let persists =
            pending.kind == Kind::OpenOwnSession || (is_passing && pending.is_in_doubt());
        // A later attempt is on its way to the same refusal, which will leave no doubt.
        let is_early = !is_latest
            && matches!(why, Refusal::Invalid | Refusal::Denied)
            && matches!(pending.stage, Stage::Sent { .. })
            && pending.is_in_doubt();
        if is_final && !persists && !is_early {
            return self.finish(tag, Err(failure), now, on_done);
        }
        pending.excuse = failure;
        if is_early && let Stage::Sent { due, .. } = &mut pending.stage {
            // The refusals come as far apart as the attempts went. Another attempt would renew the doubt.
            *due = now + 2 * self.backoff.after_silence(pending.silences.into());
        }
        if is_busy || is_early {
            (pending.waiting_since, self.fruitless_since) = (Time::NEVER, None);
        }
        if is_latest && matches!(pending.stage, Stage::Sent { .. }) {
            let before = pending.refusals.count(why);
            let rest = self.backoff.after_refusal(why, before, &mut self.rng);
            let due = now + for_size(rest, why, pending.size_bytes());
            pending.stage = Stage::Resting { due };
            self.next_sweep = self.next_sweep.min(due);
        }
        if matches!(why, Refusal::TooManySessions | Refusal::Denied)
            && pending.kind == Kind::OpenOwnSession
        {
            self.explain_to_parked(failure);
        } else if why == Refusal::Unavailable && pending.kind == Kind::OpenOwnSession {
            self.refuse_tentative_parked(now, on_done);
        } else if why == Refusal::Unavailable
            && !pending.is_in_doubt()
            && let Kind::Write { number, .. } = &mut pending.kind
            && let Some(unused) = number.take_if(|it| it.is_own)
        {
            // Its shard may be down for long, and its number would hold the session's floor down.
            // No attempt can run, so the next may have another number.
            self.release_number(unused.identity, None);
        }
    }

    #[inline]
    fn release_number(&mut self, identity: Identity, answered_at: Option<Time>) {
        self.replaced.finish(identity, answered_at);
        if let Some(numbering) = &mut self.numbering {
            numbering.finish(identity, answered_at);
        }
    }

    /// Gives the writes that wait for a session the reason to report if they time out.
    fn explain_to_parked(&mut self, excuse: Failure) {
        for &tag in &self.parked {
            if let Some(pending) = self.window.get(tag) {
                pending.excuse = excuse;
            }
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
        let may_go_elsewhere = pending.is_tentative && outcome == Err(Failure::Unavailable);
        let (kind, first) = (pending.kind, pending.first);
        if outcome.is_err() {
            self.unsettled.extend(pending.session_in_doubt());
        }
        if pending.is_stranded && pending.is_in_doubt() {
            self.excused = self.excused.saturating_sub(1);
        }
        if let Kind::Write { number: Some(Number { identity, is_own: true, .. }), .. } = kind {
            let is_over = outcome == Err(Failure::SessionExpired);
            self.numbering.take_if(|numbering| is_over && numbering.client() == identity.client);
            self.release_number(identity, outcome.is_ok().then_some(now));
            // The next sweep frees the write that is now the oldest from the retry budget.
            if !self.retries.is_empty() {
                self.next_sweep = self.next_sweep.min(now + self.settings.patience / 20);
            }
        }
        if let Kind::ReadMany { .. } = kind {
            self.parts.forget(first);
        }
        if self
            .should_divert
            .is_some_and(|should_divert| may_go_elsewhere || should_divert(token, outcome))
        {
            self.diverted.push_back(self.window.divert(tag, outcome));
        } else {
            on_done(token, outcome);
        }
        self.window.remove(tag);
    }
}

/// A write as the window keeps it: its kind, its participants if it has several, and its command.
#[inline]
fn stored_write<'a>(
    route: &'a Route,
    width: u32,
    number: Option<Number>,
    command: &'a [u8],
) -> (Kind, Option<&'a Participants>, &'a [u8]) {
    let (route, participants) = match route {
        Route::One(partition) => (StoredRoute::One(*partition), None),
        Route::Many(participants) => (StoredRoute::Many, Some(participants)),
    };
    (Kind::Write { route, width, number }, participants, command)
}
