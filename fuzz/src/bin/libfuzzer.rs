//! Gives libFuzzer the target that `$FUZZ_TARGET` names, and writes its seeds into `$FUZZ_CORPUS`.

#![no_main]

use std::path::Path;
use std::sync::LazyLock;
use std::{env, fs};

use gridlog_fuzz::Target;

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = env::var("FUZZ_TARGET").expect("set FUZZ_TARGET, or use fuzz/run.sh");
    Target::named(&name).expect("FUZZ_TARGET must name a module in fuzz/src/targets")
});

fn write_seeds() {
    let Some(corpus) = env::var_os("FUZZ_CORPUS") else { return };
    for (index, seed) in (TARGET.seeds)().iter().enumerate() {
        let path = Path::new(&corpus).join(format!("seed-{index}"));
        fs::write(path, seed).expect("FUZZ_CORPUS must be a folder that can be written");
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |input: &[u8]| (TARGET.fuzz)(input));
