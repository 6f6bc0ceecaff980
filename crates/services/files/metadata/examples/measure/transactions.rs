//! Runs commands on partitions directly, so that only the namespace's own time is measured.

use gridlog_machine::parts::Transactions;
use gridlog_machine::{
    Actions, Moment, PartitionId, Position, StateMachine, Tally, Transaction, Vote, Voting,
};
use gridlog_metadata::Namespace;

pub struct Namespaces {
    pub all: Vec<Option<Namespace>>,
    at: Moment,
}

impl Namespaces {
    pub fn new() -> Namespaces {
        // As in a cluster that has run for a while, so that ids are not unfairly short.
        let at = Moment::new(Position(1 << 36), 1, 1 << 30, 1_800_000_000_000);
        Namespaces { all: vec![None; 1 << 16], at }
    }

    pub fn get(&mut self, id: PartitionId) -> &mut Namespace {
        self.all[usize::from(id.0)].get_or_insert_with(|| Namespace::new(id))
    }

    pub fn next_moment(&mut self) -> Moment {
        self.at.position.0 += 1;
        self.at.commit = self.at.position;
        self.at
    }

    /// Does all the work of every participant. The transaction must not need a count.
    pub fn transact(&mut self, participants: &[PartitionId], command: &[u8], result: &mut Vec<u8>) {
        let (at, mut actions) = (self.next_moment(), Actions::default());
        let transaction = Transaction::begin(at.position, command, participants);
        let mut vote = |voter, votes: &[Vote]| match self.get(voter).vote(
            at,
            &Transaction { votes, ..transaction },
            &mut actions,
        ) {
            Voting::Cast(bytes) => Vote { voter, position: at.position, bytes: bytes.into() },
            other => panic!("{other:?}"),
        };
        let mut votes: Vec<_> = participants.iter().map(|&voter| vote(voter, &[])).collect();
        let tally = |votes: &[Vote]| {
            let each = participants
                .iter()
                .map(|_| Namespace::tally(at, &Transaction { votes, ..transaction }));
            each.fold(Tally::Commit, |_, tally| std::hint::black_box(tally))
        };
        while let Tally::Ask(voter) = tally(&votes) {
            votes.push(vote(voter, &votes));
        }
        for &id in participants {
            result.clear();
            self.get(id).commit(
                at,
                &Transaction { votes: &votes, ..transaction },
                result,
                &mut actions,
            );
        }
    }
}
