//! Loads a store, times operations on it and turns it over, on one thread.

use std::time::{Duration, Instant};

use gridlog_metadata::api::Op;
use gridlog_protocol::{Route, codec};

use crate::forest::{Forest, Popularity, Task};

const BATCH_OPS: usize = 1024;
const TIME_FOR_EACH: Duration = Duration::from_millis(700);

pub struct Request {
    pub route: Route,
    pub is_read: bool,
    pub bytes: Vec<u8>,
}

pub trait Subject {
    /// Panics if any fails.
    fn serve(&mut self, requests: &[Request]);
}

/// Batches operations, and times only the serving of them.
struct Feeder<'a, S> {
    subject: &'a mut S,
    batch: &'a mut [Request],
    waiting: usize,
    served: u32,
    spent: Duration,
}

impl<S: Subject> Feeder<'_, S> {
    fn push(&mut self, op: Op<'_>) {
        let request = &mut self.batch[self.waiting];
        (request.route, request.is_read) = (op.route(), op.is_read());
        request.bytes.clear();
        codec::append(&op, &mut request.bytes);
        self.waiting += 1;
        if self.waiting == BATCH_OPS {
            self.flush();
        }
    }

    fn flush(&mut self) {
        let start = Instant::now();
        self.subject.serve(&self.batch[..self.waiting]);
        self.spent += start.elapsed();
        self.served += std::mem::take(&mut self.waiting) as u32;
    }
}

pub struct Harness {
    pub forest: Forest,
    batch: Vec<Request>,
    resident_at_start: u64,
}

impl Harness {
    /// Takes `[MILLIONS_OF_FILES] [--one-directory]` from the command line.
    pub fn from_args() -> Harness {
        let millions = std::env::args().find_map(|arg| arg.parse().ok()).unwrap_or(20.0);
        let one_directory = std::env::args().any(|arg| arg == "--one-directory");
        let forest = Forest::new((millions * 1e6) as usize, one_directory);
        let route = Op::Stat { path: "/" }.route();
        let request = |_| Request { route, is_read: true, bytes: Vec::with_capacity(320) };
        Harness {
            forest,
            batch: (0..BATCH_OPS).map(request).collect(),
            resident_at_start: resident(),
        }
    }

    pub fn load(&mut self, subject: &mut impl Subject) {
        let each = self.time(subject, |forest, feeder| forest.load(|op| feeder.push(op)));
        self.report_memory("loaded", each);
    }

    pub fn turn_over(&mut self, subject: &mut impl Subject) {
        let each = self.time(subject, |forest, feeder| forest.turn_over(|op| feeder.push(op)));
        self.report_memory("turned over", each);
    }

    pub fn time_operations(&mut self, subject: &mut impl Subject) {
        for popularity in [Popularity::Skewed, Popularity::Flat] {
            print!("{popularity:?}:");
            for task in [Task::Stat, Task::List, Task::SetAttr, Task::Churn] {
                let each = self.time(subject, |forest, feeder| {
                    while feeder.spent < TIME_FOR_EACH {
                        feeder.push(forest.next(task, popularity));
                    }
                });
                print!("  {task:?} {each:.2?}");
            }
            println!();
        }
    }

    fn time<S: Subject>(
        &mut self,
        subject: &mut S,
        feed: impl FnOnce(&mut Forest, &mut Feeder<'_, S>),
    ) -> Duration {
        let batch = &mut self.batch;
        let mut feeder = Feeder { subject, batch, waiting: 0, served: 0, spent: Duration::ZERO };
        feed(&mut self.forest, &mut feeder);
        feeder.flush();
        feeder.spent / feeder.served
    }

    fn report_memory(&self, what: &str, each: Duration) {
        let files = self.forest.files();
        let bytes = resident().saturating_sub(self.resident_at_start) as f64 / files as f64;
        println!("{what}: {files} files, {bytes:.1} resident bytes a file, {each:.2?} a write");
    }
}

fn resident() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").expect("this needs Linux");
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10
}
