//! A state machine that lets every answer be checked exactly.
//!
//! Each partition is a hash chain of the commands that it has run, so an answer names the whole
//! history behind it. It also holds a real namespace, whose answers go into the chain.

use std::cell::RefCell;
use std::io;

use gridlog_metadata::Namespace;
use gridlog_protocol::{Moment, PartitionId, Side, StateMachine, codec};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

thread_local! {
    /// A state machine has no way to reach the oracle, and a world has its thread to itself.
    static WITNESSED: RefCell<Vec<Execution>> = const { RefCell::new(Vec::new()) };
}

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
    pub facts: Option<[Tip; 2]>,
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

fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> T {
    codec::decode(bytes).expect("simulated clients send nothing garbled")
}

impl Chain {
    fn extend(&mut self, id: RequestId, at: Moment, facts: Option<[Tip; 2]>, outcome: &[u8]) {
        let before = self.tip;
        let link = (before, id, at, facts, outcome, self.namespace.digest());
        self.tip = Tip { length: before.length + 1, hash: xxh3_64(&codec::encode(&link)) };
        let execution =
            Execution { partition: self.partition, id, at, before, after: self.tip, facts };
        WITNESSED.with_borrow_mut(|witnessed| witnessed.push(execution));
    }
}

impl StateMachine for Chain {
    fn new(partition: PartitionId) -> Chain {
        Chain { partition, tip: Tip::default(), namespace: Namespace::new(partition) }
    }

    fn apply(&mut self, at: Moment, command: &[u8], result: &mut Vec<u8>) {
        let (Command { id, op }, mut outcome) = (decode(command), Vec::new());
        self.namespace.apply(at, op, &mut outcome);
        self.extend(id, at, None, &outcome);
        codec::append(&self.tip, result);
    }

    fn facts(&self, at: Moment, side: Side, command: &[u8]) -> Vec<u8> {
        let Command { op, .. } = decode(command);
        codec::encode(&(self.tip, self.namespace.facts(at, side, op)))
    }

    fn conclude(
        &mut self,
        at: Moment,
        side: Side,
        command: &[u8],
        facts: [&[u8]; 2],
        result: &mut Vec<u8>,
    ) {
        let (Command { id, op }, mut outcome) = (decode(command), Vec::new());
        let facts = facts.map(decode::<(Tip, &[u8])>);
        self.namespace.conclude(at, side, op, facts.map(|(_, facts)| facts), &mut outcome);
        self.extend(id, at, Some(facts.map(|(tip, _)| tip)), &outcome);
        codec::append(&self.tip, result);
    }

    fn read(&self, log_ms: u64, _query: &[u8], result: &mut Vec<u8>) {
        codec::append(&Reading { tip: self.tip, log_ms }, result);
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
