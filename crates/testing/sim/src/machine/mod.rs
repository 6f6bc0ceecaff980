//! A state machine that lets every answer be checked exactly.
//!
//! Each partition is a hash chain of the commands that it has run, so an answer names the whole
//! history behind it. It also holds a real namespace, whose answers go into the chain.
//!
//! A command either carries an operation on the namespace, which then decides its locks and votes, or
//! follows a [`Plan`].
//!
//! The worlds that split a tree run the namespace itself instead, inside a [`Spy`].

mod kind;
mod plan;
mod spread;
mod spy;
mod transaction;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read};

use gridlog_machine::parts::{ChangeFeed, Parts, Transactions};
use gridlog_machine::{Actions, Locks, Tally, Transaction, Voting};
use gridlog_metadata::{Namespace, stays_within};
use gridlog_protocol::wire::feed;
use gridlog_protocol::{Moment, Participants, PartitionId, Position, Route, StateMachine, codec};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub use self::kind::MachineKind;
use self::plan::KEYS;
pub use self::plan::Plan;
use self::spread::Spread;
pub use self::spy::{Spy, TreeEvent, TreeExecution, Version};
use self::transaction::{MESSAGE_PREFIX, Waiting};

thread_local! {
    /// A state machine has no way to reach the oracle, and a world has its thread to itself.
    static WITNESSED: RefCell<Vec<Event>> = const { RefCell::new(Vec::new()) };
}

const CHANGE_PADDING_BYTES: usize = 1400;

/// Unique among the requests of a run.
pub type RequestId = u64;

#[derive(Serialize, Deserialize)]
pub struct Command<'a> {
    pub id: RequestId,
    /// An encoded operation on the namespace, or nothing.
    pub op: &'a [u8],
    /// Is ignored if there is an operation.
    pub plan: Plan,
}

/// A message's sender, the transaction that it is about, and the position at which it was sent.
pub type MessageId = (PartitionId, Position, Position);

/// What a partition on one replica has done.
pub enum Event {
    Ran(Execution),
    Asked { partition: PartitionId, transaction: Position, is_later_vote: bool },
    Aborted { partition: PartitionId, transaction: Position },
    Sent(MessageId),
    Received { partition: PartitionId, message: MessageId, at: Position, to: Vec<PartitionId> },
    Tree(TreeEvent),
}

impl Event {
    /// What a run's counts call it.
    pub fn name(&self) -> &'static str {
        match self {
            Event::Ran(Execution { votes: Some(_), .. }) => "commits",
            Event::Ran(run) if run.at.commit > run.at.position => "writes_after_waiting",
            Event::Ran(_) => "writes_at_once",
            Event::Asked { is_later_vote: false, .. } => "first_votes",
            Event::Asked { is_later_vote: true, .. } => "later_votes",
            Event::Aborted { .. } => "aborts",
            Event::Sent(_) => "messages_sent",
            Event::Received { .. } => "messages_received",
            Event::Tree(event) => event.name(),
        }
    }
}

/// Names the history of a partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tip {
    pub length: u64,
    pub hash: u64,
}

/// The answer to a read. That to a write is the [`Tip`] that it left.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reading {
    pub tip: Tip,
    pub log_ms: u64,
    /// How many transactions the partition has been asked to vote on, and has not seen the end of.
    pub undecided: usize,
}

/// One replica ran one command on one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Execution {
    pub partition: PartitionId,
    pub id: RequestId,
    pub at: Moment,
    pub before: Tip,
    pub after: Tip,
    /// For a transaction, a hash of all its votes and their positions.
    pub votes: Option<u64>,
    /// Whether a transaction had the votes that it should, and its locks kept its keys unchanged.
    pub is_sound: bool,
    /// Its topic in the change feed, besides that of its partition.
    pub second_topic: Option<PartitionId>,
}

#[derive(Clone)]
pub struct Chain {
    partition: PartitionId,
    tip: Tip,
    /// How often each key has been changed.
    versions: [u64; KEYS as usize],
    /// The transactions that it has been asked to vote on, until they end.
    open: BTreeMap<Position, Waiting>,
    /// How many messages it has received.
    messages: u64,
    spread: Spread,
    /// The padding that it has kept, which makes its snapshot as much longer.
    kept_bytes: usize,
    namespace: Namespace,
}

/// All that has run on this thread since the last call.
pub fn take_witnessed() -> Vec<Event> {
    WITNESSED.take()
}

/// The production check of volumes, applied to the operation that a command carries.
pub fn gate(volumes: &BTreeSet<String>, route: &Route, request: &[u8]) -> bool {
    let is_watch = request.starts_with(feed::PREFIX);
    stays_within(volumes, route, if is_watch { request } else { decode::<Command>(request).op })
}

/// Whether the change feed tells of this command. Some change nothing, as failed writes do.
pub fn is_change(id: RequestId) -> bool {
    !id.is_multiple_of(7)
}

/// The filter `/` matches every change, and any other matches half of them.
pub fn matches(filter: &[u8], id: RequestId) -> bool {
    filter == b"/" || xxh3_64_with_seed(filter, id).is_multiple_of(2)
}

fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> T {
    codec::decode(bytes).expect("simulated clients send nothing garbled")
}

fn witness(event: Event) {
    WITNESSED.with_borrow_mut(|witnessed| witnessed.push(event));
}

/// The transaction as the namespace should see it, or else the plan to follow.
fn unwrap<'a>(transaction: &Transaction<'a>) -> Result<Transaction<'a>, Plan> {
    let Command { op, plan, .. } = decode(transaction.command);
    if op.is_empty() { Err(plan) } else { Ok(Transaction { command: op, ..*transaction }) }
}

impl Chain {
    fn extend(
        &mut self,
        id: RequestId,
        at: Moment,
        votes: Option<u64>,
        outcome: &[u8],
    ) -> Execution {
        let (partition, before) = (self.partition, self.tip);
        let link = (before, id, at, votes, outcome, self.messages, self.namespace.digest());
        self.tip = Tip { length: before.length + 1, hash: xxh3_64(&codec::encode(&link)) };
        let (after, second_topic) = (self.tip, self.spread.second_topic);
        Execution { partition, id, at, before, after, votes, is_sound: true, second_topic }
    }
}

impl StateMachine for Chain {
    const NAME: &'static str = "chain";
    const VERSION: u32 = 1;
    const PARTS: Parts<Self> = Parts::NONE.with_transactions().with_feed();

    fn new(partition: PartitionId) -> Chain {
        let (tip, versions, open, messages, spread) = Default::default();
        Chain {
            partition,
            tip,
            versions,
            open,
            messages,
            spread,
            kept_bytes: 0,
            namespace: Namespace::new(partition),
        }
    }

    fn apply(&mut self, at: Moment, command: &[u8], result: &mut Vec<u8>) {
        let (Command { id, op, plan }, mut outcome) = (decode(command), Vec::new());
        match op.is_empty() {
            true => self.change_keys(&plan),
            false => self.namespace.apply(at, op, &mut outcome),
        }
        self.kept_bytes += plan.kept_bytes();
        self.spread.on_write(self.partition);
        witness(Event::Ran(self.extend(id, at, None, &outcome)));
        codec::append(&self.tip, result);
    }

    fn read(&self, log_ms: u64, _query: &[u8], result: &mut Vec<u8>) {
        codec::append(&Reading { tip: self.tip, log_ms, undecided: self.open.len() }, result);
    }

    fn digest(&self) -> u64 {
        self.tip.hash
    }

    fn audit(&self) -> Result<(), String> {
        self.namespace.audit()
    }

    fn size_bytes(&self) -> u64 {
        self.tip.length * 100 + self.kept_bytes as u64
    }

    fn checkpoint(&self, to: &mut dyn io::Write) -> io::Result<()> {
        let mut own =
            codec::encode(&(self.tip, self.versions, &self.open, self.messages, &self.spread));
        own.resize(own.len() + self.kept_bytes, 0);
        to.write_all(&(own.len() as u32).to_le_bytes())?;
        to.write_all(&own)?;
        self.namespace.checkpoint(to)
    }

    fn restore(partition: PartitionId, from: &mut dyn io::BufRead) -> io::Result<Chain> {
        let (mut length, mut own) = ([0; 4], Vec::new());
        from.read_exact(&mut length)?;
        (&mut *from).take(u32::from_le_bytes(length).into()).read_to_end(&mut own)?;
        let damaged = |error| io::Error::new(io::ErrorKind::InvalidData, error);
        let mut rest = &own[..];
        let (tip, versions, open, messages, spread) = codec::take(&mut rest).map_err(damaged)?;
        let kept_bytes = rest.len();
        let namespace = Namespace::restore(partition, from)?;
        Ok(Chain { partition, tip, versions, open, messages, spread, kept_bytes, namespace })
    }
}

impl Transactions for Chain {
    fn locks(command: &[u8], is_transaction: bool, locks: &mut Locks) {
        match decode(command) {
            Command { op: [], plan, .. } => locks.add_range(&[plan.keys.start], &[plan.keys.end]),
            Command { op, .. } => Namespace::locks(op, is_transaction, locks),
        }
    }

    fn vote(&mut self, at: Moment, transaction: &Transaction<'_>, actions: &mut Actions) -> Voting {
        let (partition, is_later_vote) = (self.partition, !transaction.votes.is_empty());
        witness(Event::Asked { partition, transaction: transaction.position, is_later_vote });
        self.open.entry(transaction.position).or_insert(Waiting::No);
        match unwrap(transaction) {
            Ok(inner) => self.namespace.vote(at, &inner, actions),
            Err(plan) => self.vote_by_plan(&plan, at, transaction, actions),
        }
    }

    fn tally(at: Moment, transaction: &Transaction<'_>) -> Tally {
        match unwrap(transaction) {
            Ok(inner) => Namespace::tally(at, &inner),
            Err(plan) => Chain::tally_by_plan(&plan, transaction),
        }
    }

    fn commit(
        &mut self,
        at: Moment,
        transaction: &Transaction<'_>,
        result: &mut Vec<u8>,
        actions: &mut Actions,
    ) {
        let (Command { id, .. }, mut outcome) = (decode(transaction.command), Vec::new());
        let mut is_sound = self.open.remove(&transaction.position).is_some();
        match unwrap(transaction) {
            Ok(inner) => self.namespace.commit(at, &inner, &mut outcome, actions),
            Err(plan) => is_sound &= self.commit_by_plan(&plan, at, transaction, actions),
        }
        self.spread.on_commit(self.partition, id, transaction.participants, at.commit);
        // All participants must give the same result, so it is compared along with the votes.
        let votes = xxh3_64(&codec::encode(&(transaction.votes, &outcome)));
        witness(Event::Ran(Execution { is_sound, ..self.extend(id, at, Some(votes), &outcome) }));
        codec::append(&self.tip, result);
    }

    fn abort(&mut self, transaction: &Transaction<'_>, actions: &mut Actions) {
        self.open.remove(&transaction.position);
        witness(Event::Aborted { partition: self.partition, transaction: transaction.position });
        if let Ok(inner) = unwrap(transaction) {
            self.namespace.abort(&inner, actions);
        }
    }

    fn on_message(
        &mut self,
        at: Moment,
        from: PartitionId,
        to: &[PartitionId],
        message: &[u8],
        actions: &mut Actions,
    ) {
        match message.strip_prefix(MESSAGE_PREFIX) {
            Some(own) => self.on_own_message(at, to, own, actions),
            None => self.namespace.on_message(at, from, to, message, actions),
        }
    }
}

impl ChangeFeed for Chain {
    /// A change is its command's ID. Some are padded, so that a few fill a block of the feed.
    fn describe_change(&self, command: &[u8], _result: &[u8], change: &mut Vec<u8>) {
        let Command { id, .. } = decode(command);
        if is_change(id) {
            let padding = [0; CHANGE_PADDING_BYTES];
            let padding = if id.is_multiple_of(5) { &padding[..] } else { &[] };
            codec::append(&(id, padding), change);
        }
    }

    fn topics(&self, here: PartitionId, _command: &[u8]) -> Participants {
        [here].into_iter().chain(self.spread.second_topic).collect()
    }

    fn spread_until(&self, _filter: &[u8]) -> Position {
        self.spread.until()
    }

    fn show_change(filter: &[u8], change: &[u8], shown: &mut Vec<u8>) {
        let (id, _padding) = decode::<(RequestId, &[u8])>(change);
        if matches(filter, id) {
            codec::append(&id, shown);
        }
    }
}
