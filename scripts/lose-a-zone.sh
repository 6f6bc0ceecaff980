#!/usr/bin/env bash
# Measures the service that is lost when a zone or a node of a local cluster fails under load, and returns.
#
#   scripts/lose-a-zone.sh RATE FAULT:VICTIM[:AWAY:AFTER]...     as in: 500000 kill:zone wipe:replica:1:60
#
# A fault is kill, wipe, freeze, none or, for a zone, cut. A victim is the leader's zone, or a node of one role
# in it. The cluster has the production settings: TLS, one volume, the planner, and metrics that are read.
# The victim is AWAY for some seconds, and the load goes on for some AFTER its return. The defaults are 2 and 4 for
# a node. For a zone they are 14 and 10, so that the grid shrinks and grows meanwhile.
#
#   GRIDLOG   the program
#   LAYOUT    more flags for `gridlog up`
#   WORKLOAD  the workload's file
#   FILES     the size of the namespace (default 4,000,000)
#   SPREAD    the seconds of load before the first fault, in which the volume is spread (default 15)
#   ABSENCE   the healer's delay in seconds, for shorter runs (default 10)
#   CORES     the cores on which the victim is started again, such as 0-7
#   VERIFY    if it is set, `gridlog verify` is timed under the load before the first fault
#
# It needs root, jq, curl and nft, and runs in a network namespace of its own.
# shellcheck disable=SC2086
set -euo pipefail
(($# > 1)) || { sed -n '2,/^# shellcheck/{/shellcheck/d;s/^# \?//p}' "$0" >&2; exit 2; }
[[ -n ${IS_ISOLATED:-} ]] || IS_ISOLATED=yes exec unshare --net "$0" "$@"
ip link set lo up
source scripts/cluster.sh
rate=$1

bench() {
  "$gridlog" bench --workload "${WORKLOAD:-workloads/one-volume.toml}" --files "${FILES:-4000000}" --rate "$rate" \
    --json "$@" >"$scratch/report.json" 2>"$scratch/bench.log" || { tail -n 8 "$scratch/bench.log"; exit 1; }
}

# Zone z1 has the addresses 127.0.1.x, and so on. The load's are in no zone.
cut_off() {
  local zone=127.0.${1#z}.0/24
  nft "table ip cut { chain rules { type filter hook input priority 0
    ip saddr $zone ip daddr != $zone drop; ip saddr != $zone ip daddr $zone drop; }; }"
}

prepare() {
  local pages
  start_cluster --zones 3 --tls ${LAYOUT:---shards 2 --lanes 3}
  "$gridlog" healing on --absence "${ABSENCE:-10}" >/dev/null
  pages=$(ask '.nodes[] | "http://\(.http)/metrics"')
  while sleep 1; do curl -sZ -m 1 $pages &>/dev/null || true; done &
  started+=($!)
  bench --seconds "${SPREAD:-15}" --warmup 0
  jq -L scripts -r 'include "report"; "at first: \(line)"' "$scratch/report.json"
  [[ -z ${VERIFY:-} ]] || verify_under_load
}

verify_under_load() {
  local running began outcome
  bench --seconds 12 --warmup 0 &
  running=$!
  sleep 2
  began=$EPOCHREALTIME
  "$gridlog" verify &>"$scratch/verify.log" && outcome=agreed || outcome="failed ($(tail -n 1 "$scratch/verify.log"))"
  outcome+=" after $(jq -n "($EPOCHREALTIME - $began) * 10 | round / 10") s"
  wait $running
  jq -L scripts -r --arg outcome "$outcome" 'include "report"; "verify \($outcome): p99 \(p99s), \(lost)"' "$scratch/report.json"
}

wait_until_healthy() { timeout 600 sh -c "until '$gridlog' health >/dev/null 2>&1; do sleep 0.2; done"; }

# When a replica that was started at $2 had its snapshots and then its journal in memory.
load_of() {
  local step at said=
  for step in "read the snapshots" "loaded the checkpoint"; do
    at=$(grep "$step" "$cluster/$1.log" | tail -n 1 | cut -d ' ' -f 1)
    said+=$(jq -nr "\" $step after \(($(date -d "$at" +%s.%N) - $2) * 10 | round / 10) s;\"")
  done
  echo "  $1$said $(du -cm "$cluster/$1"/replica/image-* 2>/dev/null | tail -n 1 | cut -f 1) MiB of large snapshots"
}

lose() {
  local fault=$1 victim=$2 away=${3:-2} after=${4:-4} zone nodes names pids name begin running returned
  [[ $victim != zone ]] || away=${3:-14} after=${4:-10}
  zone=$(ask '.nodes[] | select(.leading).zone')
  nodes=$(ask "[.nodes[] | select(.zone == \"$zone\")] | if \"$victim\" == \"zone\" then .[]
    else first(.[] | select(.name | test(\"^$victim-[0-9]\"))) end")
  names=$(jq -r .name <<<"$nodes") pids=$(jq .pid <<<"$nodes") begin=$((EPOCHSECONDS + 4))
  bench --seconds $((1 + away + after)) --start-at $begin --warmup 0 &
  running=$!
  sleep "$(jq -n "$begin + 1 - now")"
  case $fault in
    kill | wipe) kill -KILL $pids && { wait $pids || true; } 2>/dev/null ;;
    freeze) kill -STOP $pids ;;
    cut) cut_off "$zone" ;;
  esac
  # Freeing gigabytes at once would stall the disk that the other nodes share.
  [[ $fault != wipe ]] || for name in $names; do mv "$cluster/$name" "$cluster/lost-$name-$begin"; done
  sleep "$away"
  case $fault in
    kill | wipe) for name in $names; do start_node "$name" ${CORES:+taskset -c $CORES}; done ;;
    freeze) kill -CONT $pids ;;
    cut) nft delete table ip cut ;;
  esac
  returned=$EPOCHREALTIME
  wait_until_healthy
  local whole="$EPOCHREALTIME - $returned"
  wait $running
  jq -L scripts -r "include \"report\"; \"$fault $victim: \(lost), healthy after \($whole | places(1)) s; \(slow_spells)\"" "$scratch/report.json"
  [[ $fault != kill && $fault != wipe ]] || for name in $(grep '^replica-' <<<"$names"); do load_of "$name" "$returned"; done
}

prepare
for loss in "${@:2}"; do lose ${loss//:/ }; done
