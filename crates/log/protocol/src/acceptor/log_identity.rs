//! When an acceptor makes its disk part of a log.
//!
//! Its node may join a log on another's word, and that log may be one whose acceptors were all
//! wiped. So the acceptor *holds* a log, which means that it writes down the ID, only if it helped
//! to begin that log or has copied votes from its acceptors.
//!
//! Invariant: a voter holds the log that its node is in, if that is in one.

use super::Acceptor;
use crate::grid::Standing;
use crate::wire::message::{LogInquiry, Progress};
use crate::{Context, LogId, Ticket};

impl Acceptor {
    /// The log that it holds.
    pub fn log(&self) -> Option<LogId> {
        self.ledger.log()
    }

    pub fn answer_log_inquiry(&self, ticket: Ticket) -> LogInquiry {
        let (is_held, history) = (self.log().is_some(), self.history.clone());
        // The asker does not look for partners.
        let standing = self.word_with_partners().map_or(self.standing, |_| Standing::Restarted);
        LogInquiry::Answer {
            ticket,
            is_held,
            standing,
            format: self.format,
            history,
            name: self.name(),
            roster: self.roster.clone(),
        }
    }

    /// Whether `log` is named after the ballot that this disk has promised, or after its vote for
    /// the first slot. No earlier log can be, since a ballot is promised only by the runs it lists.
    pub fn helped_to_begin(&self, log: LogId) -> bool {
        let first = self.ledger.votes_from(self.ledger.progress().trimmed.next()).next();
        LogId::begun_by(self.ledger.promised()) == log
            || first.is_some_and(|vote| vote.log_if_first == Some(log))
    }

    /// Holds the node's new log if it helped to begin it. Otherwise an election of that log must
    /// admit it, as after a restart.
    pub fn on_log_changed(&mut self, cx: &Context) {
        self.next_plea = cx.now;
        (self.early, self.late, self.offered) = Default::default();
        if cx.log.is_some_and(|log| self.helped_to_begin(log)) {
            return self.ledger.hold_log(cx);
        }
        self.demote();
    }

    /// A disk is trimmed only by the log that it holds.
    pub(super) fn on_progress(&mut self, progress: Progress, cx: &mut Context) {
        if self.log().is_some() {
            self.ledger.advance(progress, cx);
        }
    }
}
