//! Creates and deletes under quotas that stay full, in an open loop: they keep arriving however many wait.

use std::collections::BTreeMap;

use gridlog_machine::Position;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;

const TRIPS: usize = 300;
const TRIP_MS: u64 = 2;
const CREATES_PER_TRIP: usize = 12;
const DELETES_PER_TRIP: usize = 8;
const RANGES: u16 = 4;

struct Write {
    path: String,
    is_create: bool,
    first_trip: usize,
}

/// Clients and a log in which each request, vote and message takes one trip.
struct Churn {
    service: Service,
    rng: SmallRng,
    trip: usize,
    files: Vec<String>,
    sent: Vec<(Write, Route)>,
    undecided: BTreeMap<Position, Write>,
    /// How many trips each write took.
    latencies: Vec<usize>,
    refusals: usize,
}

impl Write {
    fn op(&self) -> Op<'_> {
        if self.is_create { create(&self.path, 1) } else { delete(&self.path) }
    }
}

impl Churn {
    /// Limits each directory to so many names. It is split into ranges, unless its name ends in a digit.
    fn under(limits: &[(&str, u64)]) -> Churn {
        let mut service = spread(&[]);
        service.log.is_checked = false;
        for &(directory, names) in limits {
            service.run(mkdir(directory)).unwrap();
            if !directory.ends_with(|it: char| it.is_ascii_digit()) {
                service.split(directory);
                for range in 0..RANGES {
                    service.transfer(directory, &range.to_string(), None, PartitionId(10 + range));
                }
            }
            service.limit(directory, Some(names), None);
        }
        let (trip, files, sent, undecided, latencies, refusals) = Default::default();
        let rng = SmallRng::seed_from_u64(1);
        Churn { service, rng, trip, files, sent, undecided, latencies, refusals }
    }

    /// Returns the 99th percentile of the trips that a write took, and the most.
    fn run_in(mut self, directories: &[&str]) -> (usize, usize) {
        while self.trip < TRIPS || !self.sent.is_empty() || !self.undecided.is_empty() {
            if self.trip < TRIPS {
                self.offer(directories);
            }
            self.log_one_trip();
        }
        self.service.assert_idle();
        assert_eq!(self.service.used("/v").1, self.files.len() as u64);
        let surplus = TRIPS * (CREATES_PER_TRIP - DELETES_PER_TRIP);
        assert!((surplus / 2..surplus * 3 / 2).contains(&self.refusals), "{}", self.refusals);
        self.latencies.sort();
        (self.latencies[self.latencies.len() * 99 / 100], *self.latencies.last().unwrap())
    }

    fn offer(&mut self, directories: &[&str]) {
        for number in 0..CREATES_PER_TRIP + DELETES_PER_TRIP {
            let is_create = self.files.is_empty()
                || self.rng.random_range(0..CREATES_PER_TRIP + DELETES_PER_TRIP) < CREATES_PER_TRIP;
            let path = if is_create {
                let directory = directories.choose(&mut self.rng).unwrap();
                format!("{directory}/{}-{}-{number}", self.rng.random_range(0..RANGES), self.trip)
            } else {
                self.files.swap_remove(self.rng.random_range(0..self.files.len()))
            };
            let route = Route::One(self.service.owner(&path));
            self.sent.push((Write { path, is_create, first_trip: self.trip }, route));
        }
    }

    fn log_one_trip(&mut self) {
        self.trip += 1;
        self.service.at.log_ms += TRIP_MS;
        for (position, reply) in self.service.log_all_submitted() {
            let write = self.undecided.remove(&position).unwrap();
            self.on_reply(write, reply);
        }
        for (write, route) in std::mem::take(&mut self.sent) {
            match route {
                Route::One(owner) => {
                    let reply = self.service.send_to(owner, write.op());
                    self.on_reply(write, reply);
                }
                Route::Many(participants) => {
                    self.undecided.insert(self.service.begin(&participants, write.op()), write);
                }
            }
        }
        let oldest = self.undecided.values().map(|it| it.first_trip).min().unwrap_or(self.trip);
        assert!(self.trip - oldest < 50, "{} writes wait", self.undecided.len());
    }

    fn on_reply(&mut self, write: Write, reply: Reply) {
        let route = match reply {
            Reply::Redirect(Redirect::Paused) => Route::many([self.service.owner(&write.path)]),
            Reply::Redirect(Redirect::NeedsHome | Redirect::Busy) => {
                self.service.route_with_homes(write.op())
            }
            reply => {
                self.latencies.push(self.trip - write.first_trip);
                return match outcome(reply) {
                    Ok(_) => self.files.extend(write.is_create.then_some(write.path)),
                    Err(Error::QuotaExceeded) => self.refusals += 1,
                    Err(error) => panic!("{:?} got {error:?}", write.op()),
                };
            }
        };
        self.sent.push((write, route));
    }
}

#[test]
fn surplus_creates_are_refused_promptly_while_deletes_go_on() {
    let (p99, slowest) = Churn::under(&[("/v/d", 200)]).run_in(&["/v/d"]);
    assert!(p99 <= 10 && slowest <= 16, "{p99} trips, and at most {slowest}");
}

#[test]
fn surplus_creates_are_refused_promptly_under_nested_quotas_that_are_all_nearly_full() {
    let limits = [
        ("/v/d", 300),
        ("/v/d/a", 130),
        ("/v/d/a/a", 43),
        ("/v/d/a/b", 43),
        ("/v/d/b", 130),
        ("/v/d/b/a", 43),
        ("/v/d/b/b", 43),
    ];
    let (p99, slowest) = Churn::under(&limits).run_in(&limits.map(|(directory, _)| directory));
    assert!(p99 <= 20 && slowest <= 24, "{p99} trips, and at most {slowest}");
}

#[test]
fn surplus_creates_are_refused_promptly_under_unsplit_quotas_within_a_split_one() {
    for outer in [195, 200, 204, 208] {
        let inner = ["/v/d/00", "/v/d/01", "/v/d/10", "/v/d/20"];
        let limits = [&[("/v/d", outer)][..], &inner.map(|directory| (directory, 50))].concat();
        let (p99, _) = Churn::under(&limits).run_in(&inner);
        assert!(p99 <= 20, "{p99} trips under a limit of {outer}");
    }
}
