//! Times a store's writes in one partition, and then the reaper, with and without collection.
//!
//! ```sh
//! cargo run --release -p gridlog-metadata --example disposal -- [MILLIONS_OF_FILES]
//! ```

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use gridlog_machine::parts::Transactions;
use gridlog_machine::{
    Actions, Moment, Position, StateMachine, Transaction, Vote, Voting, codec, transact_without_log,
};
use gridlog_metadata::Namespace;
use gridlog_metadata::api::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FILES_PER_DIRECTORY: usize = 1000;
const ROUNDS: usize = 200;

struct Partition {
    namespace: Namespace,
    at: Moment,
    result: Vec<u8>,
    /// The time that it has spent applying commands.
    spent: Duration,
}

impl Partition {
    fn next_moment(&mut self, width: u32) -> Moment {
        let position = Position(self.at.position.0 + u64::from(self.at.width));
        self.at = Moment { position, commit: position, width, ..self.at };
        self.at
    }

    fn write(&mut self, op: Op<'_>) -> Answer {
        let (at, command) = (self.next_moment(op.width()), codec::encode(&op));
        self.result.clear();
        let start = Instant::now();
        self.namespace.apply(at, &command, &mut self.result);
        self.spent += start.elapsed();
        let answer = decode_outcome(&self.result).unwrap().unwrap();
        assert_eq!(answer.error_label(), None);
        answer
    }

    /// Prints the best round of each kind of write.
    fn time_writes(&mut self) {
        let paths = Vec::from_iter((0..FILES_PER_DIRECTORY).map(|it| format!("/v/d/0/new-{it}")));
        let mut times =
            ["create", "acquire", "release", "txn", "delete"].map(|it| (it, Duration::MAX));
        let (mut tokens, guard) = (vec![0; paths.len()], Guard::default());
        for _ in 0..ROUNDS {
            for (kind, best) in &mut times {
                self.spent = Duration::ZERO;
                for (path, token) in paths.iter().zip(&mut tokens) {
                    let check = Op::Check { path: "/v/d/0/file-0", guard, is_absent: false };
                    let txn = Txn::from_iter([
                        check,
                        Op::Update { path, fields: Fields::default(), guard },
                    ]);
                    let answer = self.write(match *kind {
                        "create" => Op::Create { path, size: Some(1), mode: None, owner: None },
                        "acquire" => Op::LeaseAcquire { path, ttl_ms: 1000 },
                        "release" => Op::LeaseRelease { path, token: *token },
                        "txn" => txn.op(),
                        _ => Op::Delete { path, if_version: None, token: None },
                    });
                    if let Answer::Leased { token: new } = answer {
                        *token = new;
                    }
                }
                *best = (self.spent / paths.len() as u32).min(*best);
            }
        }
        println!("  {times:?}");
    }

    /// The steps' trips through the log are not counted.
    fn time_reaper(&mut self, files: usize) {
        let (home, mut actions, at) =
            ([partition_of("/v")], Actions::default(), self.next_moment(1));
        let command = codec::encode(&Op::RemoveAll {
            path: "/v/d",
            guard: Guard::default(),
            is_permanent: true,
        });
        let transaction = Transaction::begin(at.position, &command, &home);
        let Voting::Cast(bytes) = self.namespace.vote(at, &transaction, &mut actions) else {
            panic!()
        };
        let votes = &[Vote { voter: home[0], position: at.position, bytes: bytes.into() }];
        self.namespace.commit(
            at,
            &Transaction { votes, ..transaction },
            &mut self.result,
            &mut actions,
        );
        let mut steps = Vec::new();
        while let Some(message) = actions.take_messages().pop() {
            let (at, start) = (self.next_moment(1), Instant::now());
            self.namespace.on_message(at, home[0], &home, &message.bytes, &mut actions);
            steps.push(start.elapsed());
        }
        steps.sort();
        let rate = files as f64 / steps.iter().sum::<Duration>().as_secs_f64() / 1e6;
        let (count, median, longest) =
            (steps.len(), steps[steps.len() / 2], steps[steps.len() - 1]);
        println!(
            "  reaper: {rate:.1}M files/s in {count} steps, median {median:.2?}, longest {longest:.2?}"
        );
        println!("  left: {} bytes a file", self.namespace.size_bytes() / files as u64);
    }
}

fn main() {
    let millions = std::env::args().nth(1).map_or(1.0, |arg| arg.parse().expect("a number"));
    let files = (millions * 1e6) as usize;
    for collection in [None, Some(Collection::Files)] {
        println!("collection: {collection:?}");
        let at = Moment::new(Position(1 << 36), 1, 1 << 30, 1_800_000_000_000);
        let (mut all, mkdir) = (BTreeMap::new(), Op::Mkdir { path: "/v", mode: None, owner: None });
        transact_without_log(&mut all, at, mkdir.route().partitions(), &codec::encode(&mkdir));
        let namespace = all.remove(&partition_of("/v")).unwrap();
        let mut partition = Partition { namespace, at, result: Vec::new(), spent: Duration::ZERO };
        for number in 0..files {
            let path = &format!("/v/d/{}", number / FILES_PER_DIRECTORY);
            if number % FILES_PER_DIRECTORY == 0 {
                partition.write(Op::MakeAll { path, fields: Fields::default() });
            }
            let fields = Fields { data: Some(&[1; 16]), ..Fields::default() };
            partition.write(Op::Make {
                path: &format!("{path}/file-{number}"),
                kind: Kind::File,
                fields,
            });
        }
        if collection.is_some() {
            partition.write(Op::CollectSet { path: "/v", collection });
        }
        partition.time_writes();
        partition.time_reaper(files);
    }
}
