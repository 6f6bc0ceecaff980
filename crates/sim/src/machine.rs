//! A state machine that lets every answer be checked exactly.
//!
//! Each partition is a hash chain of the commands that it has run, so an answer names the whole
//! history behind it. It also holds a real namespace, whose answers go into the chain.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io;

use gridlog_metadata::{Namespace, stays_within};
use gridlog_protocol::wire::feed;
use gridlog_protocol::{Moment, Participant, PartitionId, Route, StateMachine, codec};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

thread_local! {
    /// A state machine has no way to reach the oracle, and a world has its thread to itself.
    static WITNESSED: RefCell<Vec<Execution>> = const { RefCell::new(Vec::new()) };
}

const CHANGE_PADDING_BYTES: usize = 1400;

/// Unique among the requests of a run.
pub type RequestId = u64;

#[derive(Serialize, Deserialize)]
pub struct Command<'a> {
    pub id: RequestId,
    /// An encoded operation on the namespace, or nothing.
    pub op: &'a [u8],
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
}

/// One replica ran one command on one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Execution {
    pub partition: PartitionId,
    pub id: RequestId,
    pub at: Moment,
    pub before: Tip,
    pub after: Tip,
    /// For a command on two partitions, what each side stated.
    pub read_sets: Option<[Tip; 2]>,
}

#[derive(Clone)]
pub struct Chain {
    partition: PartitionId,
    tip: Tip,
    namespace: Namespace,
}

/// All that has run on this thread since the last call.
pub fn take_witnessed() -> Vec<Execution> {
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

impl Chain {
    fn extend(&mut self, id: RequestId, at: Moment, read_sets: Option<[Tip; 2]>, outcome: &[u8]) {
        let before = self.tip;
        let link = (before, id, at, read_sets, outcome, self.namespace.digest());
        self.tip = Tip { length: before.length + 1, hash: xxh3_64(&codec::encode(&link)) };
        let execution =
            Execution { partition: self.partition, id, at, before, after: self.tip, read_sets };
        WITNESSED.with_borrow_mut(|witnessed| witnessed.push(execution));
    }
}

impl StateMachine for Chain {
    const NAME: &'static str = "chain";
    const VERSION: u32 = 1;
    const SHARED_PARTITION: Option<PartitionId> = Namespace::SHARED_PARTITION;

    fn new(partition: PartitionId) -> Chain {
        Chain { partition, tip: Tip::default(), namespace: Namespace::new(partition) }
    }

    fn apply(&mut self, at: Moment, command: &[u8], result: &mut Vec<u8>) {
        let (Command { id, op }, mut outcome) = (decode(command), Vec::new());
        self.namespace.apply(at, op, &mut outcome);
        self.extend(id, at, None, &outcome);
        codec::append(&self.tip, result);
    }

    fn read_set_in_release_0_1(
        &self,
        at: Moment,
        participant: Participant,
        command: &[u8],
    ) -> Vec<u8> {
        let Command { op, .. } = decode(command);
        codec::encode(&(self.tip, self.namespace.read_set_in_release_0_1(at, participant, op)))
    }

    fn commit_in_release_0_1(
        &mut self,
        at: Moment,
        participant: Participant,
        command: &[u8],
        read_sets: [&[u8]; 2],
        result: &mut Vec<u8>,
    ) {
        let (Command { id, op }, mut outcome) = (decode(command), Vec::new());
        let read_sets = read_sets.map(decode::<(Tip, &[u8])>);
        self.namespace.commit_in_release_0_1(
            at,
            participant,
            op,
            read_sets.map(|(_, read_sets)| read_sets),
            &mut outcome,
        );
        self.extend(id, at, Some(read_sets.map(|(tip, _)| tip)), &outcome);
        codec::append(&self.tip, result);
    }

    fn read(&self, log_ms: u64, _query: &[u8], result: &mut Vec<u8>) {
        codec::append(&Reading { tip: self.tip, log_ms }, result);
    }

    /// A change is its command's ID. Some are padded, so that a few fill a block of the feed.
    fn describe_change(command: &[u8], _result: &[u8], change: &mut Vec<u8>) {
        let Command { id, .. } = decode(command);
        if is_change(id) {
            let padding = [0; CHANGE_PADDING_BYTES];
            let padding = if id.is_multiple_of(5) { &padding[..] } else { &[] };
            codec::append(&(id, padding), change);
        }
    }

    fn show_change(filter: &[u8], change: &[u8], shown: &mut Vec<u8>) {
        let (id, _padding) = decode::<(RequestId, &[u8])>(change);
        if matches(filter, id) {
            codec::append(&id, shown);
        }
    }

    fn digest(&self) -> u64 {
        self.tip.hash
    }

    fn size_bytes(&self) -> u64 {
        self.tip.length * 100
    }

    fn checkpoint(&self, to: &mut dyn io::Write) -> io::Result<()> {
        to.write_all(&self.tip.length.to_le_bytes())?;
        to.write_all(&self.tip.hash.to_le_bytes())?;
        self.namespace.checkpoint(to)
    }

    fn restore(partition: PartitionId, from: &mut dyn io::BufRead) -> io::Result<Chain> {
        let mut words = [[0; 8]; 2];
        from.read_exact(words.as_flattened_mut())?;
        let [length, hash] = words.map(u64::from_le_bytes);
        let namespace = Namespace::restore(partition, from)?;
        Ok(Chain { partition, tip: Tip { length, hash }, namespace })
    }
}
