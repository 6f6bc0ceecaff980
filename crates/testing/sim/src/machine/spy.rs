//! The real namespace, in a wrapper that reports all that it does and changes none of it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::ControlFlow;

use gridlog_machine::parts::{
    ChangeFeed, Costs, Parts, Reclaiming, Routing, Transactions, UnevenRepair,
};
use gridlog_machine::uneven::{Disputed, Duplicate, Items, NewIds, Unused};
use gridlog_machine::{Actions, Growth, Locks, Payload, Reading, Tally, Transaction, Voting};
use gridlog_metadata::Namespace;
use gridlog_metadata::api::{Op, Wanted, decode_command};
use gridlog_protocol::{Moment, Participants, PartitionId, Position, StateMachine};

use super::{Event, witness};

#[derive(Clone)]
pub struct Spy {
    partition: PartitionId,
    version: Version,
    namespace: Namespace,
}

/// Names one state of a partition, on all replicas alike.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Version {
    /// Where the last call was made. An abort is not told its position, and counts as part of the
    /// one before. That is sound, because it only releases what was reserved.
    pub position: Position,
    /// How many calls were made there.
    pub calls: u64,
}

pub enum TreeEvent {
    Ran(PartitionId, TreeExecution),
    Changed {
        partition: PartitionId,
        version: Version,
        copy: Box<Namespace>,
    },
    /// A query was answered at this log time.
    Read {
        log_ms: u64,
    },
    /// The command at this position has met a partition that may not grow.
    OutOfMemory(Position),
    /// A slow path that leaves no trace in any result.
    Note(&'static str),
}

/// A command and its result, which every replica of every participant must report alike.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TreeExecution {
    /// Without `growth`, in which the participants differ.
    pub at: Moment,
    pub command: Vec<u8>,
    pub result: Vec<u8>,
    /// What the change feed would say of it.
    pub change: Vec<u8>,
    pub participants: usize,
    pub votes: usize,
}

impl TreeEvent {
    pub fn name(&self) -> &'static str {
        match self {
            TreeEvent::Ran(_, run) if run.is_transaction() => "commits",
            TreeEvent::Ran(_, run) if run.at.commit > run.at.position => "writes_after_waiting",
            TreeEvent::Ran(..) => "writes_at_once",
            TreeEvent::Changed { .. } => "calls",
            TreeEvent::Read { .. } => "queries",
            TreeEvent::OutOfMemory(_) => "calls_out_of_memory",
            TreeEvent::Note(what) => what,
        }
    }
}

impl TreeExecution {
    pub fn is_transaction(&self) -> bool {
        self.votes > 0
    }
}

fn report(event: TreeEvent) {
    witness(Event::Tree(event));
}

impl Spy {
    fn on_called(&mut self, at: Option<Moment>) {
        if let Some(at) = at.filter(|at| at.growth != Growth::Allowed) {
            report(TreeEvent::OutOfMemory(at.position));
        }
        let position = at.map_or(self.version.position, |at| at.commit);
        let calls = if position == self.version.position { self.version.calls + 1 } else { 1 };
        self.version = Version { position, calls };
        let (partition, copy) = (self.partition, Box::new(self.namespace.clone()));
        report(TreeEvent::Changed { partition, version: self.version, copy });
    }

    fn on_ran(&mut self, at: Moment, command: &[u8], result: &[u8], of: Option<&Transaction<'_>>) {
        self.on_called(Some(at));
        let (participants, votes) = of.map_or((1, 0), |it| (it.participants.len(), it.votes.len()));
        let mut change = Vec::new();
        self.namespace.describe_change(command, result, &mut change);
        let (at, command, result) =
            (Moment { growth: Growth::Allowed, ..at }, command.into(), result.into());
        let run = TreeExecution { at, command, result, change, participants, votes };
        report(TreeEvent::Ran(self.partition, run));
    }
}

// A method that fell back on the trait's default would hide the namespace's own from every seed.
#[deny(clippy::missing_trait_methods)]
impl StateMachine for Spy {
    const NAME: &str = "spy";
    const VERSION: u32 = 1;
    const AUDITS_WHILE_WRITING: bool = Namespace::AUDITS_WHILE_WRITING;
    const PARTS: Parts<Self> = Parts::NONE
        .with_transactions()
        .with_feed()
        .with_costs()
        .with_reclaiming()
        .with_routing()
        .with_uneven_repair();

    fn restores(version: u32) -> bool {
        version == Self::VERSION
    }

    fn new(partition: PartitionId) -> Spy {
        Spy { partition, version: Version::default(), namespace: Namespace::new(partition) }
    }

    fn apply(&mut self, at: Moment, command: &[u8], result: &mut Vec<u8>) {
        let start = result.len();
        self.namespace.apply(at, command, result);
        self.on_ran(at, command, &result[start..], None);
    }

    fn read(&self, log_ms: u64, query: &[u8], result: &mut Vec<u8>) {
        report(TreeEvent::Read { log_ms });
        self.namespace.read(log_ms, query, result);
    }

    fn read_all(
        readings: &[Reading<'_, Spy>],
        answer: impl FnMut(usize, &[u8]) -> ControlFlow<()>,
    ) {
        let mut inner = Vec::new();
        for &Reading { machine, log_ms, query } in readings {
            report(TreeEvent::Read { log_ms });
            inner.push(Reading { machine: &machine.namespace, log_ms, query });
        }
        Namespace::read_all(&inner, answer);
    }

    fn prefetch(upcoming: &[(&Spy, &[u8])]) {
        let inner = upcoming.iter().map(|&(spy, request)| (&spy.namespace, request));
        Namespace::prefetch(&inner.collect::<Vec<_>>());
    }

    fn digest(&self) -> u64 {
        self.namespace.digest()
    }

    fn audit(&self) -> Result<(), String> {
        self.namespace.audit()
    }

    fn size_bytes(&self) -> u64 {
        self.namespace.size_bytes()
    }

    fn checkpoint(&self, to: &mut dyn io::Write) -> io::Result<()> {
        self.clone().into_checkpoint(to)
    }

    fn into_checkpoint(self, to: &mut dyn io::Write) -> io::Result<()> {
        to.write_all(&self.version.position.0.to_le_bytes())?;
        to.write_all(&self.version.calls.to_le_bytes())?;
        self.namespace.into_checkpoint(to)
    }

    fn restore(partition: PartitionId, from: &mut dyn io::BufRead) -> io::Result<Spy> {
        let mut number = || {
            let mut bytes = [0; 8];
            from.read_exact(&mut bytes).map(|()| u64::from_le_bytes(bytes))
        };
        let version = Version { position: Position(number()?), calls: number()? };
        Ok(Spy { partition, version, namespace: Namespace::restore(partition, from)? })
    }
}

#[deny(clippy::missing_trait_methods)]
impl Transactions for Spy {
    fn locks(command: &[u8], is_transaction: bool, locks: &mut Locks) {
        Namespace::locks(command, is_transaction, locks);
    }

    fn would_fail(&self, at: Moment, command: &[u8], is_transaction: bool) -> bool {
        self.namespace.would_fail(at, command, is_transaction)
    }

    fn vote(&mut self, at: Moment, transaction: &Transaction<'_>, actions: &mut Actions) -> Voting {
        let (partition, is_later_vote) = (self.partition, !transaction.votes.is_empty());
        witness(Event::Asked { partition, transaction: transaction.position, is_later_vote });
        let voting = self.namespace.vote(at, transaction, actions);
        self.on_called(Some(at));
        match voting {
            Voting::Cast(_) | Voting::Abort => {}
            Voting::Wait => report(TreeEvent::Note("votes_that_waited_for_a_count")),
            Voting::Answer(_) => {
                report(TreeEvent::Note("answers_from_a_count"));
                witness(Event::Aborted { partition, transaction: transaction.position });
            }
        }
        voting
    }

    fn summarize(transaction: &Transaction<'_>) -> Vec<u8> {
        Namespace::summarize(transaction)
    }

    fn tally(at: Moment, transaction: &Transaction<'_>) -> Tally {
        Namespace::tally(at, transaction)
    }

    fn commit(
        &mut self,
        at: Moment,
        transaction: &Transaction<'_>,
        result: &mut Vec<u8>,
        actions: &mut Actions,
    ) {
        let start = result.len();
        self.namespace.commit(at, transaction, result, actions);
        self.on_ran(at, transaction.command, &result[start..], Some(transaction));
        let Some(last) = transaction.votes.last() else { return };
        let Payload { growth_bytes, private } = Namespace::payload_of(&last.bytes);
        if growth_bytes > 0 {
            report(TreeEvent::Note("commits_at_a_payload"));
        }
        if private.is_some_and(|(_, start)| start == last.bytes.len()) {
            report(TreeEvent::Note("commits_without_the_private_part"));
        }
    }

    fn abort(&mut self, transaction: &Transaction<'_>, actions: &mut Actions) {
        self.namespace.abort(transaction, actions);
        self.on_called(None);
        witness(Event::Aborted { partition: self.partition, transaction: transaction.position });
    }

    fn on_message(
        &mut self,
        at: Moment,
        from: PartitionId,
        to: &[PartitionId],
        message: &[u8],
        actions: &mut Actions,
    ) {
        self.namespace.on_message(at, from, to, message, actions);
        self.on_called(Some(at));
        report(TreeEvent::Note("messages_received"));
    }
}

#[deny(clippy::missing_trait_methods)]
impl ChangeFeed for Spy {
    fn describe_change(&self, command: &[u8], result: &[u8], change: &mut Vec<u8>) {
        self.namespace.describe_change(command, result, change);
    }

    fn topics(&self, here: PartitionId, command: &[u8]) -> Participants {
        self.namespace.topics(here, command)
    }

    fn subtopic_of_command(command: &[u8], topic: PartitionId) -> u32 {
        Namespace::subtopic_of_command(command, topic)
    }

    fn subtopic_of_filter(filter: &[u8]) -> u32 {
        Namespace::subtopic_of_filter(filter)
    }

    fn spread_until(&self, filter: &[u8]) -> Position {
        self.namespace.spread_until(filter)
    }

    fn show_change(filter: &[u8], change: &[u8], shown: &mut Vec<u8>) {
        Namespace::show_change(filter, change, shown);
    }
}

#[deny(clippy::missing_trait_methods)]
impl Costs for Spy {
    fn payload_of(vote: &[u8]) -> Payload {
        Namespace::payload_of(vote)
    }

    fn extra_footprint(command: &[u8]) -> usize {
        Namespace::extra_footprint(command)
    }

    fn extra_work(vote: &[u8]) -> usize {
        Namespace::extra_work(vote)
    }

    fn lookups(query: &[u8]) -> usize {
        Namespace::lookups(query)
    }

    fn second_account_of(command: &[u8]) -> Option<PartitionId> {
        Namespace::second_account_of(command)
    }

    fn account_in(
        format: gridlog_protocol::LogFormat,
        here: PartitionId,
        command: &[u8],
    ) -> PartitionId {
        Namespace::account_in(format, here, command)
    }

    fn account_of(here: PartitionId, command: &[u8]) -> PartitionId {
        Namespace::account_of(here, command)
    }

    fn bytes_of_other_accounts(&self) -> Vec<(PartitionId, u64)> {
        self.namespace.bytes_of_other_accounts()
    }

    fn reserved_bytes(&self) -> Vec<(PartitionId, u64)> {
        self.namespace.reserved_bytes()
    }
}

#[deny(clippy::missing_trait_methods)]
impl Reclaiming for Spy {
    fn is_dormant(&self) -> bool {
        self.namespace.is_dormant()
    }

    fn compact(&mut self, cursor: &[u8], budget_bytes: &mut u64) -> Option<Vec<u8>> {
        self.namespace.compact(cursor, budget_bytes)
    }
}

#[deny(clippy::missing_trait_methods)]
impl Routing for Spy {
    fn is_stored(command: &[u8], result: &[u8]) -> bool {
        Namespace::is_stored(command, result)
    }

    fn on_behalf_of(command: &[u8]) -> Option<u64> {
        Namespace::on_behalf_of(command)
    }

    fn read_part(&self, log_ms: u64, query: &[u8], result: &mut Vec<u8>) {
        report(TreeEvent::Read { log_ms });
        report(TreeEvent::Note(match decode_command(query) {
            Ok((Op::ListPart { wanted: Wanted::Counts, .. }, _)) => "page_parts_counted",
            Ok((Op::ListPart { .. }, _)) => "page_parts_limited_by_counts",
            _ => "page_parts",
        }));
        self.namespace.read_part(log_ms, query, result);
    }

    fn has_routes(&self) -> bool {
        self.namespace.has_routes()
    }
}

#[deny(clippy::missing_trait_methods)]
impl UnevenRepair for Spy {
    fn add_shared_state(&self, totals: &mut BTreeMap<String, u64>) {
        self.namespace.add_shared_state(totals);
    }

    fn reconcile(&mut self, disputed: &BTreeSet<String>) {
        self.namespace.reconcile(disputed);
    }

    fn claims(&self) -> Option<Vec<u8>> {
        self.namespace.claims()
    }

    fn settle_claims(&mut self, claims: &[Vec<u8>], unused: &mut Unused) {
        self.namespace.settle_claims(claims, unused);
    }

    fn add_unique_ids(&self, ids: &mut Vec<(u64, u64)>) {
        self.namespace.add_unique_ids(ids);
    }

    fn replace_ids(&mut self, new_ids: &NewIds) {
        self.namespace.replace_ids(new_ids);
    }

    fn items(&self) -> Vec<Items> {
        self.namespace.items()
    }

    fn resolve_duplicates(&mut self, duplicates: &[Duplicate], report: &mut Disputed) {
        self.namespace.resolve_duplicates(duplicates, report);
    }
}
