#!/usr/bin/env bash
# One machine's part in a run of the main job on many machines. docs/performance-cluster.md has the steps.
#
#   machine.sh watch                          samples this machine and its nodes until it is stopped
#   machine.sh serve [--format]               starts this machine's nodes
#   machine.sh load PART                      loads a part of the files, as in 3/30
#   machine.sh offer PART NAME RATE SECONDS START [FLAGS]
#                                             offers a part of RATE from the Unix time START
#   machine.sh floor INDEX NAME SECONDS START ADDRESS...
#                                             times a bare message round the ring of addresses
#   machine.sh record NAME SECONDS START      records a history beside the load, and judges it
#   machine.sh freeze-leader SECONDS START    stops the leader for so long, if it leads from this machine
#   machine.sh kill-proxy SECONDS START       kills this machine's proxy leader, and keeps it down for so long
#   machine.sh collect FOLDER                 puts the results there, compressed
#   machine.sh stop                           kills all that the others have started
#
# All but the last two return at once, and go on in the background.
#
#   GRIDLOG, GRIDLOG_CONFIG  the program and the cluster's file
#   HOST                     this machine's name in that file
#   WORK                     the folder for the nodes' data and for the results
#   NODES                    another folder for the nodes' data, if they have a disk of their own
#   BENCH                    the flags of `gridlog bench` that name the workload
#   WARMUP                   the seconds of load from START that are not measured (default 0)
# shellcheck disable=SC2086
set -euo pipefail
results=$WORK/results
mkdir -p "$results"
ulimit -n "$(ulimit -Hn)"

samples() { python3 "$(dirname "$0")/sample.py" --config "$GRIDLOG_CONFIG" --host "$HOST" "$@"; }

watch() { samples >>"$results/samples.jsonl"; }

serve() { "$GRIDLOG" host --host "$HOST" --data "${NODES:-$WORK/data}" "$@"; }

load() {
  local began=$EPOCHREALTIME
  "$GRIDLOG" bench $BENCH --part "$1" --load-only
  echo "{\"began\": $began, \"ended\": $EPOCHREALTIME}" >"$results/load.json"
}

offer() {
  "$GRIDLOG" bench $BENCH --part "$1" --rate "$3" --seconds "$4" --start-at "$5" --warmup "${WARMUP:-0}" --json "${@:6}" \
    >"$results/part-$2.json"
}

wait_until() { sleep "$(awk "BEGIN { left = $1 - $EPOCHREALTIME; print (left > 0 ? left : 0) }")"; }

floor() {
  wait_until "$4"
  "$GRIDLOG" bench floor "${@:5}" --index "$1" --seconds "$3" >"$results/floor-$2.txt"
}

record() {
  wait_until "$3"
  "$GRIDLOG" history record --seconds "$2" --out "$WORK/history-$1"
  "$GRIDLOG" history check "$WORK/history-$1" >"$results/history-$1.txt"
}

# process_of ROLE: the last process that `serve` started for a node of that role.
process_of() { awk -v role="$1" '$1 == "started" && index($2, role) == 1 { id = $NF } END { print id }' "$results/serve.log"; }

# It looks a few seconds ahead, or the successor's machine would find that it leads too.
freeze-leader() {
  local sample leader
  wait_until $(($2 - 3))
  sample=$(samples --once)
  [[ $sample == *'"leader_leading"'* ]] || return 0
  leader=$(process_of leader)
  wait_until "$2"
  echo "froze $leader at $EPOCHREALTIME"
  kill -STOP "$leader" && sleep "$1" && kill -CONT "$leader"
}

kill-proxy() {
  wait_until "$2"
  local proxy supervisor
  proxy=$(process_of proxy)
  supervisor=$(ps -o ppid= -p "$proxy")
  echo "killed $proxy at $EPOCHREALTIME"
  kill -STOP $supervisor && kill -KILL "$proxy" && sleep "$1" && kill -CONT $supervisor
}

collect() {
  local copy=$WORK/collected log
  cp -rT "$results" "$copy" # The samples grow meanwhile.
  for log in "${NODES:-$WORK/data}"/*.log; do [[ ! -f $log ]] || tail -c 300000 "$log" >"$copy/${log##*/}"; done
  tar -cJf "$1/results.tar.xz" -C "$copy" .
}

stop() { xargs -I GROUP kill -KILL -- -GROUP <"$WORK/groups" 2>/dev/null || true; }

case ${1:-} in
  watch | serve | load | offer | floor | record | freeze-leader | kill-proxy)
    set -m
    "$@" &>>"$results/$1.log" </dev/null &
    echo $! >>"$WORK/groups"
    ;;
  collect | stop) "$@" ;;
  *) sed -n '2,/^# shellcheck/{/shellcheck/d;s/^# \?//p}' "$0" >&2 && exit 2 ;;
esac
