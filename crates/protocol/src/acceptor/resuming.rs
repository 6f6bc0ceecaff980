//! Going on as a voter after a restart of the process alone.
//!
//! No disk can show that it is not an old one, but the machine's memory can. A voter keeps its name
//! and its last synced write there. If the next process finds that write on its disk, it has forgotten
//! nothing that was acknowledged. It then takes the name, and is as the old process would be after a
//! pause, but for one thing: it does not know which ballot lists it, and waits for a leader to say so.

use super::Acceptor;
use super::enrolment::Enrolment;
use crate::disk::{Record, Recovered, ResumeRecord, WriteId};
use crate::grid::Standing;
use crate::{Ballot, Context, Effect, Note};

/// The name that this process may take, if its disk lacks nothing of the voter that had it.
pub(super) fn name_to_resume(disk: &Recovered, cx: &Context) -> Option<Ballot> {
    let (ResumeRecord { name, epoch, synced }, last) = (disk.resume?, disk.last_write?);
    // A copy of the disk on which another process has run may be longer, and still lack the write.
    let has_write = last.incarnation == synced.incarnation && last.ticket >= synced.ticket;
    // A voter may have acted on a change of membership or of log that never reached its disk.
    let on_disk = disk.membership.as_ref().map(|it| it.epoch).unwrap_or_default();
    let is_settled = on_disk == epoch && cx.membership.epoch == epoch && disk.log.is_some();
    (has_write && is_settled && disk.whole && disk.format.is_none()).then_some(name)
}

impl Acceptor {
    pub(super) fn resume(&mut self, name: Ballot, cx: &mut Context) {
        cx.note(Note::VotersResumed);
        tracing::info!(
            "the disk has all that the last process acknowledged, so it is still a voter"
        );
        (self.standing, self.enrolment) = (Standing::Voter, Some(Enrolment { name, ballot: None }));
        // Its own record needs a write of its own, and no reply may leave before that is recorded.
        self.ledger.record(Record::Whole);
    }

    /// Call it before any reply leaves that waited for the last synced write.
    pub(super) fn update_resume_record(&mut self, cx: &mut Context) {
        let name = self.name().filter(|_| self.standing == Standing::Voter);
        let record = name.zip(self.last_synced).map(|(name, ticket)| ResumeRecord {
            name,
            epoch: cx.membership.epoch,
            synced: WriteId { incarnation: cx.incarnation, ticket },
        });
        if std::mem::replace(&mut self.resume_record, record) != record {
            cx.effects.push(Effect::Resume(record));
        }
    }
}
