//! Gives libFuzzer the target that `$FUZZ_TARGET` names, and writes its seeds into `$FUZZ_CORPUS`.

#![no_main]

use std::path::Path;
use std::sync::LazyLock;
use std::{env, fs};

use gridlog_fuzz::{Target, protobuf};
use libfuzzer_sys::fuzzer_mutate;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// The target whose inputs are protobuf messages.
const PROTOBUF_TARGET: &str = "gateway";
/// How much one mutation may lengthen a field. It is enough to pass the longest name.
const MAX_GROWTH_BYTES: usize = 300;

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = env::var("FUZZ_TARGET").expect("set FUZZ_TARGET, or use crates/testing/fuzz/run.sh");
    Target::named(&name).expect("FUZZ_TARGET must name a module in crates/testing/fuzz/src/targets")
});

fn write_seeds() {
    let Some(corpus) = env::var_os("FUZZ_CORPUS") else { return };
    for (index, seed) in (TARGET.seeds)().iter().enumerate() {
        let path = Path::new(&corpus).join(format!("seed-{index}"));
        fs::write(path, seed).expect("FUZZ_CORPUS must be a folder that can be written");
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |input: &[u8]| (TARGET.fuzz)(input));

libfuzzer_sys::fuzz_mutator!(|data: &mut [u8], size: usize, max_size: usize, seed: u32| {
    let mut rng = SmallRng::seed_from_u64(seed.into());
    if TARGET.name == PROTOBUF_TARGET && rng.random_ratio(9, 10) {
        let mutated = protobuf::mutate(&data[..size], &mut rng, &mutate_bytes);
        if mutated.len() <= max_size {
            data[..mutated.len()].copy_from_slice(&mutated);
            return mutated.len();
        }
    }
    fuzzer_mutate(data, size, max_size)
});

fn mutate_bytes(bytes: &[u8]) -> Vec<u8> {
    let mut buffer = [bytes, &[0; MAX_GROWTH_BYTES]].concat();
    let size = fuzzer_mutate(&mut buffer, bytes.len(), bytes.len() + MAX_GROWTH_BYTES);
    buffer.truncate(size);
    buffer
}
