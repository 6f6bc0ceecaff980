//! Going on without a peer that is down, after a restart of the process alone.
//!
//! No disk can show that it is not an old one, but the machine's memory can. A voter keeps its name
//! and its last synced write there. If the next process finds that write on its disk, the machine
//! vouches for the disk as an operator would. An election must still admit that process.
//!
//! A folder can be copied, and a virtual machine's memory can be restored, so one voter may have several
//! such successors. They all know the same [`Partners`], and each is believed only by an election that
//! all the partners take part in. So the election of one successor finds that of any earlier one.
//! `journal/bugs/moved-folder-resumes-on-its-old-machine.md` has the argument.

use super::Acceptor;
use crate::disk::{Partners, Record, Recovered, ResumeRecord, WriteId};
use crate::grid::Standing;
use crate::wire::message::Vouch;
use crate::{Ballot, Context, Effect, HomeId, NodeId, Note, Ticket};

#[derive(Default)]
pub(super) struct Resuming {
    /// Where this process runs, if the driver can keep a record there.
    home: Option<HomeId>,
    /// The last that were recorded on this disk, and the write that did so if it was this process's.
    partners: Option<Partners>,
    partners_write: Option<Ticket>,
    /// This incarnation's last write that is known to be on disk.
    pub last_synced: Option<Ticket>,
    /// What the driver was last told to keep.
    record: Option<ResumeRecord>,
    /// Whether the acceptor's [`Vouch`] is its machine's, and not an operator's.
    pub is_machines_word: bool,
}

impl Resuming {
    pub fn new(disk: &Recovered) -> Resuming {
        Resuming { home: disk.home, partners: disk.partners.clone(), ..Resuming::default() }
    }

    fn partners(&self, cx: &Context) -> Option<&Partners> {
        self.partners.as_ref().filter(|it| it.epoch == cx.membership.epoch)
    }

    /// Whether the disk has partners, and names this place as the one that may have a record for it.
    fn has_partners_here(&self, cx: &Context) -> bool {
        self.partners(cx).is_some_and(|it| Some(it.home) == self.home)
    }

    /// The acceptors without which an operator's word does not count. If the disk has come from
    /// elsewhere, the machine there may still vouch for its own copy.
    pub fn partners_if_moved(&self, cx: &Context) -> Vec<NodeId> {
        let moved = self.partners(cx).filter(|it| Some(it.home) != self.home);
        let moved = moved.filter(|_| !cx.settings.is_original_deleted);
        moved.map(|it| it.acceptors.clone()).unwrap_or_default()
    }
}

/// The machine's word for the disk, if that lacks nothing of the process that left the record.
pub(super) fn word_of_machine(disk: &Recovered, cx: &Context) -> Option<Vouch> {
    let (ResumeRecord { name, ballots, epoch, synced }, last) =
        (disk.resume.clone()?, disk.last_write?);
    // A copy of the disk on which another process has run may be longer, and still lack the write.
    let has_write = last.incarnation == synced.incarnation && last.ticket >= synced.ticket;
    // A voter may have acted on a change of membership or of log that never reached its disk.
    let on_disk = disk.membership.as_ref().map(|it| it.epoch).unwrap_or_default();
    let is_settled = on_disk == epoch && cx.membership.epoch == epoch && disk.log.is_some();
    let partners = disk.partners.as_ref()?.acceptors.clone();
    let word = Vouch { through: name, ballots, partners };
    (has_write && is_settled && disk.whole && disk.format.is_none()).then_some(word)
}

impl Acceptor {
    pub(super) fn resume(&mut self, word: Vouch, cx: &mut Context) {
        cx.note(Note::VotersResumed);
        tracing::info!("the disk has all that the last process acknowledged");
        (self.standing, self.vouch) = (Standing::Vouched, Some(word));
        self.resuming.is_machines_word = true;
        // The record that this process leaves needs a write of its own.
        self.ledger.record(Record::Whole);
    }

    /// Takes the voters that the leader hears from as its partners. While it hears from all, an election
    /// needs no word for this disk, so there are none, and an operator may vouch for a copy.
    pub(super) fn choose_partners(&mut self, voters: Vec<NodeId>, cx: &mut Context) {
        let (grid, epoch) = (&cx.membership.grid, cx.membership.epoch);
        let is_up = |node| voters.contains(&node);
        if self.voter_in().is_none() || !is_up(cx.me) || !grid.is_write_quorum(is_up) {
            return;
        }
        // Any write quorum will do, and the fewer partners it has, the fewer must stay up.
        let in_column = |node| is_up(node) && grid.column_of(node) == grid.column_of(cx.me);
        let is_partner = |&node: &NodeId| in_column(node) || !grid.is_write_quorum(in_column);
        let acceptors = voters.iter().copied().filter(is_partner).collect();
        let home = self.resuming.home.filter(|_| !grid.acceptors().all(is_up));
        let partners = home.map(|home| Partners { acceptors, epoch, home });
        // A peer that comes and goes must not use up the end of the disk's reserve.
        let has_room = !self.space.is_exhausted() || !self.resuming.has_partners_here(cx);
        if partners != self.resuming.partners && has_room {
            // Until the write is synced, a copy of the disk may have either set. So there is no record.
            self.resuming.partners = None;
            self.update_resume_record(cx);
            self.ledger.record(Record::Partners(partners.clone()));
            self.resuming.partners_write = self.ledger.flush(cx);
            self.resuming.partners = partners;
        }
    }

    /// The word on which it is believed, if that counts only together with partners.
    pub(super) fn word_with_partners(&self) -> Option<&Vouch> {
        self.vouch
            .as_ref()
            .filter(|it| self.standing == Standing::Vouched && !it.partners.is_empty())
    }

    /// The name for which the next process may be believed, and the ballots that have believed this one.
    fn word_to_leave(&self, cx: &Context) -> Option<(Ballot, Vec<Ballot>)> {
        if let Some(ballot) = self.voter_in() {
            // Where the disk is at home, an operator's word needs no partners. So no other place may
            // begin to keep a record.
            return self.resuming.has_partners_here(cx).then_some((self.name()?, vec![ballot]));
        }
        let word = self.word_with_partners().filter(|_| self.resuming.is_machines_word)?;
        Some((word.through, word.ballots.clone()))
    }

    /// Call it before any reply leaves that waited for the last synced write.
    pub(super) fn update_resume_record(&mut self, cx: &mut Context) {
        let Resuming { last_synced, partners_write, .. } = self.resuming;
        let has_partners = self.resuming.partners(cx).is_some() && last_synced >= partners_write;
        let word = has_partners.then(|| self.word_to_leave(cx)).flatten();
        let record = word.zip(last_synced).map(|((name, ballots), ticket)| ResumeRecord {
            name,
            ballots,
            epoch: cx.membership.epoch,
            synced: WriteId { incarnation: cx.incarnation, ticket },
        });
        if record != self.resuming.record {
            self.resuming.record.clone_from(&record);
            cx.effects.push(Effect::Resume(record));
        }
    }

    /// Tells an operator why a word for a moved folder may not be enough.
    pub(super) fn describe_partners(&self, cx: &Context) -> Option<String> {
        let word = self.word_with_partners().filter(|_| !self.resuming.is_machines_word)?;
        let others = word.partners.iter().filter(|&&node| node != cx.me);
        let names = others.map(|&node| cx.membership.name_of(node)).collect::<Vec<_>>().join(", ");
        Some(format!(
            "its folder was copied or moved from where it served with {names}, and could serve there \
             again. So the word for its disk counts only if they answer too. If they are gone for \
             good, delete the old folder, start this acceptor with --original-deleted, and vouch again"
        ))
    }
}
