//! One module for each target.

mod checkpoint;
mod commands;
mod config;
mod gateway;
mod handshake;
mod images;
mod manifest;
mod messages;
mod requests;
mod responses;
mod sidecar;
mod transactions;
mod vote_log;
mod workload;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::seeds;

/// How many inputs the smoke test makes from a target's seeds.
const SMOKE_TEST_INPUTS: usize = 200;

pub struct Target {
    pub name: &'static str,
    /// Panics if the input reveals a fault.
    pub fuzz: fn(&[u8]),
    pub seeds: fn() -> Vec<Vec<u8>>,
}

impl Target {
    pub fn named(name: &str) -> Option<&'static Target> {
        TARGETS.iter().find(|target| target.name == name)
    }

    /// Runs the seeds, and the same few mutations of them every time.
    pub fn smoke_test(&self) {
        let (seeds, mut rng) = ((self.seeds)(), SmallRng::seed_from_u64(0));
        seeds.iter().for_each(|seed| (self.fuzz)(seed));
        for seed in seeds.iter().filter(|seed| !seed.is_empty()).cycle().take(SMOKE_TEST_INPUTS) {
            let mut input = seed.clone();
            input[rng.random_range(0..seed.len())] = rng.random();
            (self.fuzz)(&input);
        }
    }
}

/// Lists each target with its seeds in `TARGETS`, and gives it a smoke test.
macro_rules! targets {
    ($($name:ident: $seeds:path,)*) => {
        pub const TARGETS: &[Target] =
            &[$(Target { name: stringify!($name), fuzz: $name::fuzz, seeds: $seeds }),*];

        $(#[test]
        fn $name() {
            Target::named(stringify!($name)).expect("it is listed above").smoke_test();
        })*
    };
}

targets! {
    checkpoint: seeds::any_bytes,
    commands: seeds::commands,
    config: seeds::configs,
    gateway: gateway::seeds,
    handshake: seeds::any_bytes,
    images: seeds::images,
    manifest: seeds::manifests,
    messages: seeds::messages,
    requests: seeds::requests,
    responses: seeds::responses,
    sidecar: sidecar::seeds,
    transactions: transactions::seeds,
    vote_log: seeds::any_bytes,
    workload: seeds::workloads,
}
