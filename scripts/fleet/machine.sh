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
#   machine.sh collect FOLDER                 puts the results there, compressed
#   machine.sh stop                           kills all that the others have started
#
# All but the last two return at once, and go on in the background.
#
#   GRIDLOG, GRIDLOG_CONFIG  the program and the cluster's file
#   HOST                     this machine's name in that file
#   WORK                     the folder for the nodes' data and for the results
#   BENCH                    the flags of `gridlog bench` that name the workload
# shellcheck disable=SC2086
set -euo pipefail
results=$WORK/results
mkdir -p "$results"
ulimit -n "$(ulimit -Hn)"

watch() { python3 "$(dirname "$0")/sample.py" --config "$GRIDLOG_CONFIG" --host "$HOST" >>"$results/samples.jsonl"; }

serve() { "$GRIDLOG" host --host "$HOST" --data "$WORK/data" "$@"; }

load() {
  local began=$EPOCHREALTIME
  "$GRIDLOG" bench $BENCH --part "$1" --load-only
  echo "{\"began\": $began, \"ended\": $EPOCHREALTIME}" >"$results/load.json"
}

offer() {
  "$GRIDLOG" bench $BENCH --part "$1" --rate "$3" --seconds "$4" --start-at "$5" --warmup 0 --json "${@:6}" \
    >"$results/part-$2.json"
}

floor() {
  sleep "$(($4 > EPOCHSECONDS ? $4 - EPOCHSECONDS : 0))"
  "$GRIDLOG" bench floor "${@:5}" --index "$1" --seconds "$3" >"$results/floor-$2.txt"
}

collect() {
  local copy=$WORK/collected log
  cp -rT "$results" "$copy" # The samples grow meanwhile.
  for log in "$WORK"/data/*.log; do [[ ! -f $log ]] || tail -c 300000 "$log" >"$copy/${log##*/}"; done
  tar -cJf "$1/results.tar.xz" -C "$copy" .
}

stop() { xargs -I GROUP kill -KILL -- -GROUP <"$WORK/groups" 2>/dev/null || true; }

case ${1:-} in
  watch | serve | load | offer | floor)
    set -m
    "$@" &>>"$results/$1.log" </dev/null &
    echo $! >>"$WORK/groups"
    ;;
  collect | stop) "$@" ;;
  *) sed -n '2,/^# shellcheck/{/shellcheck/d;s/^# \?//p}' "$0" >&2 && exit 2 ;;
esac
