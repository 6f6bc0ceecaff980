//! Measures the namespace alone: memory, time for each operation, checkpoint and restore.
//!
//! ```sh
//! cargo run --release -p gridlog-metadata --example measure -- \
//!     [MILLIONS_OF_FILES] [--one-directory] [--no-turnover] [--data=BYTES]
//! ```

mod forest;
mod harness;
mod transactions;

use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use gridlog_machine::{PartitionId, Reading, Route, StateMachine};
use gridlog_metadata::Namespace;
use harness::{Harness, Request, Subject};
use transactions::Namespaces;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PREFETCH_GROUP: usize = 32;
const TURNOVERS: usize = 3;

struct Partitions {
    namespaces: Namespaces,
    prefetches: bool,
    result: Vec<u8>,
}

impl Subject for Partitions {
    fn serve(&mut self, requests: &[Request]) {
        for group in requests.chunks(PREFETCH_GROUP) {
            if self.prefetches && group.iter().all(|request| request.is_read) {
                self.read_all(group);
                continue;
            }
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
        for Request { route, bytes, .. } in group {
            let id = route.first();
            upcoming.extend(self.namespaces.all[usize::from(id.0)].as_ref().zip(Some(&bytes[..])));
        }
        Namespace::prefetch(&upcoming);
    }

    fn read_all(&mut self, group: &[Request]) {
        let log_ms = self.namespaces.next_moment().log_ms;
        let readings = Vec::from_iter(group.iter().map(|Request { route, bytes, .. }| {
            let machine = self.namespaces.all[usize::from(route.first().0)].as_ref().unwrap();
            Reading { machine, log_ms, query: bytes }
        }));
        Namespace::read_all(&readings, |_, result| {
            assert_eq!(result[0], 0, "{:?}", gridlog_metadata::api::decode_reply(result));
            ControlFlow::Continue(())
        });
    }

    fn serve_one(&mut self, Request { route, is_read, bytes }: &Request) {
        let (at, result) = (self.namespaces.next_moment(), &mut self.result);
        result.clear();
        match route {
            &Route::One(id) if *is_read => self.namespaces.get(id).read(at.log_ms, bytes, result),
            &Route::One(id) => self.namespaces.get(id).apply(at, bytes, result),
            Route::Many(participants) => self.namespaces.transact(participants, bytes, result),
        }
        assert_eq!(result[0], 0, "{:?}", gridlog_metadata::api::decode_reply(result));
    }

    fn time_checkpoints(&self, files: u64) {
        let [mut writing, mut auditing, mut reading] = [Duration::ZERO; 3];
        let (mut written, mut estimated) = (0, 0);
        let (mut image, mut restored) = (Vec::new(), Vec::new());
        for namespace in self.namespaces.all.iter().flatten() {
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
        for namespace in self.namespaces.all.iter().flatten() {
            let start = Instant::now();
            namespace.audit().unwrap();
            auditing += start.elapsed();
        }
        let millions_a_second = |time: Duration| files as f64 / time.as_secs_f64() / 1e6;
        println!("size_bytes: {:.1} a file", estimated as f64 / files as f64);
        println!(
            "checkpoint: {:.1} bytes a file, written at {:.1}M files/s, restored at {:.1}M files/s",
            written as f64 / files as f64,
            millions_a_second(writing),
            millions_a_second(reading),
        );
        println!("audit: {:.1}M files/s", millions_a_second(auditing));
    }
}

fn main() {
    let mut partitions =
        Partitions { namespaces: Namespaces::new(), prefetches: false, result: Vec::new() };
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
