//! Measures the namespace alone: memory, time for each operation, checkpoint and restore.
//!
//! ```sh
//! cargo run --release -p gridlog-metadata --example measure -- \
//!     [MILLIONS_OF_FILES] [--one-directory] [--no-turnover]
//! ```

mod forest;
mod harness;

use std::time::{Duration, Instant};

use gridlog_metadata::Namespace;
use gridlog_protocol::{Moment, PartitionId, Position, Route, Side, StateMachine};
use harness::{Harness, Request, Subject};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PREFETCH_GROUP: usize = 32;
const TURNOVERS: usize = 3;

struct Partitions {
    namespaces: Vec<Option<Namespace>>,
    at: Moment,
    prefetches: bool,
    result: Vec<u8>,
}

impl Subject for Partitions {
    fn serve(&mut self, requests: &[Request]) {
        for group in requests.chunks(PREFETCH_GROUP) {
            if self.prefetches {
                self.prefetch(group);
            }
            group.iter().for_each(|request| self.serve_one(request));
        }
    }
}

impl Partitions {
    fn prefetch(&self, group: &[Request]) {
        let mut upcoming = Vec::with_capacity(PREFETCH_GROUP);
        for Request { route: Route::One(id) | Route::Two(id, _), bytes, .. } in group {
            upcoming.extend(self.namespaces[usize::from(id.0)].as_ref().zip(Some(&bytes[..])));
        }
        Namespace::prefetch(&upcoming);
    }

    fn serve_one(&mut self, Request { route, is_read, bytes }: &Request) {
        self.at.position.0 += 1;
        let (at, mut result) = (self.at, std::mem::take(&mut self.result));
        result.clear();
        match *route {
            Route::One(id) if *is_read => self.get(id).read(at.log_ms, bytes, &mut result),
            Route::One(id) => self.get(id).apply(at, bytes, &mut result),
            Route::Two(first, second) => {
                let sides = [(first, Side::First), (second, Side::Second)];
                let [a, b] = sides.map(|(id, side)| self.get(id).facts(at, side, bytes));
                for (id, side) in sides {
                    self.get(id).conclude(at, side, bytes, [&a, &b], &mut result);
                }
            }
        }
        assert_eq!(result[0], 0, "{:?}", gridlog_metadata::api::decode_outcome(&result));
        self.result = result;
    }

    fn get(&mut self, id: PartitionId) -> &mut Namespace {
        self.namespaces[usize::from(id.0)].get_or_insert_with(|| Namespace::new(id))
    }

    fn time_checkpoints(&self, files: u64) {
        let (mut writing, mut reading) = (Duration::ZERO, Duration::ZERO);
        let (mut written, mut estimated) = (0, 0);
        let (mut image, mut restored) = (Vec::new(), Vec::new());
        for namespace in self.namespaces.iter().flatten() {
            image.clear();
            let start = Instant::now();
            namespace.checkpoint(&mut image).unwrap();
            writing += start.elapsed();
            let start = Instant::now();
            restored.push(Namespace::restore(PartitionId(1), &mut &image[..]).unwrap());
            reading += start.elapsed();
            written += image.len() as u64;
            estimated += namespace.size_bytes();
        }
        let millions_a_second = |time: Duration| files as f64 / time.as_secs_f64() / 1e6;
        println!("size_bytes: {:.1} a file", estimated as f64 / files as f64);
        println!(
            "checkpoint: {:.1} bytes a file, written at {:.1}M files/s, restored at {:.1}M files/s",
            written as f64 / files as f64,
            millions_a_second(writing),
            millions_a_second(reading),
        );
    }
}

fn main() {
    let mut partitions = Partitions {
        namespaces: vec![None; 1 << 16],
        at: Moment {
            // As in a cluster that has run for a while, so that ids are not unfairly short.
            position: Position(1 << 36),
            width: 1,
            log_ms: 1 << 30,
            wall_ms: 1_800_000_000_000,
            may_grow: true,
        },
        prefetches: false,
        result: Vec::new(),
    };
    let mut harness = Harness::from_args();
    harness.load(&mut partitions);
    for prefetches in [false, true] {
        println!("prefetch: {prefetches}");
        partitions.prefetches = prefetches;
        harness.time_operations(&mut partitions);
    }
    if !std::env::args().any(|arg| arg == "--no-turnover") {
        (0..TURNOVERS).for_each(|_| harness.turn_over(&mut partitions));
    }
    partitions.time_checkpoints(harness.forest.files());
}
