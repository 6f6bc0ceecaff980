#!/usr/bin/env bash
# Usage: scripts/optimize.sh
#
# Builds target/optimized/gridlog with profile-guided optimization. It builds a program that counts
# its branches, runs local clusters of that under load, and builds again with the counts.
#
# On x86-64 the program is for x86-64-v3, which has AVX2. It is marked so, and on an older processor the
# C library refuses to start it, with the message "CPU ISA level is lower than required".
#
# It needs an llvm-profdata of the compiler's own LLVM version: `rustup component add llvm-tools`, or
# Debian's llvm-N, where `rustc -vV` gives N. It also needs the GNU linker. TMPDIR must be on a real disk.
set -euo pipefail
cd "$(dirname "$0")/.."
host=$(rustc --print host-tuple)
llvm=$(rustc -vV | sed -n 's/^LLVM version: \([0-9]*\).*/\1/p')
profdata=$(command -v "$(rustc --print sysroot)/lib/rustlib/$host/bin/llvm-profdata" || command -v "llvm-profdata-$llvm") || {
  echo "llvm-profdata $llvm is missing. Run \`rustup component add llvm-tools\`, or install llvm-$llvm." >&2
  exit 1
}

export GRIDLOG=target/optimized/counting/$host/release/gridlog
source scripts/cluster.sh

# Only the GNU linker can write that mark. A check in `main` could come too late.
for_processor=
[[ $host != x86_64-*-gnu ]] || for_processor="-Ctarget-cpu=x86-64-v3 -Clinker-features=-lld -Clink-arg=-Wl,-z,x86-64-v3"

# build FOLDER FLAG. Naming the target keeps the flag away from build scripts.
build() {
  RUSTFLAGS="${RUSTFLAGS:-} $for_processor $2" cargo build --release --locked --bin gridlog --target "$host" --target-dir "target/optimized/$1"
}

# train WORKLOAD RATE [FLAGS]. A rate that does not hold still gives good counts.
train() {
  echo "training on $1"
  "$gridlog" bench --workload "workloads/$1.toml" --rate "$2" --seconds 8 --files 1000000 "${@:3}" &>"$scratch/bench.log" ||
    { tail -n 8 "$scratch/bench.log" >&2; exit 1; }
}

build counting "-Cprofile-generate=$PWD/target/optimized/counts"
rm -rf target/optimized/counts
rate=$(($(nproc) * 6000))
start_cluster --shards 2 --replicas 2 --lanes 2 --tls
train larchmont $rate
stop_cluster
# The volume is spread as it is loaded, so that renames cross partitions.
start_cluster --servers 3 --lanes 3 --tls
train one-volume $((rate * 2))
stop_cluster
start_cluster --replicas 2 --lanes 2 --unbatchers 0 --sidecars 2 --tls
train frontends $((rate / 4)) --connections $((rate / 4 / 130))
stop_cluster
start_cluster --machine kv --replicas 2 --lanes 2
train kv $rate
stop_cluster

"$profdata" merge -o "$scratch/counts.profdata" target/optimized/counts
build guided "-Cprofile-use=$scratch/counts.profdata"
cp "target/optimized/guided/$host/release/gridlog" target/optimized/gridlog
echo "built target/optimized/gridlog"
