//! Commands on routes of the sender's choosing, as the namespace's transactions, with their votes
//! and messages. No client can log a vote, but its names and numbers travel in them.

use std::collections::{BTreeMap, VecDeque};

use gridlog_machine::parts::Transactions;
use gridlog_machine::{
    Actions, MAX_VOTE_BYTES, Moment, PartitionId, Position, StateMachine, Tally, Transaction, Vote,
    Voting, codec,
};
use gridlog_metadata::api::{Op, partition_of};
use gridlog_metadata::{ImportBatch, Namespace, NewEntry, check_invariants};

use crate::samples;

const HOLDER: PartitionId = PartitionId(1);
const EVERY_PARTITION: u8 = 0b1111;

struct Tree {
    partitions: BTreeMap<PartitionId, Namespace>,
    at: Moment,
    /// Each with its recipients, of which the sender is first.
    messages: VecDeque<(Vec<PartitionId>, Vec<u8>)>,
}

/// The input is a sequence of commands, each after a byte with a bit for each participant.
pub fn fuzz(input: &[u8]) {
    let all = [partition_of("/a"), partition_of("/b"), partition_of("/"), HOLDER];
    let partitions = all.map(|id| (id, Namespace::new(id))).into();
    let at = Moment::new(Position(1), 1, 0, 0);
    let mut tree = Tree { partitions, at, messages: VecDeque::new() };
    for (bits, command) in codec::decode_each::<(u8, &[u8])>(input).map_while(Result::ok) {
        let named = (0..).zip(all).filter(|(bit, _)| bits >> bit & 1 == 1).map(|(_, id)| id);
        tree.transact(&Vec::from_iter(named), command);
        while tree.deliver_message() {}
        check_invariants(tree.partitions.values()).unwrap();
    }
    for (&id, partition) in &tree.partitions {
        let mut checkpoint = Vec::new();
        partition.checkpoint(&mut checkpoint).unwrap();
        assert_eq!(
            Namespace::restore(id, &mut &checkpoint[..]).unwrap().digest(),
            partition.digest()
        );
    }
}

impl Tree {
    fn transact(&mut self, participants: &[PartitionId], command: &[u8]) {
        let at = self.next_moment(command.len().max(1) as u32);
        let start = Transaction::begin(at.position, command, participants);
        let (mut votes, mut voters) = (Vec::new(), VecDeque::from_iter(participants.to_vec()));
        while let Some(voter) = voters.pop_front() {
            let so_far = if votes.len() < participants.len() { &[] } else { &votes[..] };
            let Some(bytes) = self.vote(voter, at, &Transaction { votes: so_far, ..start }) else {
                return;
            };
            assert!(bytes.len() <= MAX_VOTE_BYTES);
            votes.push(Vote { voter, position: self.next_moment(1).position, bytes: bytes.into() });
            if voters.is_empty()
                && let Tally::Ask(next) =
                    Namespace::tally(self.resume(at), &Transaction { votes: &votes, ..start })
            {
                voters.push_back(next);
            }
        }
        let (at, transaction) = (self.resume(at), Transaction { votes: &votes, ..start });
        let mut results = vec![Vec::new(); participants.len()];
        for (&id, result) in participants.iter().zip(&mut results) {
            self.act(id, |it, actions| it.commit(at, &transaction, result, actions));
        }
        assert!(results.windows(2).all(|pair| pair[0] == pair[1]), "the participants disagree");
    }

    /// Returns `None` if the voter answers by itself.
    fn vote(&mut self, voter: PartitionId, at: Moment, it: &Transaction<'_>) -> Option<Vec<u8>> {
        loop {
            let at = self.resume(at);
            match self.act(voter, |partition, actions| partition.vote(at, it, actions)) {
                Voting::Cast(bytes) => return Some(bytes),
                Voting::Answer(_) | Voting::Abort => return None,
                Voting::Wait => assert!(!self.messages.is_empty(), "it waits for nothing"),
            }
            while self.deliver_message() {}
        }
    }

    fn deliver_message(&mut self) -> bool {
        let Some((to, message)) = self.messages.pop_front() else { return false };
        let at = self.next_moment(1);
        for &id in &to {
            self.act(id, |it, actions| it.on_message(at, to[0], &to, &message, actions));
        }
        true
    }

    fn act<T>(
        &mut self,
        id: PartitionId,
        call: impl FnOnce(&mut Namespace, &mut Actions) -> T,
    ) -> T {
        let mut actions = Actions::default();
        let returned =
            call(self.partitions.get_mut(&id).expect("it is a participant"), &mut actions);
        for message in actions.take_messages() {
            let to = [id].into_iter().chain(message.to.into_iter().filter(|&to| to != id));
            self.messages.push_back((to.collect(), message.bytes.to_vec()));
        }
        returned
    }

    fn next_moment(&mut self, width: u32) -> Moment {
        let position = Position(self.at.position.0 + u64::from(self.at.width));
        self.at = Moment::new(position, width, self.at.log_ms + 1, 0);
        self.at
    }

    /// The moment at which a command that was logged at `at` goes on.
    fn resume(&self, at: Moment) -> Moment {
        Moment { position: at.position, width: at.width, ..self.at }
    }
}

/// Makes a tree, spreads it, and sends every kind of vote and message.
pub fn seeds() -> Vec<Vec<u8>> {
    let split = |path| Op::Split { path, most_split_directories: 9 };
    let transfer = |path, start, to| Op::Transfer { path, start, end: None, to };
    let rename = |from, to| Op::Rename { from, to, replace: true, token: None, to_token: None };
    let mut import = ImportBatch::new("/a");
    assert!(import.push("/a/d", NewEntry::directory("x")));
    let spreading = [
        split("/a"),
        split("/b"),
        transfer("/a", "e", HOLDER),
        rename("/a/d", "/a/z"),
        rename("/a/z", "/a/d"),
        split("/a/d"),
        transfer("/a/d", "g", HOLDER),
        Op::QuotaSet { path: "/a/d", names: Some(2), bytes: None },
        import.op(),
        rename("/a/h", "/a/d/h"),
        rename("/a/d", "/b/d"),
        transfer("/b/d", "", partition_of("/b")),
        Op::Merge { path: "/b/d" },
    ];
    let ops = samples::ops().into_iter().chain(spreading);
    let mut steps = Vec::from_iter(ops.map(|op| (EVERY_PARTITION, codec::encode(&op))));
    steps.push((0b0001, codec::encode(&Op::QuotaGet { path: "/a" })));
    vec![steps.iter().flat_map(codec::encode).collect()]
}
