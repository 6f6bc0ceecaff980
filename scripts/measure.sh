#!/usr/bin/env bash
# Starts a fresh cluster on this machine, runs `gridlog bench` against it once for each quoted set
# of arguments, and removes it.
#
#   scripts/measure.sh '--shards 4 --replicas 2' '--workload workloads/larchmont.toml --rate 1000000'
#
# GRIDLOG names the program. TMPDIR must be on a real disk.
set -euo pipefail
source "$(dirname "$0")/cluster.sh"

read -ra layout <<<"$1"
start_cluster "${layout[@]}"
for run in "${@:2}"; do
  read -ra arguments <<<"$run"
  "$gridlog" bench "${arguments[@]}"
done
