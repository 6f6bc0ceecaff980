#!/usr/bin/env bash
# Usage: scripts/spread-or-whole.sh [WORKLOAD...]
#
# Finds the highest rate that each workload holds in one volume: first with the planner paused, and then
# after the planner has had SETTLE seconds at that rate. The default is every shipped workload of files
# that has pipelined clients. Run it from the repository's root. It takes the variables of figures.sh, and:
#
#   GUESS   the rate at which each search begins (default 300000)
#   SETTLE  the seconds before the second search (default 30)
set -euo pipefail
export BENCH="--volumes 1 ${BENCH:---files 4000000}"
workloads=("$@")
if (($# == 0)); then
  for file in workloads/*.toml; do
    [[ $file == */kv.toml || $file == */frontends* ]] || workloads+=("$(basename "$file" .toml)")
  done
fi
for workload in "${workloads[@]}"; do
  scripts/figures.sh spread_or_whole "$workload" "${SETTLE:-30}" "${GUESS:-300000}"
done
