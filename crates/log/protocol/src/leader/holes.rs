//! Tells a slot that is lost from one that is slow.
//!
//! A slot that is overdue cannot be filled in its ballot, for its value may yet be chosen. The remedy
//! is a new ballot, which votes on everything in flight again, and so makes a slow slot slower.
//!
//! A value that is still crossing one proxy's link may mean that the link is bad, or that the value is
//! too large for any proxy to send in time. So the leader first turns to another proxy, and waits
//! longer with each ballot in which the same happens.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Leader;
use super::office::Motive;
use super::term::{Given, Term};
use crate::peers::Delay;
use crate::strikes::Strikes;
use crate::{Ballot, Context, NodeId, Note, Time, timeouts};

/// Enough for the waits to grow to their limits.
const MAX_SLOW_BALLOTS: u32 = 9;

/// Counts the recent ballots, of any leader, in which a value was slow to cross a proxy's link.
#[derive(Default)]
pub(super) struct SlowBallots {
    latest: Ballot,
    strikes: Strikes,
    /// Whether the log has waited long for a value that did then cross.
    has_waiting_helped: bool,
    last_commit: Time,
    /// Since when the log has moved with no long pause, and no new strike.
    moving_since: Time,
}

impl SlowBallots {
    pub fn on_transit(&mut self, ballot: Ballot, cx: &Context) {
        if ballot > self.latest {
            self.has_waiting_helped &= self.strikes.count(cx) > 0;
            (self.latest, self.strikes) = (ballot, self.strikes.and_another(MAX_SLOW_BALLOTS, cx));
            self.moving_since = cx.now;
        }
    }

    /// Forgets the strikes if it was a new ballot that helped, and not waiting. The same fault may come
    /// back, and must then be left as quickly.
    pub fn on_commit(&mut self, was_in_transit: bool, cx: &Context) {
        let pause = cx.now.since(std::mem::replace(&mut self.last_commit, cx.now));
        if pause > timeouts::long_pause(cx) {
            self.has_waiting_helped |= was_in_transit;
            self.moving_since = cx.now;
        }
        let is_mended = cx.now.since(self.moving_since) > timeouts::steady_progress(cx);
        if is_mended && !self.has_waiting_helped {
            self.strikes = Strikes::default();
        }
    }

    /// How often a new ballot has not helped.
    fn in_vain(&self, cx: &Context) -> u32 {
        self.strikes.count(cx).saturating_sub(1)
    }
}

impl Leader {
    pub(super) fn look_for_holes(&mut self, cx: &mut Context) {
        let Some((_, given)) = self.term.as_ref().and_then(Term::oldest) else { return };
        let (timeout, grace) = (self.timeout(cx), self.silence_grace(cx) + self.stall_grace(cx));
        let is_silence_excused = !grace.is_zero() && !self.proxies.is_link_down(given.proxy);
        let deadline = match self.proxies.delay(given.proxy, cx) {
            Delay::Down if !is_silence_excused && !self.proxies.is_down(cx) => given.at,
            Delay::Down if !is_silence_excused => given.at + timeout * 2,
            // Another ballot would propose the same values, and its promises would use up room.
            _ if self.is_log_full(cx) && !self.term.as_ref().is_some_and(Term::is_open) => {
                given.confirmed + timeout
            }
            _ => (given.confirmed + timeout + grace).min(self.stuck_at(given, cx)),
        };
        // A deposit's votes come whatever its proxy does, and a new ballot would need the same acceptors.
        let deadline = deadline.max(given.at + timeout * 3 * given.is_deposited.into());
        if cx.due(deadline) && self.election.is_none() {
            cx.note(Note::SlotsOverdue);
            self.stand(Motive::Hole, cx);
        }
    }

    /// How much longer than usual a proxy may be silent. On some links pongs queue behind values.
    pub(super) fn silence_grace(&self, cx: &Context) -> Duration {
        let doublings = self.slow_ballots.in_vain(cx).checked_sub(1);
        doublings.map_or(Duration::ZERO, |it| timeouts::silence_in_transit(cx).after(it))
    }

    pub(super) fn stall_grace(&self, cx: &Context) -> Duration {
        timeouts::stall_grace(self.disks, cx)
    }

    /// Whether the log waits for a value that is crossing a link. No other leader would be quicker.
    pub(super) fn awaits_transit(&self, cx: &Context) -> bool {
        let oldest = self.term.as_ref().and_then(Term::oldest);
        let last_seen = oldest.and_then(|(_, given)| given.in_transit);
        last_seen.is_some_and(|at| cx.now.since(at) < self.timeout(cx) + self.silence_grace(cx))
    }

    pub(super) fn dispensable_holders(&self, cx: &Context) -> Option<BTreeSet<NodeId>> {
        self.term.as_ref()?.dispensable_holders(cx)
    }

    /// When to give up on a slot that its proxy is still working on. Time in line behind earlier
    /// slots does not count, and the wait is short only if another proxy seems to do better.
    fn stuck_at(&self, given: Given, cx: &Context) -> Time {
        let (first_since, timeout) = (given.at.max(self.active_at), self.timeout(cx));
        let is_fit = self.proxies.is_fit(given.proxy, cx);
        // Later slots may only have caught an earlier sync. But a full disk is not a slow one.
        let voting = self.proxies.best(cx).1.if_up();
        let mut wait = (timeout + voting.unwrap_or_default().max(self.stall_grace(cx))) * 4;
        // A value that is still on a link is waiting for no disk.
        let is_on_link = self.awaits_transit(cx);
        if given.in_transit.is_some() && self.dispensable_holders(cx).is_some() {
            // The vote may never arrive, and the next ballot can do without its holders.
            return first_since + if is_on_link { timeout * 4 } else { wait };
        }
        if is_on_link && !is_fit && self.slow_ballots.in_vain(cx) == 0 {
            return first_since + timeout * 4;
        }
        if self.chosen.is_empty() && is_fit && !self.is_log_full(cx) {
            wait = wait.max(timeout * 20);
        }
        let crossed = match given.in_transit {
            None => first_since + self.silence_grace(cx),
            Some(last_seen) if is_fit => last_seen + wait,
            // A value whose connection has broken is no longer crossing, and no wait would help it.
            Some(last_seen) => {
                let doublings = self.slow_ballots.in_vain(cx).saturating_sub(1);
                (first_since + wait * (1 << doublings))
                    .min(last_seen + wait + self.silence_grace(cx))
            }
        };
        crossed.min(first_since + timeouts::longest_transit(cx)).max(first_since + wait)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing;

    #[test]
    fn steady_progress_ends_the_long_waits_unless_one_has_helped() {
        for has_crossed in [false, true] {
            let (mut slow, mut cx) = (SlowBallots::default(), testing::two_proxies());
            (1..=4).for_each(|round| slow.on_transit(Ballot { round, ..Ballot::default() }, &cx));
            cx.now = cx.now + Duration::from_secs(3);
            slow.on_commit(has_crossed, &cx);
            assert_eq!(slow.in_vain(&cx), 3);
            for _ in 0..30 {
                cx.now = cx.now + Duration::from_millis(100);
                slow.on_commit(false, &cx);
            }
            assert_eq!(slow.in_vain(&cx), if has_crossed { 3 } else { 0 });
        }
    }
}
