#!/usr/bin/env bash
# Fuzzes each target on one core. Needs cargo-fuzz; with no sanitizer, stable Rust will do.
# usage: fuzz/run.sh [SECONDS [TARGET...]]
set -euo pipefail
cd "$(dirname "$0")/.."
seconds=${1:-30}
targets=${*:2}

[ -d fuzz/corpus ] || cargo run --quiet --manifest-path fuzz/Cargo.toml --example seeds
mkdir -p fuzz/target
status=0
for target in ${targets:-$(basename -s .rs fuzz/fuzz_targets/*.rs)}; do
    log=fuzz/target/$target.log
    if cargo fuzz run --sanitizer none "$target" -- -max_total_time="$seconds" -timeout=10 >"$log" 2>&1; then
        echo "$target: $(grep '^Done' "$log")"
    else
        echo "$target: FAILED, see $log"
        status=1
    fi
done
exit $status
