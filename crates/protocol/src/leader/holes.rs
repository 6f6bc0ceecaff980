//! Tells a slot that is lost from one that is slow.
//!
//! A slot that is overdue cannot be filled in its ballot, for its value may yet be chosen. The remedy
//! is a new ballot, which votes on everything in flight again, and so makes a slow slot slower.

use super::Leader;
use super::office::Motive;
use super::term::{Given, Term};
use crate::acceptor::FULL_DISK_DELAY;
use crate::peers::DOWN;
use crate::{Context, Note, Time, timeouts};

/// The wait for a value that is crossing a link is doubled at most this often.
const MAX_TRANSIT_DOUBLINGS: u32 = 8;

impl Leader {
    pub(super) fn look_for_holes(&mut self, cx: &mut Context) {
        let Some((_, given)) = self.term.as_ref().and_then(Term::oldest) else { return };
        let timeout = self.timeout(cx);
        let deadline = match self.proxies.delay(given.proxy, cx) {
            DOWN if !self.proxies.is_down(cx) => given.at,
            DOWN => given.at + timeout * 2,
            // Another ballot would propose the same values, and its promises would use up room.
            _ if self.is_log_full(cx) && !self.term.as_ref().is_some_and(Term::is_open) => {
                given.confirmed + timeout
            }
            _ => (given.confirmed + timeout).min(self.stuck_at(given, cx)),
        };
        if cx.due(deadline) && self.election.is_none() {
            cx.note(Note::SlotsOverdue);
            if given.in_transit.is_some() {
                self.transits_given_up =
                    self.transits_given_up.and_another(MAX_TRANSIT_DOUBLINGS, cx);
            }
            self.stand(Motive::Hole, cx);
        }
    }

    /// When to give up on a slot that its proxy is still working on. Time in line behind earlier
    /// slots does not count, and the wait is short only if another proxy seems to do better.
    fn stuck_at(&self, given: Given, cx: &Context) -> Time {
        let (first_since, timeout) = (given.at.max(self.active_at), self.timeout(cx));
        let is_fit = self.proxies.is_fit(given.proxy, cx);
        // Later slots may only have caught an earlier sync. But a full disk is not a slow one.
        let voting = Some(self.proxies.best(cx).1).filter(|&delay| delay < FULL_DISK_DELAY);
        let mut wait = (timeout + voting.unwrap_or_default()) * 4;
        if self.chosen.is_empty() && is_fit && !self.is_log_full(cx) {
            wait = wait.max(timeout * 20);
        }
        let Some(last_seen) = given.in_transit else { return first_since + wait };
        let crossed = match is_fit {
            true => last_seen + wait,
            // A proxy may look better only because it is idle, and its link be just as thin.
            false => first_since + wait * (1 << self.transits_given_up.count(cx).saturating_sub(1)),
        };
        crossed.min(first_since + timeouts::longest_transit(cx)).max(first_since + wait)
    }
}
