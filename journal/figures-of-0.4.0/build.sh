#!/usr/bin/env bash
# Usage: build.sh [optimized [peers]]
#
# Builds all that the plans need, side by side. db916e27 is in ../start, and 331305f in first/, if it is wanted.
set -euo pipefail
mkdir -p target && echo $EPOCHSECONDS >target/began
export CARGO_PROFILE_RELEASE_DEBUG=0
running=()
beside() { "${@:2}" &>"target/$1.log" || { tail -n 5 "target/$1.log"; echo "$1 failed"; } | tee -a target/failures & running+=($!); }
plain() { cd "$1" && nice cargo build --release --locked --bin gridlog; }
new() { plain . && cp target/release/gridlog target/plain && nice cargo build --release --locked --example rate && rm target/release/gridlog && cp target/plain target/release/gridlog; }
optimized() { command -v llvm-profdata-22 || { apt-get update -q && apt-get install -qy --no-install-recommends llvm-22; } && scripts/optimize.sh; }
clients() {
  python3 -m venv target/client-tools && target/client-tools/bin/pip install --quiet --editable clients/python
  go build -C clients/go -o /dev/null ./cmd/rate
}
peers() {
  for peer in . hdfs aeron; do mvn -B -q -f peers/$peer/pom.xml dependency:copy-dependencies -DoutputDirectory="$PWD/target/jars"; done
  cd peers && go build -o /dev/null ./load && go build -o /dev/null ./etcd-server
}
cargo fetch --locked --quiet
if [[ ${1:-} == optimized ]]; then
  beside optimized optimized
  mkdir -p v3/target/release && ln -s ../scripts ../workloads v3 && ln -s "$PWD/target/optimized/gridlog" v3/target/release
fi
beside new new
beside clients clients
[[ ${2:-} != peers ]] || beside peers peers
for checkout in ../start first; do
  [[ -d $checkout ]] || continue
  mkdir -p $checkout/scripts && cp scripts/{figures.sh,cluster.sh,report.jq} $checkout/scripts
  beside "${checkout#../}" plain $checkout
done
wait "${running[@]}"
sync
lscpu | grep 'Model name'
