#!/usr/bin/env bash
# Starts a fresh cluster on this machine, runs `gridlog bench` against it once for each quoted set
# of arguments, and removes it.
#
#   scripts/measure.sh '--shards 4 --replicas 2' '--workload workloads/larchmont.toml --rate 1000000'
#
# GRIDLOG names the program. TMPDIR must be on a real disk.
set -euo pipefail
gridlog=${GRIDLOG:-target/release/gridlog}
read -ra layout <<<"$1"
shift

dir=$(mktemp -d)
"$gridlog" up --dir "$dir/cluster" "${layout[@]}" >"$dir/up.log" 2>&1 &
up=$!
trap 'kill $up 2>/dev/null; wait $up || true; rm -rf "$dir"' EXIT
until grep -q '^ready' "$dir/up.log"; do
  kill -0 $up 2>/dev/null || { cat "$dir/up.log" >&2; exit 1; }
  sleep 0.1
done

export GRIDLOG_CONFIG=$dir/cluster/cluster.toml
for run in "$@"; do
  read -ra arguments <<<"$run"
  "$gridlog" bench "${arguments[@]}"
done
