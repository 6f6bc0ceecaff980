#!/usr/bin/env bash
# Offers a volume that is in one partition more than one lane can carry, and shows how soon the planner ends the refusals.
#
#   scripts/sudden-peak.sh RATE [SECONDS]     as in: 1500000 25
#
#   GRIDLOG   the program
#   LAYOUT    the flags for `gridlog up`, beside one acceptor and one replica
#   FILES     the size of the volume (default 5,000,000)
#   DELAY_MS  what is added to each trip through the log (default 20), as many machines would add it
#
# It needs root, jq and python3, and runs in a network namespace of its own.
# shellcheck disable=SC2086
set -euo pipefail
(($# > 0)) || { sed -n '2,/^# shellcheck/{/shellcheck/d;s/^# \?//p}' "$0" >&2; exit 2; }
[[ -n ${IS_ISOLATED:-} ]] || IS_ISOLATED=yes exec unshare --net "$0" "$@"
ip link set lo up
source scripts/cluster.sh

bench() { "$gridlog" bench --workload workloads/one-volume.toml --files "${FILES:-5000000}" "$@" 2>"$scratch/bench.log"; }

delay_the_acceptor() {
  local name=acceptor-0-0 behind=127.0.0.1:20999 address
  address=$(node_has $name .address)
  kill_node $name
  "$gridlog" node --name $name --data "$cluster/$name" --listen $behind >>"$cluster/$name.log" 2>&1 &
  started+=($!)
  python3 scripts/delay.py "$address" $behind "${DELAY_MS:-20}" 2>/dev/null &
  started+=($!)
  "$gridlog" mkdir /delayed --timeout 30 >/dev/null
}

start_cluster --tls --grid 1x1 --replicas 1 --base-port 21000 ${LAYOUT:---lanes 6 --batchers 4 --unbatchers 0}
"$gridlog" settings set auto-split paused >/dev/null
bench --load-only
delay_the_acceptor
"$gridlog" settings set auto-split on >/dev/null
bench --rate "$1" --seconds "${2:-25}" --warmup 0 --json >"$scratch/report.json" || { tail -n 8 "$scratch/bench.log"; exit 1; }
jq -L scripts -r 'include "report"; "\(.refused) refused, \(last_refusal), \(.wrong) wrong; thousands refused in each second: "
  + ([.raw.timeline as $ticks | range(0; $ticks | length; 10) | $ticks[.:. + 10] | map(.refused) | add / 1000 | round] | join(" "))' "$scratch/report.json"
"$gridlog" status --json | jq -c '.planner.counts' || true
