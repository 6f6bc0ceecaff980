//! Going on without a peer that is down, after a restart of the process alone.
//!
//! No disk can show that it is not an old one, but the machine's memory can. A voter keeps its name
//! and its last synced write there. If the next process finds that write on its disk, the machine
//! vouches for the disk as an operator would. An election must still admit that process.
//!
//! A folder can be copied, and a virtual machine's memory can be restored, so one voter may have several
//! such successors. They all know the same [`Partners`], and each is believed only by an election that
//! all the partners take part in, whether a machine or an operator vouches for it. So the election of one
//! successor finds that of any earlier one.
//! `journal/bugs/moved-folder-resumes-on-its-old-machine.md` has the argument.

use super::Acceptor;
use crate::disk::{Partners, Record, Recovered, ResumeRecord, WriteId};
use crate::grid::Standing;
use crate::wire::message::Vouch;
use crate::{Ballot, Context, Effect, NodeId, Note, Ticket};

#[derive(Default)]
pub(super) struct Resuming {
    /// Whether the driver can keep a record.
    can_keep_record: bool,
    /// The operator's word that no copy of this disk, and no saved image of this machine, will ever start.
    pub is_only_copy: bool,
    /// The folder is a copy on which no process has yet caught up. `trust_disks` ignores that.
    pub is_copied: bool,
    /// The last that were recorded on this disk, and the write that did so if it was this process's.
    partners: Option<Partners>,
    partners_write: Option<Ticket>,
    /// This incarnation's last write that is known to be on disk.
    pub last_synced: Option<Ticket>,
    /// The last write on the disk when this process started.
    found_write: Option<WriteId>,
    /// What the driver keeps.
    record: Option<ResumeRecord>,
    /// Whether the acceptor's [`Vouch`] is its machine's, and not an operator's.
    pub is_machines_word: bool,
}

impl Resuming {
    pub fn new(disk: &Recovered, cx: &Context) -> Resuming {
        Resuming {
            can_keep_record: disk.can_keep_record,
            is_only_copy: cx.settings.is_only_copy,
            is_copied: cx.settings.is_folder_copied && !cx.settings.trust_disks,
            partners: disk.partners.clone(),
            found_write: disk.last_write,
            record: disk.resume.clone(),
            ..Resuming::default()
        }
    }

    fn partners(&self, cx: &Context) -> Option<&Partners> {
        self.partners.as_ref().filter(|it| it.epoch == cx.membership.epoch)
    }

    /// Whether the disk names partners, or may still do so because their last change is not yet synced.
    pub fn may_have_partners(&self, cx: &Context) -> bool {
        self.partners(cx).is_some() || !self.are_partners_synced()
    }

    pub fn are_partners_synced(&self) -> bool {
        self.last_synced >= self.partners_write
    }

    /// The acceptors without which an operator's word does not count. A machine may still vouch for a copy
    /// of this disk: the one that the folder came from, or this one after it is restored with its memory.
    ///
    /// The original of a copied folder that has no partners could be vouched for with any peer. So every
    /// peer of the column must learn of the copy's election.
    pub fn partners_of_operators_word(&self, cx: &Context) -> Vec<NodeId> {
        let grid = &cx.membership.grid;
        match (self.partners(cx), grid.column_of(cx.me)) {
            _ if self.is_only_copy => Vec::new(),
            (Some(partners), _) => partners.acceptors.clone(),
            (None, Some(column)) if self.is_copied => grid.columns[column].clone(),
            (None, _) => Vec::new(),
        }
    }
}

/// The machine's word for the disk, if that lacks nothing of the process that left the record.
pub(super) fn word_of_machine(disk: &Recovered, cx: &Context) -> Option<Vouch> {
    let (ResumeRecord { name, ballots, epoch, synced, first_writer }, last) =
        (disk.resume.clone()?, disk.last_write?);
    // A copy of the disk on which another process has run may be longer, and still lack the write.
    let has_write = last.incarnation == synced.incarnation && last.ticket >= synced.ticket;
    let has_write = has_write || first_writer == Some(last.incarnation);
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
        // Every reply that waits for the disk then waits for a record with a write of this process's own.
        self.ledger.record(Record::Whole);
    }

    /// Takes the voters that the leader hears from as its partners. While it hears from all, an election
    /// needs no word for this disk, so there are none, and an operator's word counts with any peer. Nor
    /// are there any with `trust_disks`, which needs no record.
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
        let needs_record = !grid.acceptors().all(is_up) && !cx.settings.trust_disks;
        let partners = (needs_record && self.resuming.can_keep_record)
            .then(|| Partners::new(acceptors, epoch));
        // A peer that comes and goes must not use up the end of the disk's reserve. With `trust_disks`
        // there is only one write, which gives up the partners.
        let has_room = !self.space.is_exhausted() || self.resuming.partners(cx).is_none();
        if partners != self.resuming.partners && (has_room || cx.settings.trust_disks) {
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
    fn word_to_leave(&self) -> Option<(Ballot, Vec<Ballot>)> {
        if let Some(ballot) = self.voter_in() {
            return Some((self.name()?, vec![ballot]));
        }
        let word = self.word_with_partners().filter(|_| self.resuming.is_machines_word)?;
        Some((word.through, word.ballots.clone()))
    }

    /// Call it before any reply leaves that waited for the last synced write.
    pub(super) fn update_resume_record(&mut self, cx: &mut Context) {
        let Resuming { last_synced, partners_write, .. } = self.resuming;
        let has_partners = self.resuming.partners(cx).is_some() && last_synced >= partners_write;
        let word = has_partners.then(|| self.word_to_leave()).flatten();
        let own_write = last_synced.map(|ticket| WriteId { incarnation: cx.incarnation, ticket });
        let synced = own_write.or(self.resuming.found_write);
        let record = word.zip(synced).map(|((name, ballots), synced)| ResumeRecord {
            name,
            ballots,
            epoch: cx.membership.epoch,
            synced,
            first_writer: own_write.is_none().then_some(cx.incarnation),
        });
        if record != self.resuming.record {
            self.resuming.record.clone_from(&record);
            cx.effects.push(Effect::Resume(record));
        }
    }

    /// Tells an operator why a word may not be enough, and what to do then.
    pub(super) fn describe_partners(&self, cx: &Context) -> Option<String> {
        let word = self.word_with_partners().filter(|_| !self.resuming.is_machines_word)?;
        let others = word.partners.iter().filter(|&&node| node != cx.me);
        let names = others.map(|&node| cx.membership.name_of(node)).collect::<Vec<_>>().join(", ");
        let me = cx.membership.name_of(cx.me);
        Some(match self.resuming.partners(cx) {
            Some(_) => format!(
                "it last served with {names}, and a copy of its folder or a saved image of its machine \
                 could do so again. So the word for its disk counts only if they answer too. If they are \
                 gone for good, make sure that no such copy or image is ever started, and run \
                 `gridlog vouch --only-copy {me}`"
            ),
            None => format!(
                "its folder has been copied or moved since it last voted, and the original could serve \
                 too. So the word for its disk counts only if {names} answer. If one is gone for good, \
                 delete the original and every other copy, and run `gridlog vouch --only-copy {me}`"
            ),
        })
    }
}
