//! A state machine that tells what it was given.

use std::io;

use gridlog_protocol::{Moment, PartitionId, Side, StateMachine, codec};
use serde::{Deserialize, Serialize};

#[derive(Clone)]
pub struct Probe {
    runs: u64,
}

/// The answer to any command or query.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    /// How many commands the partition has run, this one included.
    pub runs: u64,
    pub log_ms: u64,
    pub at: Option<Moment>,
}

impl StateMachine for Probe {
    fn new(_: PartitionId) -> Probe {
        Probe { runs: 0 }
    }

    fn apply(&mut self, at: Moment, _: &[u8], result: &mut Vec<u8>) {
        self.runs += 1;
        codec::append(&Seen { runs: self.runs, log_ms: at.log_ms, at: Some(at) }, result);
    }

    fn conclude(&mut self, at: Moment, _: Side, _: &[u8], _: [&[u8]; 2], result: &mut Vec<u8>) {
        self.apply(at, &[], result);
    }

    fn read(&self, log_ms: u64, _: &[u8], result: &mut Vec<u8>) {
        codec::append(&Seen { runs: self.runs, log_ms, at: None }, result);
    }

    fn digest(&self) -> u64 {
        self.runs
    }

    fn size_bytes(&self) -> u64 {
        0
    }

    fn checkpoint(&self, to: &mut dyn io::Write) -> io::Result<()> {
        to.write_all(&self.runs.to_le_bytes())
    }

    fn restore(_: PartitionId, from: &mut dyn io::BufRead) -> io::Result<Probe> {
        let mut runs = [0; 8];
        from.read_exact(&mut runs)?;
        Ok(Probe { runs: u64::from_le_bytes(runs) })
    }
}
