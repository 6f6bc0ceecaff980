//! Measures what a rename costs the lanes of one replica, within a partition and between two.
//! There is no network or disk, and the lanes take turns on one thread.
//!
//! `cargo run --release -p gridlog-execution --example renames [RENAMES [PERCENT...]]`
//!
//! It runs so many renames for each percentage of them that cross partitions. To count instructions,
//! run it under `valgrind --tool=callgrind --toggle-collect='*measure_slot*'`.

mod common;

use std::hint::black_box;
use std::time::{Duration, Instant};

use gridlog_execution::{Lane, Output, SlotIndex};
use gridlog_metadata::Namespace;
use gridlog_metadata::api::{Op, ROOT_PARTITION, Reply, decode_reply, partition_of};
use gridlog_protocol::wire::addressed::Addressed;
use gridlog_protocol::wire::builder::BatchBuilder;
use gridlog_protocol::wire::frontend::Response;
use gridlog_protocol::wire::value::*;
use gridlog_protocol::*;

use self::common::{ME, SHARD};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LANES: usize = 3;
const PARTITIONS: usize = 12;
const DIRECTORIES: usize = 100 * PARTITIONS;
const FILES: usize = 25 * DIRECTORIES;
const RENAMES_PER_SLOT: usize = 200;
/// A real lane answers many reads between a vote and its commit, and those take over its caches.
const OTHER_WORK_BYTES: usize = 8 << 20;
const VOLUME: &str = "/the-only-volume";

struct Replica {
    lanes: Vec<Lane<Namespace>>,
    out: Output,
    placement: Placement,
    batch: BatchBuilder,
    slot: Slot,
    sent: u64,
    answered: u64,
}

impl Replica {
    fn send(&mut self, route: Route, op: Op<'_>) {
        self.sent += 1;
        let command = Command {
            reply_to: ReplyTo { unbatcher: ME, conn: ConnId(0), tag: Tag(self.sent) },
            principal: Principal(0),
            client: ClientId(1),
            seq: Seq(self.sent),
            floor: Seq(self.sent.saturating_sub(4 * RENAMES_PER_SLOT as u64).max(1)),
            width: 1,
            bytes: &codec::encode(&op),
        };
        match route {
            Route::One(partition) => self.batch.push_command(SHARD, partition, command),
            Route::Many(all) => {
                let record = Addressed::Transaction { participants: all.clone(), command };
                self.batch.push_addressed(&all, &record, &self.placement, Epoch(0));
            }
        }
    }

    /// Logs what has been sent, and the votes of the slot before.
    fn log(&mut self) {
        self.slot = self.slot.next();
        let renew =
            Broadcast::Renew { principal: Principal(0), client: ClientId(1), floor: Seq(1) };
        self.batch.push_broadcast(&renew);
        let stamp = Stamp { clock: Some(Time(self.slot.0 * 4000)), ..Stamp::default() };
        let body = Body::Batches(vec![self.batch.seal(|_| ME)]);
        let slots = [(self.slot, Value { stamp, body })];
        let index = SlotIndex::new::<Namespace>(&slots, SHARD);
        self.lanes.iter_mut().for_each(|lane| lane.apply_indexed(&slots, &index, &mut self.out));
        for record in self.out.take_submissions() {
            record.push_into(&mut self.batch, &self.placement, Epoch(0));
        }
    }

    #[inline(never)]
    fn measure_slot(&mut self) -> Duration {
        let start = Instant::now();
        self.log();
        start.elapsed()
    }

    fn check_replies(&mut self) {
        for (_, replies) in self.out.take_replies() {
            for response in codec::decode_each(&replies.bytes).map(Result::unwrap) {
                assert!(!matches!(response, Response::Refused { .. }), "{response:?}");
                if let Response::Result { result, .. } = response {
                    assert!(matches!(decode_reply(result), Ok(Reply::Ok(_))), "{result:?}");
                    self.answered += 1;
                }
            }
        }
    }

    fn settle(&mut self) {
        while !self.batch.is_empty() {
            self.log();
        }
        self.check_replies();
        assert_eq!(self.sent, self.answered);
    }

    /// Runs a write as a transaction with the home partition, which grants escrow.
    fn prepare(&mut self, owner: PartitionId, op: Op<'_>) {
        self.send(Route::many([partition_of(VOLUME), owner]), op);
        self.settle();
    }
}

fn owner(directory: usize) -> PartitionId {
    PartitionId(1 + (directory % PARTITIONS) as u16)
}

fn project(directory: usize) -> String {
    format!("{:02}-a-project-of-a-team", directory % PARTITIONS)
}

fn directory_path(directory: usize) -> String {
    let (project, number) = (project(directory), directory % DIRECTORIES);
    format!("{VOLUME}/{project}/the-results-of-its-jobs/{number:04}-one-run-of-one-job")
}

fn file_path(file: usize, directory: usize) -> String {
    format!("{}/{file:06}-a-part-of-the-output", directory_path(directory))
}

fn mkdir(path: &str) -> Op<'_> {
    Op::Mkdir { path, mode: None, owner: None }
}

fn spread_volume() -> Replica {
    let lanes = (0..LANES).map(|index| common::lane(index, LANES)).collect();
    let (out, batch, slot, sent, answered) = Default::default();
    let mut it = Replica { lanes, out, placement: Placement::even(1), batch, slot, sent, answered };
    let reply_to = ReplyTo { unbatcher: ME, conn: ConnId(0), tag: Tag(0) };
    let open = Broadcast::OpenSession { reply_to, responder: ME, principal: Principal(0) };
    it.batch.push_broadcast(&open);
    it.settle();
    it.prepare(ROOT_PARTITION, mkdir(VOLUME));
    it.prepare(owner(0), Op::Split { path: VOLUME, most_split_directories: 1 });
    for directory in 0..DIRECTORIES {
        let (to, start, path) = (owner(directory), &project(directory), directory_path(directory));
        if directory < PARTITIONS {
            let end = Some(&*format!("{start}!"));
            it.prepare(to, Op::Transfer { path: VOLUME, start, end, to });
            it.prepare(to, mkdir(&format!("{VOLUME}/{start}")));
            it.prepare(to, mkdir(path.rsplit_once('/').unwrap().0));
        }
        it.prepare(to, mkdir(&path));
    }
    for file in 0..FILES {
        let path = &file_path(file, file);
        let create = Op::Create { path, size: Some(1000), mode: None, owner: None };
        it.send(Route::One(owner(file)), create);
        if (file + 1) % RENAMES_PER_SLOT == 0 {
            it.settle();
        }
    }
    it
}

fn main() {
    let (mut replica, mut places) = (spread_volume(), Vec::from_iter(0..FILES));
    let mut numbers = std::env::args().skip(1).map(|it| it.parse().expect("arguments are numbers"));
    let renames = numbers.next().unwrap_or(16 * FILES);
    let percentages = if numbers.len() == 0 { vec![0, 10, 100] } else { numbers.collect() };
    let mut other_work = vec![0u8; OTHER_WORK_BYTES];
    for crossing_percent in percentages {
        let mut times = Vec::new();
        for step in 0..renames {
            let file = step * 7919 % FILES;
            let crosses = step * 37 % 100 < crossing_percent;
            let old = places[file];
            let new = old + PARTITIONS + if crosses { 1 + step % (PARTITIONS - 1) } else { 0 };
            places[file] = new;
            let (from, to) = (&file_path(file, old), &file_path(file, new));
            let route =
                if crosses { Route::two(owner(old), owner(new)) } else { Route::One(owner(old)) };
            replica
                .send(route, Op::Rename { from, to, replace: false, token: None, to_token: None });
            if (step + 1) % RENAMES_PER_SLOT == 0 {
                black_box(&mut other_work).iter_mut().step_by(64).for_each(|byte| *byte ^= 1);
                times.push(replica.measure_slot());
                replica.check_replies();
            }
        }
        replica.settle();
        times.sort();
        let each = times[times.len() / 2] / RENAMES_PER_SLOT as u32;
        println!(
            "{crossing_percent:3}% between partitions: {each:.2?} a rename, in the median slot"
        );
    }
}
