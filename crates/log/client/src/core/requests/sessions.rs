//! The requests that open and close sessions, and so settle the writes that are in doubt.

use std::time::Duration;

use gridlog_protocol::{ClientId, Tag, Time};

use super::{Requests, Start};
use crate::Failure;
use crate::core::alarm::Alarm;
use crate::core::link::Link;
use crate::core::numbering::Numbering;
use crate::core::window::{Kind, Pending, Stage};
use crate::core::{OnDone, OpenedSession, Token};

impl Requests {
    pub fn open_own_session(&mut self) {
        if self.numbering.is_none() && !std::mem::replace(&mut self.is_opening, true) {
            let tag = self.window.insert(Kind::OpenOwnSession, &[], 0);
            self.queue.push_back(tag);
        }
    }

    pub fn close_own_session(&mut self, timeout: Duration, token: Token) {
        self.replaced.close_all();
        let (client, start) = match self.numbering.take() {
            Some(numbering) => (numbering.client(), Start::Send),
            None => (ClientId::default(), Start::Finish(Ok(()))),
        };
        let tag = self.window.insert(Kind::CloseSession(client), &[], token);
        self.fresh.push((tag, timeout, start));
    }

    pub(super) fn keep_session_alive(&mut self, batcher: &mut Link, alarm: &mut Alarm) {
        self.numbering.take_if(|numbering| numbering.may_have_expired(alarm.now));
        let (now, limit) = (alarm.now, self.settings.patience / 2);
        if self.replaced.has_room()
            && let Some(old) =
                self.numbering.take_if(|it| it.is_used_up() || it.is_held_up(now, limit))
        {
            self.replaced.add(old);
        }
        self.replaced.renew_or_close(batcher, alarm);
        if let Some(numbering) = &mut self.numbering {
            numbering.renew_if_due(batcher, alarm);
        }
    }

    pub fn on_session_opened(&mut self, tag: Tag, opened: OpenedSession, now: Time) {
        self.fruitless_since = None;
        match self.window.get(tag).map(|pending| pending.kind) {
            Some(Kind::OpenSession) => self.continue_as(tag, Kind::ConfirmSession(opened)),
            Some(Kind::OpenOwnSession) => {
                self.window.remove(tag);
                self.is_opening = false;
                self.numbering = Some(Numbering::new(opened.client, opened.ttl, now));
                self.parked.drain(..).rev().for_each(|tag| self.queue.push_front(tag));
            }
            _ => {}
        }
    }

    /// The tentative writes that wait for a session would have been refused as its opening was.
    pub(super) fn refuse_tentative_parked(&mut self, now: Time, on_done: &mut impl OnDone) {
        for tag in self.parked.clone() {
            if self.window.get(tag).is_some_and(|it| it.is_tentative && !it.is_in_doubt()) {
                self.finish(tag, Err(Failure::Unavailable), now, on_done);
            }
        }
    }

    /// A call's next step is a new request, so that late answers to the step before cannot end it.
    fn continue_as(&mut self, done: Tag, next: Kind) {
        let Some(&mut Pending { token, deadline, .. }) = self.window.get(done) else { return };
        self.window.remove(done);
        let tag = self.window.insert(next, &[], token);
        self.window.get(tag).expect("it has just been inserted").deadline = deadline;
        self.queue.push_back(tag);
    }

    /// Closes the sessions that are unsettled now, one after another.
    pub(super) fn settle(&mut self, timeout: Duration, token: Token) {
        let (kind, start) = match self.unsettled.first().zip(self.unsettled.last()) {
            Some((&client, &last)) => (Kind::Settle { client, last }, Start::Send),
            None => (Kind::CloseSession(ClientId::default()), Start::Finish(Ok(()))),
        };
        let tag = self.window.insert(kind, &[], token);
        self.fresh.push((tag, timeout, start));
    }

    /// Gives `client` no new writes. If it has unfinished ones, which a close would leave in doubt,
    /// this makes the request `close` rest, and returns true.
    pub(super) fn rests_until_drained(&mut self, close: Tag, client: ClientId, now: Time) -> bool {
        if self.replaced.has_room()
            && let Some(current) = self.numbering.take_if(|it| it.client() == client)
        {
            self.replaced.add(current);
        }
        let is_in_use = self.client() == Some(client) || self.replaced.has_writes_of(client);
        if is_in_use && let Some(pending) = self.window.get(close) {
            let due = now + self.settings.patience / 10;
            pending.stage = Stage::Resting { due };
            self.next_sweep = self.next_sweep.min(due);
        }
        is_in_use
    }

    pub(super) fn on_settled(
        &mut self,
        tag: Tag,
        [closed, last]: [ClientId; 2],
        now: Time,
        on_done: &mut impl OnDone,
    ) {
        self.unsettled.remove(&closed);
        match self.unsettled.first().filter(|&&next| next <= last) {
            Some(&client) => self.continue_as(tag, Kind::Settle { client, last }),
            None => self.finish(tag, Ok(&[]), now, on_done),
        }
    }
}
