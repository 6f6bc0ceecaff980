//! An operator's word for a disk, and how much of the seat's past it covers.
//!
//! `gridlog vouch` says only that the disk was not rolled back. Such a disk still lacks the votes of any
//! process that has held the seat on another disk. So the word covers the name under which this disk last
//! caught up, and a candidate drops the word if any acceptor knows of a later name for the seat.
//!
//! A later name may also belong to a process of this very disk, which ended before it had caught up. No
//! acceptor can tell the two cases apart, so covering such names takes a second word, `--never-replaced`.
//! `journal/bugs/vouch-believes-a-replaced-machine.md` has the argument.

use super::Acceptor;
use crate::grid::Standing;
use crate::wire::message::Vouch;
use crate::{Ballot, Context};

/// Forgetting one of these can only make an operator vouch again.
const MAX_VOUCHED_BALLOTS: usize = 32;

/// What an operator says of a disk. Each word also says that the disk was not rolled back.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Word {
    Plain,
    /// No copy of the disk, and no saved image of the machine, will ever start. So no partners are needed.
    OnlyCopy,
    /// Since this disk last caught up, no process has run in its seat on another disk.
    NeverReplaced,
}

impl Acceptor {
    /// Takes an operator's word. A later word to this process does not take an earlier one back.
    pub fn vouch(&mut self, word: Word, cx: &Context) -> Result<(), String> {
        match self.standing {
            Standing::Lost => return Err("its disk is empty or damaged; it must catch up".into()),
            Standing::Voter => {}
            // With `trust_disks`, the word holds for all time.
            Standing::Vouched if self.vouch.is_none() => {}
            Standing::Restarted | Standing::Vouched => self.take_word(word, cx),
        }
        Ok(())
    }

    /// Takes the word that the process was started with, if any.
    pub(super) fn take_word_of_settings(&mut self, cx: &Context) {
        if self.standing == Standing::Restarted && cx.settings.is_disk_trusted {
            self.take_word(Word::Plain, cx);
        }
        // The disk took partners before it was trusted, so a machine may hold a record for a copy of it.
        if self.standing == Standing::Vouched
            && self.vouch.is_none()
            && !self.resuming.partners_of_operators_word(cx).is_empty()
        {
            self.take_word(Word::NeverReplaced, cx);
        }
    }

    fn take_word(&mut self, word: Word, cx: &Context) {
        let earlier = self.vouch.take().filter(|_| self.standing == Standing::Vouched);
        let (mut through, mut ballots) = match earlier {
            Some(Vouch { through, ballots, .. }) => (through, ballots),
            None => (self.voter_name.unwrap_or_default(), Vec::new()),
        };
        if word == Word::NeverReplaced {
            let own = self.voter_name.filter(|name| name.epoch == cx.membership.epoch);
            through = own.max(cx.membership.grid.roster.name_of(cx.me)).unwrap_or_default();
            let begun = self.probed.iter().rev().copied().chain([self.ledger.promised()]);
            begun.for_each(|ballot| remember(&mut ballots, ballot));
        }
        self.resuming.is_only_copy |= word == Word::OnlyCopy;
        self.resuming.is_machines_word = false;
        let partners = self.resuming.partners_of_operators_word(cx);
        (self.standing, self.vouch) =
            (Standing::Vouched, Some(Vouch { through, ballots, partners }));
    }
}

/// Puts `ballot` first in a bounded list.
pub(super) fn remember(latest: &mut Vec<Ballot>, ballot: Ballot) {
    latest.retain(|&other| other != ballot);
    latest.insert(0, ballot);
    latest.truncate(MAX_VOUCHED_BALLOTS);
}
