//! A state machine that tells what it was given.

use std::io;

use gridlog_machine::parts::{ChangeFeed, Costs, Parts, Release01Replay, Transactions};
use gridlog_machine::{Actions, Transaction};
use gridlog_protocol::{
    Moment, Participant, Participants, PartitionId, Position, StateMachine, codec,
};
use serde::{Deserialize, Serialize};

/// A command that begins with this has a topic for each further byte.
pub const TOPICS: &[u8] = b"topics:";

/// A command that begins with this names its second account in the next byte.
pub const SECOND_ACCOUNT: &[u8] = b"account:";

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
    const NAME: &'static str = "probe";
    const VERSION: u32 = 1;
    const PARTS: Parts<Self> =
        Parts::NONE.with_transactions().with_feed().with_costs().with_release_0_1_replay();

    fn new(_: PartitionId) -> Probe {
        Probe { runs: 0 }
    }

    fn apply(&mut self, at: Moment, _: &[u8], result: &mut Vec<u8>) {
        self.runs += 1;
        codec::append(&Seen { runs: self.runs, log_ms: at.log_ms, at: Some(at) }, result);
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

impl Transactions for Probe {
    fn commit(&mut self, at: Moment, _: &Transaction<'_>, result: &mut Vec<u8>, _: &mut Actions) {
        self.apply(at, &[], result);
    }
}

impl Costs for Probe {
    fn second_account_of(command: &[u8]) -> Option<PartitionId> {
        command.strip_prefix(SECOND_ACCOUNT)?.first().map(|&it| PartitionId(it.into()))
    }
}

impl ChangeFeed for Probe {
    fn describe_change(&self, _: &[u8], result: &[u8], change: &mut Vec<u8>) {
        change.extend_from_slice(result);
    }

    fn topics(&self, here: PartitionId, command: &[u8]) -> Participants {
        match command.strip_prefix(TOPICS) {
            Some(topics) => topics.iter().map(|&it| PartitionId((it % 100).into())).collect(),
            None => [here].into(),
        }
    }

    /// The hundreds of the last topic's byte.
    fn subtopic_of_command(command: &[u8], _: PartitionId) -> u32 {
        command.strip_prefix(TOPICS).and_then(<[u8]>::last).map_or(0, |it| (it / 100).into())
    }

    /// Whatever follows the filter's position.
    fn subtopic_of_filter(filter: &[u8]) -> u32 {
        codec::decode::<(Position, u32)>(filter).unwrap_or_default().1
    }

    /// Whatever position the filter begins with.
    fn spread_until(&self, mut filter: &[u8]) -> Position {
        codec::take(&mut filter).unwrap_or_default()
    }
}

impl Release01Replay for Probe {
    fn read_set_in_release_0_1(&self, _: Moment, _: Participant, _: &[u8]) -> Vec<u8> {
        Vec::new()
    }

    fn commit_in_release_0_1(
        &mut self,
        at: Moment,
        _: Participant,
        _: &[u8],
        _: [&[u8]; 2],
        result: &mut Vec<u8>,
    ) {
        self.apply(at, &[], result);
    }
}
