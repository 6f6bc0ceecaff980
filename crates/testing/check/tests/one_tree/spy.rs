//! The real namespace, in a wrapper that reports where each command takes effect.
//!
//! Two clients may send the same bytes, so the test puts the number of its operation in front of
//! every command. The wrapper takes that off again. It also stands in for the replicas' memory
//! reports, by telling some partitions at some times that they may not grow.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::ControlFlow;

use gridlog_machine::parts::{ChangeFeed, Costs, Parts, Routing, Transactions, UnevenRepair};
use gridlog_machine::uneven::{Disputed, Duplicate, Items, NewIds, Unused};
use gridlog_machine::{
    Actions, Growth, Locks, Moment, Participants, PartitionId, Position, Reading, StateMachine,
    Tally, Transaction, Voting,
};
use gridlog_metadata::Namespace;

/// The number of an operation. The repeats of an anchored write share one.
pub type OperationId = u32;

/// A query that hands the test a copy of the partition.
pub const INSPECT: &[u8] = b"\x7finspect";

#[derive(Clone)]
pub struct Spy(PartitionId, Namespace);

/// One partition's result for a command.
#[derive(Clone, Debug)]
pub struct Execution {
    pub at: Moment,
    pub operation: OperationId,
    pub command: Vec<u8>,
    pub result: Vec<u8>,
    /// How many partitions must report it.
    pub participants: usize,
    /// How many votes followed the first ones.
    pub later_votes: usize,
    pub is_transaction: bool,
}

/// What the partitions have reported since the test last looked.
#[derive(Default)]
pub struct Reports {
    pub executions: Vec<Execution>,
    pub copies: Vec<Namespace>,
    /// Slow paths that leave no trace in a result.
    pub events: Vec<&'static str>,
}

thread_local! {
    static REPORTS: RefCell<Reports> = RefCell::default();
    pub static IS_SHORT_OF_MEMORY: Cell<bool> = const { Cell::new(false) };
}

impl Spy {
    /// In a run that is short of memory, each partition is stopped for 20 ms in every 100.
    fn adjust(&self, at: Moment) -> Moment {
        let is_stopped = (at.log_ms + u64::from(self.0.0)) % 100 < 20 && IS_SHORT_OF_MEMORY.get();
        if is_stopped { Moment { growth: Growth::Stopped, ..at } } else { at }
    }
}

pub fn take_reports() -> Reports {
    REPORTS.take()
}

pub fn numbered(operation: OperationId, command: &[u8]) -> Vec<u8> {
    [&operation.to_le_bytes(), command].concat()
}

fn split(command: &[u8]) -> (OperationId, &[u8]) {
    let (number, command) = command.split_first_chunk().expect("every command is numbered");
    (OperationId::from_le_bytes(*number), command)
}

fn inner<'a>(transaction: &Transaction<'a>) -> Transaction<'a> {
    Transaction { command: split(transaction.command).1, ..*transaction }
}

fn note(event: &'static str) {
    REPORTS.with_borrow_mut(|reports| reports.events.push(event));
}

fn report(at: Moment, command: &[u8], result: &[u8], transaction: Option<&Transaction<'_>>) {
    let (operation, command) = split(command);
    let participants = transaction.map_or(1, |it| it.participants.len());
    let execution = Execution {
        at,
        operation,
        command: command.into(),
        result: result.into(),
        participants,
        later_votes: transaction.map_or(0, |it| it.votes.len() - participants),
        is_transaction: transaction.is_some(),
    };
    REPORTS.with_borrow_mut(|reports| reports.executions.push(execution));
}

// A method that fell back on the trait's default would hide the namespace's own from every test.
#[deny(clippy::missing_trait_methods)]
impl StateMachine for Spy {
    const NAME: &str = Namespace::NAME;
    const VERSION: u32 = Namespace::VERSION;
    const PARTS: Parts<Self> = Parts::NONE
        .with_transactions()
        .with_feed()
        .with_costs()
        .with_routing()
        .with_uneven_repair();

    fn restores(version: u32) -> bool {
        Namespace::restores(version)
    }

    fn new(partition: PartitionId) -> Spy {
        Spy(partition, Namespace::new(partition))
    }

    fn apply(&mut self, at: Moment, command: &[u8], result: &mut Vec<u8>) {
        let start = result.len();
        self.1.apply(self.adjust(at), split(command).1, result);
        report(at, command, &result[start..], None);
    }

    fn read(&self, log_ms: u64, query: &[u8], result: &mut Vec<u8>) {
        if query == INSPECT {
            return REPORTS.with_borrow_mut(|it| it.copies.push(self.1.clone()));
        }
        // The fast path, which answers groups of queries, must agree with the plain one.
        let start = result.len();
        self.1.read(log_ms, query, result);
        Namespace::read_all(&[Reading { machine: &self.1, log_ms, query }], |_, fast| {
            assert_eq!(
                fast,
                &result[start..],
                "{:?}",
                gridlog_metadata::api::decode_command(query)
            );
            ControlFlow::Continue(())
        });
    }

    /// Goes through [`read`](Self::read), which runs both of the namespace's paths.
    fn read_all(
        readings: &[Reading<'_, Spy>],
        mut answer: impl FnMut(usize, &[u8]) -> ControlFlow<()>,
    ) {
        _ = readings.iter().enumerate().try_for_each(|(index, reading)| {
            let mut result = Vec::new();
            reading.machine.read(reading.log_ms, reading.query, &mut result);
            answer(index, &result)
        });
    }

    /// Only commands arrive here, because [`read_all`](Self::read_all) does not announce queries.
    fn prefetch(upcoming: &[(&Spy, &[u8])]) {
        let inner = upcoming.iter().map(|&(spy, command)| (&spy.1, split(command).1));
        Namespace::prefetch(&inner.collect::<Vec<_>>());
    }

    fn digest(&self) -> u64 {
        self.1.digest()
    }

    fn audit(&self) -> Result<(), String> {
        self.1.audit()
    }

    fn size_bytes(&self) -> u64 {
        self.1.size_bytes()
    }

    fn checkpoint(&self, to: &mut dyn io::Write) -> io::Result<()> {
        self.1.checkpoint(to)
    }

    fn into_checkpoint(self, to: &mut dyn io::Write) -> io::Result<()> {
        self.1.into_checkpoint(to)
    }

    fn restore(partition: PartitionId, from: &mut dyn io::BufRead) -> io::Result<Spy> {
        Ok(Spy(partition, Namespace::restore(partition, from)?))
    }
}

#[deny(clippy::missing_trait_methods)]
impl Transactions for Spy {
    fn locks(command: &[u8], is_transaction: bool, locks: &mut Locks) {
        Namespace::locks(split(command).1, is_transaction, locks);
    }

    fn would_fail(&self, at: Moment, command: &[u8], is_transaction: bool) -> bool {
        self.1.would_fail(self.adjust(at), split(command).1, is_transaction)
    }

    fn vote(&mut self, at: Moment, transaction: &Transaction<'_>, actions: &mut Actions) -> Voting {
        let voting = self.1.vote(self.adjust(at), &inner(transaction), actions);
        match voting {
            Voting::Cast(_) => {}
            Voting::Abort => note("a vote to abort"),
            Voting::Wait => note("a vote that waits"),
            Voting::Answer(_) => note("an answer without a vote"),
        }
        voting
    }

    fn summarize(transaction: &Transaction<'_>) -> Vec<u8> {
        Namespace::summarize(&inner(transaction))
    }

    fn tally(at: Moment, transaction: &Transaction<'_>) -> Tally {
        Namespace::tally(at, &inner(transaction))
    }

    fn commit(
        &mut self,
        at: Moment,
        transaction: &Transaction<'_>,
        result: &mut Vec<u8>,
        actions: &mut Actions,
    ) {
        let start = result.len();
        self.1.commit(self.adjust(at), &inner(transaction), result, actions);
        report(at, transaction.command, &result[start..], Some(transaction));
    }

    fn abort(&mut self, transaction: &Transaction<'_>, actions: &mut Actions) {
        note("an abort");
        self.1.abort(&inner(transaction), actions);
    }

    fn on_message(
        &mut self,
        at: Moment,
        from: PartitionId,
        to: &[PartitionId],
        message: &[u8],
        actions: &mut Actions,
    ) {
        note("a message");
        self.1.on_message(self.adjust(at), from, to, message, actions);
    }
}

#[deny(clippy::missing_trait_methods)]
impl ChangeFeed for Spy {
    fn describe_change(&self, command: &[u8], result: &[u8], change: &mut Vec<u8>) {
        self.1.describe_change(split(command).1, result, change);
    }

    fn topics(&self, here: PartitionId, command: &[u8]) -> Participants {
        self.1.topics(here, split(command).1)
    }

    fn subtopic_of_command(command: &[u8], topic: PartitionId) -> u32 {
        Namespace::subtopic_of_command(split(command).1, topic)
    }

    fn subtopic_of_filter(filter: &[u8]) -> u32 {
        Namespace::subtopic_of_filter(filter)
    }

    fn spread_until(&self, filter: &[u8]) -> Position {
        self.1.spread_until(filter)
    }

    fn show_change(filter: &[u8], change: &[u8], shown: &mut Vec<u8>) {
        Namespace::show_change(filter, change, shown);
    }
}

#[deny(clippy::missing_trait_methods)]
impl Costs for Spy {
    fn lookups(query: &[u8]) -> usize {
        Namespace::lookups(query)
    }

    fn payload_of(vote: &[u8]) -> gridlog_machine::Payload {
        Namespace::payload_of(vote)
    }

    fn extra_footprint(command: &[u8]) -> usize {
        Namespace::extra_footprint(command)
    }

    fn extra_work(vote: &[u8]) -> usize {
        Namespace::extra_work(vote)
    }

    fn second_account_of(command: &[u8]) -> Option<PartitionId> {
        Namespace::second_account_of(split(command).1)
    }

    fn account_of(here: PartitionId, command: &[u8]) -> PartitionId {
        Namespace::account_of(here, split(command).1)
    }

    fn account_in(
        format: gridlog_machine::LogFormat,
        here: PartitionId,
        command: &[u8],
    ) -> PartitionId {
        Namespace::account_in(format, here, split(command).1)
    }

    fn bytes_of_other_accounts(&self) -> Vec<(PartitionId, u64)> {
        self.1.bytes_of_other_accounts()
    }

    fn reserved_bytes(&self) -> Vec<(PartitionId, u64)> {
        self.1.reserved_bytes()
    }
}

#[deny(clippy::missing_trait_methods)]
impl Routing for Spy {
    fn is_stored(command: &[u8], result: &[u8]) -> bool {
        Namespace::is_stored(split(command).1, result)
    }

    fn on_behalf_of(command: &[u8]) -> Option<u64> {
        Namespace::on_behalf_of(split(command).1)
    }

    fn read_part(&self, log_ms: u64, query: &[u8], result: &mut Vec<u8>) {
        self.1.read_part(log_ms, query, result);
    }

    fn has_routes(&self) -> bool {
        self.1.has_routes()
    }
}

#[deny(clippy::missing_trait_methods)]
impl UnevenRepair for Spy {
    fn add_shared_state(&self, totals: &mut BTreeMap<String, u64>) {
        self.1.add_shared_state(totals);
    }

    fn reconcile(&mut self, disputed: &BTreeSet<String>) {
        self.1.reconcile(disputed);
    }

    fn claims(&self) -> Option<Vec<u8>> {
        self.1.claims()
    }

    fn settle_claims(&mut self, claims: &[Vec<u8>], unused: &mut Unused) {
        self.1.settle_claims(claims, unused);
    }

    fn add_unique_ids(&self, ids: &mut Vec<(u64, u64)>) {
        self.1.add_unique_ids(ids);
    }

    fn replace_ids(&mut self, new_ids: &NewIds) {
        self.1.replace_ids(new_ids);
    }

    fn items(&self) -> Vec<Items> {
        self.1.items()
    }

    fn resolve_duplicates(&mut self, duplicates: &[Duplicate], report: &mut Disputed) {
        self.1.resolve_duplicates(duplicates, report);
    }
}
