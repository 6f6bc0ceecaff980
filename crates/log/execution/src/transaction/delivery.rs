//! A lane's part in transactions. It takes their records to the recipients that it runs, and finds
//! the records that its partitions are still waiting to see in the log.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gridlog_machine::Participants;
use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::wire::value::Command;
use gridlog_protocol::{LogFormat, NodeId, PartitionId, Position, Slot, StateMachine};

use super::footprints::{Admission, Claim, pair_of};
use super::outbox::Submission;
use super::queued::{Kind, Queued, Stage};
use super::timeout::Timeout;
use crate::Output;
use crate::lane::Lane;
use crate::migration::pending::Record;
use crate::output::Sink;
use crate::partition::{Partition, RecordContext};

/// A lane repeats about this much at most at one time. What is left out waits for the next. Large
/// votes may be held back, so each tenant's have a limit of their own, and crowd out nothing else.
const MAX_REPEATED_BYTES: u64 = 4 << 20;

impl<S: StateMachine> Lane<S> {
    /// Passes a transaction to those of `recipients` that this lane runs. The checks here use only
    /// the global state, so all participants pass or fail them alike, and need not say so.
    pub(crate) fn apply_transaction(
        &mut self,
        recipients: impl Iterator<Item = PartitionId>,
        (participants, command): (&Participants, &Command<'_>),
        position: Position,
        responder: NodeId,
        sink: &mut Sink<'_>,
    ) {
        let Some(&first) = participants.first() else { return };
        // Before format 5, a machine without transactions committed them with no effect.
        let is_offered = S::PARTS.transactions.is_named || self.global.format() < LogFormat::V5;
        let is_valid = is_offered && participants.is_valid();
        let Admission { full, releaser } = match is_valid {
            true => self.count_footprint(participants, command, position),
            false => Admission::default(),
        };
        let has_room = |lane: &Self, id| !full.contains(&pair_of(lane.global.placement(), id));
        let mut shared_command = None;
        for id in recipients {
            if !self.takes_records_for(id) || !participants.contains(&id) {
                continue;
            }
            let answering = &mut sink.muted_unless(id == first && self.owns(id));
            if !is_valid {
                answering.refuse(responder, command.reply_to, Refusal::Invalid);
            } else if !full.is_empty() && !has_room(self, id) {
                answering.refuse(responder, command.reply_to, Refusal::Again);
            } else if let Some(arrival) =
                self.receive(id, first, command, position, responder, answering)
            {
                let bytes = shared_command.get_or_insert_with(|| Arc::from(command.bytes));
                let record = Record::Transaction {
                    arrival,
                    command: Arc::clone(bytes),
                    participants: participants.clone(),
                    is_releaser: releaser == Some(id),
                };
                self.deliver(id, record, &mut sink.muted_unless(self.owns(id)));
            }
        }
        // A refusal leaves no trace, so this is submitted only once. If it is lost, those that had
        // room wait for their timeout.
        if self.speaks_for_shard()
            && !full.is_empty()
            && participants.iter().any(|&id| has_room(self, id))
        {
            sink.submit(|| Submission::abort(participants, position));
        }
    }

    /// Enters a transaction in the shard's [footprints](super::footprints). One whose session refuses
    /// it takes no room.
    fn count_footprint(
        &mut self,
        participants: &Participants,
        command: &Command<'_>,
        position: Position,
    ) -> Admission {
        let (log_ms, command_bytes) = (self.global.log_ms(), command.bytes.len());
        if self.global.sessions.judge_for::<S>(command, participants[0], log_ms).is_err() {
            return Admission::default();
        }
        let (tenant, extra_bytes) =
            (command.principal, (S::PARTS.costs.extra_footprint)(command.bytes));
        let claim = Claim { position, log_ms, tenant, participants, command_bytes, extra_bytes };
        self.global.admit(self.config.shard, &claim)
    }

    /// One lane submits the records that come from the global state.
    fn speaks_for_shard(&self) -> bool {
        self.config.index == 0
    }

    /// Whether this lane waits for an abort that will free room for transactions.
    pub(crate) fn has_footprints(&self) -> bool {
        self.speaks_for_shard() && self.global.footprints().is_some_and(|it| !it.is_empty())
    }

    /// Passes a vote, an abort or a message to those of `recipients` that this lane runs.
    pub(crate) fn apply_submitted<'a>(
        &mut self,
        recipients: impl Iterator<Item = PartitionId>,
        position: Position,
        record: impl Fn(RecordContext) -> Record<'a>,
        sink: &mut Sink<'_>,
    ) {
        for id in recipients {
            if self.takes_records_for(id) {
                let holder = self.global.placement().shard_of(id);
                let at = self.global.moment(holder, id, (|| id, || None), position, 1);
                let (slot, watched) = (self.global.slot(), !self.global.watches.is_empty());
                let record = record(RecordContext { slot, at, watched });
                // A shard that only follows a partition leaves the talking to the one that holds it.
                self.deliver(id, record, &mut sink.muted_unless(holder == self.config.shard));
                self.free_if_empty(id);
            }
        }
    }

    /// Frees a partition that was in memory only for a transaction. Until the next sweep, clients
    /// could make tens of thousands of those, which nothing would count.
    fn free_if_empty(&mut self, id: PartitionId) {
        let Some(partition) = self.partitions.get_mut(&id) else { return };
        if partition.is_unsettled() || partition.machine.digest() != 0 {
            return;
        }
        partition.ledger.queue = None;
        if let Some(vacancy) = partition.as_vacancy() {
            self.partitions.swap_remove(&id);
            self.vacancies.insert(id, vacancy);
        }
    }

    fn takes_records_for(&self, id: PartitionId) -> bool {
        self.runs(id) && self.sees(id)
    }

    /// Outputs again the records that were made in or before the slot `through` and are not in the
    /// log yet, and an abort for each transaction that has timed out. Every replica should call this
    /// periodically for as long as [`Output::take_has_unsettled`] says so. `log_delay` is how long
    /// the log now takes to choose a value.
    pub fn repeat_submissions(&self, through: Slot, log_delay: Duration, out: &mut Output) {
        let timeout = Timeout::new(self.global.log_ms(), log_delay);
        let mut repeated = BTreeMap::<_, u64>::new();
        let unsettled = self.partitions.iter().filter(|(_, partition)| partition.is_unsettled());
        for (_, partition) in unsettled.filter(|&(&id, _)| self.is_live(id)) {
            out.has_unsettled = true;
            let late = partition.late_submissions(through, timeout);
            out.submissions.extend(late.filter(|submission| {
                let bytes =
                    repeated.entry(submission.large_vote().map(|it| it.tenant)).or_default();
                let had_room = *bytes < MAX_REPEATED_BYTES;
                *bytes += submission.size_bytes();
                had_room
            }));
        }
        if let Some(footprints) = self.global.footprints().filter(|_| self.has_footprints()) {
            out.has_unsettled = true;
            out.submissions.extend(footprints.late_aborts(timeout));
        }
    }
}

impl<S: StateMachine> Partition<S> {
    fn late_submissions(
        &self,
        through: Slot,
        timeout: Timeout,
    ) -> impl Iterator<Item = Submission> {
        let late = self.ledger.outbox.checked().filter(move |(slot, _)| *slot <= through);
        let votes =
            self.queued().filter_map(move |queued| queued.late_record::<S>(through, timeout));
        votes.chain(late.map(|(_, submission)| submission.clone()))
    }
}

impl Queued {
    fn late_record<S: StateMachine>(&self, through: Slot, timeout: Timeout) -> Option<Submission> {
        let has_timed_out = self.kind == Kind::Transaction
            && timeout.has_passed(self.arrival.at.log_ms, self.turn());
        match &self.stage {
            _ if has_timed_out || self.wants_abort => Some(self.abort_record()),
            Stage::Cast { vote, at } if at.slot <= through => {
                Some(self.vote_record::<S>(vote.checked(), at.log_ms))
            }
            _ => None,
        }
    }
}
