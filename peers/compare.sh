#!/usr/bin/env bash
# Usage: compare.sh [seconds]
#
# Runs the peers and gridlog in turn on the same cores, and prints the highest rate that each
# held with p99 <= 20 ms. Every round is shown. See crates/measuring/README.md for what each is asked.
# Needs Linux, Rust, Go, Java and Maven.
#
#   CPUS     a taskset list for servers and load together, such as 0-15 (default: all)
#   ROUNDS   how often the systems take turns (default 3)
#   SYSTEMS  which to run (default "etcd zookeeper hdfs gridlog"). Aeron is a plain log: see aeron/run.sh
#   DEPTHS   the numbers of outstanding requests to try on the peers
#   LAYOUT   flags for `gridlog up`
#   BENCH    more flags for `gridlog bench`, such as "--files 1000000"
#   GRIDLOG  the program (default: it is built)
#   PORT     the first of 300 ports (default 24100)
#   TMPDIR   where the data goes: it must be a real disk, not tmpfs
set -euo pipefail
seconds=${1:-15} limit_ms=20
export PORT=${PORT:-24100} DEPTHS=${DEPTHS:-64 128 256 384 512 768 1024 1536 2048}
root=$(cd "$(dirname "$0")/.." && pwd)
if [[ -z ${GRIDLOG:-} ]]; then
  (cd "$root" && cargo build --release --quiet)
  GRIDLOG=$root/target/release/gridlog
fi
[[ -z ${CPUS:-} ]] || taskset -cp "$CPUS" $$ >/dev/null
tmp=$(mktemp -d) cluster=

stop_gridlog() {
  [[ -z $cluster ]] || { kill "$cluster" && wait "$cluster"; } || true
  cluster=
  rm -rf "$tmp/gridlog"
}
trap 'stop_gridlog; rm -rf "$tmp"' EXIT
trap 'exit 130' INT TERM

# Each of these sets `rate`, and shows its trials on standard error.
measure_peer() {
  # shellcheck disable=SC2086
  case $1 in
    hdfs) "$root/peers/hdfs/run.sh" "$seconds" ;;
    *) RUNS=$(printf 'mixed:%s ' $DEPTHS) "$root/peers/run.sh" "$1" "$seconds" ;;
  esac | tee "$tmp/trials" >&2
  rate=$(awk -v limit=$limit_ms '
    { for (i = 1; i <= NF; i++) { split($i, pair, "="); field[pair[1]] = pair[2] + 0 } }
    field["p99_ms"] <= limit && field["ops_per_s"] > best { best = field["ops_per_s"] }
    END { print best + 0 }' "$tmp/trials")
}

measure_gridlog() {
  : >"$tmp/up.log"
  # shellcheck disable=SC2086
  "$GRIDLOG" up --dir "$tmp/gridlog" --base-port $((PORT + 10)) ${LAYOUT:-} >"$tmp/up.log" 2>&1 &
  cluster=$!
  until grep -q '^ready' "$tmp/up.log"; do
    kill -0 "$cluster" 2>/dev/null || { cat "$tmp/up.log" >&2; exit 1; }
    sleep 0.2
  done
  # shellcheck disable=SC2086
  "$GRIDLOG" bench --config "$tmp/gridlog/cluster.toml" --workload "$root/workloads/larchmont.toml" \
    --seconds "$seconds" ${BENCH:-} | tee "$tmp/trials" >&2
  stop_gridlog
  rate=$(awk '/operations\/s holds/ { gsub(",", ""); held = $1 } END { print held + 0 }' "$tmp/trials")
}

for round in $(seq "${ROUNDS:-3}"); do
  line="round=$round cores=$(nproc)" best_peer=0 ours=0
  for system in ${SYSTEMS:-etcd zookeeper hdfs gridlog}; do
    if [[ $system == gridlog ]]; then
      measure_gridlog
      ours=$rate
    else
      measure_peer "$system"
      best_peer=$((rate > best_peer ? rate : best_peer))
    fi
    line+=" $system=$rate"
  done
  if ((ours > 0 && best_peer > 0)); then
    line+=" ratio=$(awk "BEGIN { printf \"%.1f\", $ours / $best_peer }")"
  fi
  echo "$line"
done
