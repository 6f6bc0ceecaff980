#!/usr/bin/env bash
# Fuzzes each target on one core, with libFuzzer. It needs stable Rust and a C++ compiler.
# Corpora, logs and failing inputs are kept in target/fuzz/. To run a failing input again:
#   FUZZ_TARGET=NAME target/fuzz/*/debug/libfuzzer FILE
# usage: crates/testing/fuzz/run.sh [SECONDS [TARGET...]]
set -euo pipefail
cd "$(dirname "$0")/../../.."
seconds=${1:-30}
targets=${*:2}
out=target/fuzz
host=$(rustc --print host-tuple)

# Naming the platform keeps the coverage counters out of build scripts.
RUSTFLAGS="-Cpasses=sancov-module -Cllvm-args=-sanitizer-coverage-level=4 \
-Cllvm-args=-sanitizer-coverage-inline-8bit-counters -Cllvm-args=-sanitizer-coverage-pc-table \
-Cllvm-args=-sanitizer-coverage-trace-compares" CARGO_INCREMENTAL=0 \
    cargo build --locked -p gridlog-fuzz --features libfuzzer --target "$host" --target-dir $out

status=0
for target in ${targets:-$(basename -s .rs crates/testing/fuzz/src/targets/* | grep -vx mod)}; do
    corpus=$out/corpus/$target log=$out/$target.log
    mkdir -p "$corpus"
    if FUZZ_TARGET=$target FUZZ_CORPUS=$corpus "$out/$host/debug/libfuzzer" "$corpus" \
        -artifact_prefix="$out/$target-" -max_total_time="$seconds" -timeout=10 >"$log" 2>&1; then
        echo "$target: $(grep '^Done' "$log")"
    else
        echo "$target: FAILED, see $log"
        status=1
    fi
done
exit $status
