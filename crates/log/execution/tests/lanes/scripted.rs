//! A state machine whose commands say what it locks and how it votes.

use std::collections::BTreeSet;
use std::io;

use gridlog_machine::parts::{Parts, Routing, Transactions};
use gridlog_machine::{Actions, Locks, Tally, Transaction, Voting};
use gridlog_protocol::{ClientId, Moment, PartitionId, Position, Route, StateMachine, Tag, codec};
use serde::{Deserialize, Serialize};

use crate::harness::{Cluster, Reply, Write};
use crate::probe::Seen;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Script {
    /// Half-open ranges of keys.
    pub locks: Vec<(u16, u16)>,
    pub later_voters: Vec<u16>,
    /// What some participants do instead of casting an empty vote.
    pub quirks: Vec<(u16, Quirk)>,
    pub is_not_stored: bool,
    pub would_fail: bool,
    pub insists: bool,
    pub on_behalf_of: Option<u64>,
    pub padding: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Quirk {
    Casts(usize),
    Aborts,
    AbortsLater,
    Answers,
    /// Sends a message to this partition, and waits until that has answered.
    Asks(u16),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Scripted {
    id: u16,
    pub runs: u64,
    /// The transactions that it has been asked to vote on, until they end.
    pub reserved: BTreeSet<Position>,
    answered: BTreeSet<Position>,
    /// The voters of the last transaction to commit.
    pub voters: Vec<u16>,
    pub last_commit: Position,
    /// Where it got each message, and from whom.
    pub messages: Vec<(Position, u16)>,
}

impl Script {
    pub fn on(key: u16) -> Script {
        Script { locks: vec![(key, key + 1)], ..Script::default() }
    }

    pub fn with(mut self, partition: u16, quirk: Quirk) -> Script {
        self.quirks.push((partition, quirk));
        self
    }

    pub fn write(&self, client: ClientId, seq: u64, route: Route) -> Write {
        Write { bytes: codec::encode(self), ..Write::new(client, seq, route) }
    }
}

fn script(command: &[u8]) -> Script {
    codec::decode(command).unwrap()
}

impl StateMachine for Scripted {
    const NAME: &'static str = "scripted";
    const VERSION: u32 = 1;
    const PARTS: Parts<Self> = Parts::NONE.with_transactions().with_routing();

    fn new(partition: PartitionId) -> Scripted {
        Scripted { id: partition.0, ..Scripted::default() }
    }

    fn apply(&mut self, at: Moment, _: &[u8], result: &mut Vec<u8>) {
        (self.runs, self.last_commit) = (self.runs + 1, at.commit);
        codec::append(&Seen { runs: self.runs, log_ms: at.log_ms, at: Some(at) }, result);
    }

    fn read(&self, _: u64, _: &[u8], result: &mut Vec<u8>) {
        codec::append(self, result);
    }

    fn digest(&self) -> u64 {
        self.runs
    }

    fn size_bytes(&self) -> u64 {
        0
    }

    fn checkpoint(&self, to: &mut dyn io::Write) -> io::Result<()> {
        to.write_all(&codec::encode(self))
    }

    /// It takes all that is left, so a stream can hold only one snapshot.
    fn restore(_: PartitionId, from: &mut dyn io::BufRead) -> io::Result<Scripted> {
        let mut bytes = Vec::new();
        from.read_to_end(&mut bytes)?;
        codec::decode(&bytes).map_err(io::Error::other)
    }
}

impl Transactions for Scripted {
    fn locks(command: &[u8], _: bool, locks: &mut Locks) {
        if script(command).insists {
            locks.insist();
        }
        for (start, end) in script(command).locks {
            locks.add_range(&start.to_be_bytes(), &end.to_be_bytes());
        }
    }

    fn would_fail(&self, _: Moment, command: &[u8], _: bool) -> bool {
        script(command).would_fail
    }

    fn vote(&mut self, at: Moment, transaction: &Transaction<'_>, actions: &mut Actions) -> Voting {
        self.reserved.insert(transaction.position);
        let quirk = script(transaction.command).quirks.into_iter().find(|it| it.0 == self.id);
        match quirk.map(|(_, quirk)| quirk) {
            Some(Quirk::Casts(bytes)) => Voting::Cast(vec![7; bytes]),
            Some(Quirk::Aborts) => Voting::Abort,
            Some(Quirk::AbortsLater) if !transaction.votes.is_empty() => Voting::Abort,
            Some(Quirk::Answers) => {
                self.reserved.remove(&transaction.position);
                let seen = Seen { runs: self.runs, log_ms: at.log_ms, at: Some(at) };
                Voting::Answer(codec::encode(&seen))
            }
            Some(Quirk::Asks(other)) if !self.answered.remove(&transaction.position) => {
                actions.send(&[PartitionId(other)], codec::encode(&(transaction.position, false)));
                Voting::Wait
            }
            _ => Voting::Cast(Vec::new()),
        }
    }

    fn tally(_: Moment, transaction: &Transaction<'_>) -> Tally {
        let turn = transaction.votes.len() - transaction.participants.len();
        let next = script(transaction.command).later_voters.get(turn).copied();
        next.map_or(Tally::Commit, |voter| Tally::Ask(PartitionId(voter)))
    }

    fn commit(&mut self, at: Moment, it: &Transaction<'_>, result: &mut Vec<u8>, _: &mut Actions) {
        assert!(self.reserved.remove(&it.position), "it commits without having voted");
        self.voters = it.votes.iter().map(|vote| vote.voter.0).collect();
        self.apply(at, it.command, result);
    }

    fn abort(&mut self, transaction: &Transaction<'_>, _: &mut Actions) {
        let answers = script(transaction.command).quirks.contains(&(self.id, Quirk::Answers));
        assert!(self.reserved.remove(&transaction.position) || answers, "it was never asked");
    }

    fn on_message(
        &mut self,
        at: Moment,
        from: PartitionId,
        _: &[PartitionId],
        message: &[u8],
        actions: &mut Actions,
    ) {
        self.messages.push((at.commit, from.0));
        match codec::decode::<(Position, bool)>(message).unwrap() {
            _ if from.0 == self.id => {}
            (transaction, false) => actions.send(&[from], codec::encode(&(transaction, true))),
            (transaction, true) => {
                self.answered.insert(transaction);
                actions.wake(transaction);
            }
        }
    }
}

impl Routing for Scripted {
    fn is_stored(command: &[u8], _: &[u8]) -> bool {
        !script(command).is_not_stored
    }

    fn on_behalf_of(command: &[u8]) -> Option<u64> {
        codec::decode::<Script>(command).ok()?.on_behalf_of
    }
}

impl Cluster<Scripted> {
    pub fn state(&mut self, partition: u16) -> Scripted {
        let tag = self.read(partition);
        let Reply::Result(bytes) = &self.replies[&tag] else { panic!("the read was refused") };
        codec::decode(bytes).unwrap()
    }

    pub fn runs_of<const N: usize>(&mut self, partitions: [u16; N]) -> [u64; N] {
        partitions.map(|partition| self.state(partition).runs)
    }

    pub fn holds_nothing(&mut self, partitions: impl IntoIterator<Item = u16>) -> bool {
        self.late().is_empty()
            && partitions.into_iter().all(|it| self.state(it).reserved.is_empty())
    }

    #[track_caller]
    pub fn moment(&self, tag: Tag) -> Moment {
        self.seen(tag).at.unwrap()
    }
}

pub fn many(partitions: impl IntoIterator<Item = u16>) -> Route {
    Route::many(partitions.into_iter().map(PartitionId))
}

/// A cluster in which a transaction has locked key 5 of partitions 1 and 2. Its votes have been
/// submitted, and are not yet logged.
pub fn locked() -> (Cluster<Scripted>, ClientId, Tag) {
    let mut cluster = Cluster::new(2, 2);
    let client = cluster.open();
    let tag = cluster.write(&Script::on(5).write(client, 1, many([1, 2])));
    assert_eq!(cluster.votes.len(), 2);
    (cluster, client, tag)
}
