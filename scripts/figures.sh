#!/usr/bin/env bash
# Usage: scripts/figures.sh FIGURE [ARGUMENTS]
#
# Takes one figure of docs/performance.md on a fresh cluster, and prints a line for each result.
# The figures are the functions below. Run it from the repository's root; it needs jq and curl, and
# its defaults suit 32 cores.
#
#   GRIDLOG  the program, which may be an older build
#   LAYOUT   flags for `gridlog up`
#   BENCH    more flags for `gridlog bench`
#   CORES    the cores for the load, as in 15-31, to keep it off those of pinned lanes
#   METRICS  if set, every node's metrics are read once a second
#   TRIAL    the seconds of each trial in a search (default 5)
#   REPORTS  a folder in which to keep the plots and JSON of each result
# shellcheck disable=SC2086
set -euo pipefail
source scripts/cluster.sh
layout=${LAYOUT:---shards 4 --replicas 2 --lanes 2 --batchers 3 --unbatchers 3}
mix=workloads/larchmont.toml

# The layout that suits a workload on 32 cores.
layout_for() {
  case $1 in
    */kv.toml) echo --machine kv --shards 4 --replicas 2 --lanes 2 --batchers 4 --unbatchers 2 --proxies 3 ;;
    */frontends*.toml) echo --shards 2 --replicas 2 --lanes 2 --batchers 10 --unbatchers 0 ;;
    *) echo --shards 2 --replicas 2 --lanes 4 --batchers 3 --unbatchers 3 ;;
  esac
}

# start_for WORKLOAD [FLAGS]: with its volumes dealt evenly over the shards, if the build can.
start_for() {
  local flags="${LAYOUT:-$(layout_for "$1")} ${*:2}"
  if [[ $flags == *--shards* && $flags != *kv* && $("$gridlog" up --help) == *--volumes* ]]; then
    "$gridlog" bench volumes "$1" >"$scratch/volumes"
    flags+=" --volumes $scratch/volumes"
  fi
  start_cluster $flags
  [[ -z ${METRICS:-} ]] || read_metrics
}

read_metrics() {
  local pages
  pages=$(ask '.nodes[] | "http://\(.http)/metrics"')
  curl -sSf $pages >/dev/null
  while sleep 1; do curl -s $pages >/dev/null || true; done &
  started+=($!)
}

# A wrong answer or differing replicas end the script.
bench() {
  ${CORES:+taskset -c $CORES} "$gridlog" bench --workload "$@" ${BENCH:-} --report "$scratch/last" &>"$scratch/bench.log" ||
    { tail -n 8 "$scratch/bench.log"; exit 1; }
}
trial() { bench "$1" --rate "$2" --seconds "$3" "${@:4}"; }
load() { bench "$@" --load-only; }
last() { jq -L scripts -r "include \"report\"; $1" "$scratch/last/report.json"; }

# show LABEL [MORE]
show() {
  echo "$1: $(last line)${2:+; $2}"
  [[ -z ${REPORTS:-} ]] || { mkdir -p "$REPORTS" && cp -rT "$scratch/last" "$REPORTS/${1// /-}"; }
}

# search LABEL WORKLOAD GUESS [FLAGS] finds the highest rate that holds, to within 10%. Starting
# from a guess, it needs a quarter of the trials of `gridlog bench`, which ages the namespace less.
search() {
  local rate=$3 held=0 failed=0 retried=0 above='' shape=
  while ((held == 0 || failed == 0 || failed * 10 > held * 11)); do
    # A frontend sends 130 requests a second, so their number follows the rate.
    [[ $2 != *frontends* ]] || shape="--connections $((rate / 130))"
    trial "$2" $rate "${TRIAL:-5}" --warmup 1 $shape "${@:4}"
    if [[ $(last .holds) == true ]]; then
      held=$rate
      cp -rT "$scratch/last" "$scratch/best"
    elif [[ $retried != "$rate" && $(last stalled) == true ]]; then
      retried=$rate
      continue
    else
      failed=$rate above=$(last failure)
      ((rate * 8 > $3)) || { show "$1" "no rate held"; return; }
    fi
    rate=$((failed == 0 ? held * 6 / 5 : held == 0 ? failed * 3 / 4 : (held + failed) / 2))
  done
  cp -rT "$scratch/best" "$scratch/last"
  show "$1" "$above"
}

# number WORKLOAD GUESS [FLAGS]: the highest rate of a workload that holds.
number() {
  start_for "workloads/$1.toml"
  search "$1" "workloads/$1.toml" "${@:2}"
}

# hold WORKLOAD SECONDS RATE...: given rates, one after the other.
hold() {
  start_for "workloads/$1.toml"
  for rate in "${@:3}"; do
    trial "workloads/$1.toml" "$rate" "$2"
    show "$1 $rate" "$(last '"p99.9 \(.writes.p999_ms | places(0))/\(.reads.p999_ms | places(0)), pages of \(.mean_page_entries | round)"')"
    (($(last .refused) == 0)) || refusals
  done
}

# The replicas' resident bytes in the last trial, for one copy of one file.
bytes_a_file() {
  local copies
  copies=$(ask '[.nodes[] | select(.replica).shard] | length / (unique | length)')
  last "\"\(resident(\"replica\") / $copies / .files | places(1)) resident bytes a file\""
}

# What the planner has done so far.
planned() {
  ask '.planner | "\(.counts.moved_bytes / 1e6 | round) MB moved, \([.volumes[].places[]] | length) partitions,"
    + " \(.split_directories) split directories\(if any(.volumes[]; .is_moving) then ", still moving" else "" end)"'
}

# spread WORKLOAD SECONDS RATE GUESS [FLAGS]: the highest rate that holds, after the cluster has had
# some seconds at a given rate in which to spread its volumes. A guess of 0 leaves out the search.
spread() {
  start_for "workloads/$1.toml"
  trial "workloads/$1.toml" "$3" "$2" --warmup 0 "${@:5}"
  show "$1 at first" "$(last last_refusal); $(planned); $(bytes_a_file)"
  (($4 == 0)) || search "$1" "workloads/$1.toml" "${@:4}"
}

# spread_and_hold WORKLOAD SECONDS RATE SECONDS RATE: the same start, and then one long trial.
spread_and_hold() {
  spread "$1" "$2" "$3" 0
  trial "workloads/$1.toml" "$5" "$4"
  show "$1" "$(last lost); $(bytes_a_file); slow at $(last slow_spells)"
}

# spread_or_whole WORKLOAD SECONDS GUESS: the highest rate that holds with the planner paused, and the
# same on a fresh cluster whose planner has had some seconds at that rate.
spread_or_whole() {
  local workload=workloads/$1.toml rate
  start_for "$workload"
  "$gridlog" split --pause &>/dev/null
  search "$1 whole" "$workload" "$3"
  rate=$(last '.offered | round')
  stop_cluster
  start_for "$workload"
  trial "$workload" "$rate" "$2" --warmup 0
  search "$1 spread" "$workload" "$rate"
  planned
}

# grow RATE: one volume on one shard is offered more than that can carry, and then a shard is added
# under the same load.
grow() {
  local mix=workloads/one-volume.toml running
  start_cluster --shards 1 --replicas 2 --lanes 2 --batchers 3 --unbatchers 3
  load $mix --files 4000000
  trial $mix "$1" 10 --files 4000000
  trial $mix "$1" 5 --files 4000000
  show "one shard"
  trial $mix "$1" 20 --files 4000000 &
  running=$!
  sleep 3
  "$gridlog" shard add &>/dev/null && "$gridlog" shard rebalance &>/dev/null
  wait $running
  show "adding a shard" "$(last last_refusal)"
  trial $mix "$1" 5 --files 4000000
  show "two shards" "$(ask '[.nodes[] | select(.replica)] | group_by(.shard) | map(.[0].replica.state_bytes / 1e6 | round) | "\(join(" and ")) MB"')"
}

# dead_shard RATE: one volume is spread over two shards, and the one that is not its home is killed
# 2 s into 8 s of load. For each second, it prints the answers with their mean and longest wait in ms.
dead_shard() {
  local mix=workloads/one-volume.toml home begin running pids
  start_for $mix
  load $mix --files 4000000
  home=$("$gridlog" volume list | awk 'NR > 1 && !/gridlog-bench/ {print $2}')
  trial $mix 700000 12 --files 4000000
  begin=$((EPOCHSECONDS + 2))
  trial $mix "$1" 8 --files 4000000 --start-at $begin --warmup 1 &
  running=$!
  pids=$(ask ".nodes[] | select(.name | startswith(\"replica-$((1 - home))-\")).pid")
  sleep "$(jq -n "$begin + 3 - now")"
  kill -9 $pids
  wait $running
  show "dead shard" "$(last seconds)"
}

# crossing RATE...: a load of which four fifths are renames from one volume to another.
crossing() {
  local mix=$scratch/crossing.toml rate
  printf '%s\n' [namespace] 'files = 4_000_000' [mix] create=10.0 delete=10.0 rename=80.0 \
    [renames] across_volumes=1.0 across_directories=0.0 of_directories=0.0 >"$mix"
  start_for "$mix"
  for rate in "$@"; do
    trial "$mix" "$rate" "${TRIAL:-5}"
    show crossing "$(last '.raw.routing.transactions / .seconds | rate') transactions"
  done
}

# large_renames VOLUMES SECONDS RENAMES_A_SECOND FILES...: directories of these sizes are renamed
# while they are in use, for three turns. With several volumes, they go from one to another.
large_renames() {
  local mix=$scratch/renames.toml sizes="${*:4}" turn
  printf '%s\n' [namespace] "volumes = $1" "files = $(printf '%s\n' "${@:4}" | sort -n | tail -n 1)" \
    [large_directories] share=10.0 "files = [${sizes// /,}]" files_per_subdirectory=1000 \
    "renames_per_second = $3.0" "across_volumes = $( (($1 > 1)) && echo true || echo false)" >"$mix"
  start_for "$mix"
  load "$mix"
  while sleep 3 && [[ $(planned) == *moving ]]; do :; done
  for turn in 1 2 3; do
    trial "$mix" 50000 "$2" --warmup 1
    show "turn $turn" "$(last timings); $(planned)"
  done
}

# When the last trial's requests were refused, and which nodes have refused any.
refusals() {
  last refusals
  curl -s $(ask '.nodes[] | "http://\(.http)/metrics"') |
    awk -F'[{" ]+' '/^gridlog_(requests_refused|reads_refused|reads_returned)/ && $NF > 0 { printf "%s %s %s; ", $3, substr($1, 9, length($1) - 14), $NF } END { print "" }'
}

# idle: latency at 100 requests a second, and then CPU with none.
idle() {
  start_for $mix
  BENCH='--threads 1' trial $mix 100 8 --files 100000 --connections 1
  local times='[.nodes[].process | [.cpu_ms, .uptime_ms]]' before
  before=$(ask -c "$times")
  sleep 6
  show idle "$(ask "[$times, $before] | transpose | map((.[0][0] - .[1][0]) / (.[0][1] - .[1][1]) * 1000)
    | \"with no load, the busiest node \(max | round / 10)% of a core, the mean \(add / length | round / 10)%\"")"
}

# many_nodes SHARDS: about six nodes for each shard, half of them sidecars. Their CPU and memory with no
# load, and then the latency of 2,000 requests a second.
many_nodes() {
  local began=$SECONDS before processes
  start_cluster --shards "$1" --replicas 3 --lanes 1 --sidecars $((3 * $1 - 24)) --unbatchers 0 --leaders 3 --proxies 16 --grid 3x2
  echo "started in $((SECONDS - began)) s"
  processes=$(pgrep -P "${started[0]}" | sed 's|^|/proc/|')
  ticks() { awk '{ sum += $14 + $15 } END { print sum }' $(printf '%s/stat ' $processes); }
  sleep 3
  before=$(ticks)
  sleep 5
  jq -nr "\"$(wc -l <<<"$processes") nodes take \(($(ticks) - $before) / 5 / $(getconf CLK_TCK)) cores with no load\""
  awk '/^Pss_Anon/ { sum += $2 } END { printf "and %d MiB\n", sum / 1024 }' $(printf '%s/smaps_rollup ' $processes)
  trial $mix 2000 5 --files 100000 --threads 2 --connections 100
  show "many nodes"
}

# dead_server RATE: on three servers, the one that leads is frozen 2 s into 6 s of load. Once it is back,
# the one that leads then is killed in the same way.
dead_server() {
  local mix=workloads/one-volume.toml signal pid begin running
  LAYOUT=${LAYOUT:---servers 3 --tls --pin} start_for $mix
  trial $mix "$1" 10 --warmup 0
  for signal in STOP KILL; do
    pid=$(node_has "$(ask .leader)" .pid) begin=$((EPOCHSECONDS + 2))
    trial $mix "$1" 6 --start-at $begin --warmup 1 &
    running=$!
    sleep "$(jq -n "$begin + 3 - now")"
    kill -s $signal "$pid"
    sleep 4.2
    [[ $signal == KILL ]] || kill -s CONT "$pid"
    wait $running
    echo "$signal: $(last lost); slow at $(last slow_spells); p99 $(last p99s)"
    [[ $signal == KILL ]] || timeout 60 bash -c "until $gridlog health &>/dev/null; do sleep 0.1; done"
  done
}

# leader RATE: the leader's CPU with twice the acceptors and replicas, and with names 4 times as long.
leader() {
  local usual=${LAYOUT:-$(layout_for $mix)} case
  local doubled=${usual/--replicas 2/--replicas 4 --grid 3x2}
  printf '[namespace]\nname_bytes = [48, 160]\n' >"$scratch/long-names.toml"
  for case in "usual $mix $usual" "doubled $mix $doubled" "long-names $scratch/long-names.toml $usual"; do
    read -r label workload flags <<<"$case"
    LAYOUT=$flags start_for "$workload"
    trial "$workload" "$1" 6 --files 2000000
    show "leader $label" "the one that leads $(last '[.cluster.nodes[] | select(.role == "leader").cores] | max | places(3)')"
    stop_cluster
  done
}

# kills RATE: a node of each role is killed 4 s into 14 s of load, and stays dead until the end.
kills() {
  local name pid begin
  start_for $mix
  load $mix
  for name in leader proxy-0 acceptor-0-0 replica-0-0 batcher-0 unbatcher-0; do
    local role=${name%%-*}
    [[ $name != leader ]] || name=$(ask .leader)
    pid=$(node_has "$name" .pid) begin=$((EPOCHSECONDS + 2))
    trial $mix "$1" 14 --start-at $begin --warmup 1 &
    local running=$!
    sleep "$(jq -n "$begin + 5 - now")"
    kill -9 "$pid"
    sleep 10.2
    start_node "$name"
    wait $running
    show "killed $role" "$(last 'recovery(40)')"
    sleep 2
  done
}

# connections: the number from 30,000 frontends, and the memory that they take. The program's own
# search keeps its connections open, where one trial after another would use up the machine's ports.
connections() {
  start_for workloads/frontends.toml
  trial $mix 10000 1
  local few
  few=$(last 'resident("batcher")')
  bench workloads/frontends.toml --seconds "${TRIAL:-5}" --warmup 1
  show frontends "$(last tried)"
  last "\"batchers and unbatchers: \((resident(\"batcher\") - $few) / 30000 | round) more bytes a client\""
}

# processes COUNT: so many frontends, each a process of its own that sends 130 requests a second.
processes() {
  local mix=workloads/frontends.toml begin part running=()
  start_for $mix
  load $mix --files 200000
  begin=$((EPOCHSECONDS + 10))
  for ((part = 0; part < $1; part++)); do
    "$gridlog" bench --workload $mix --files 200000 --part "$part/$1" --threads 1 --connections "$1" \
      --rate $((130 * $1)) --seconds "${TRIAL:-5}" --start-at $begin --json >"$scratch/part-$part" 2>>"$scratch/parts.log" &
    running+=($!)
  done
  for part in "${running[@]}"; do wait "$part" || { tail -n 8 "$scratch/parts.log"; exit 1; }; done
  "$gridlog" bench merge "$scratch"/part-* --report "$scratch/last" >/dev/null
  show "$1 processes"
}

# library: the CPU that an operation costs a program with many tasks and one Namespace, and the load
# generator. Build the first with `cargo build --release -p gridlog-client --example concurrent`.
library() {
  start_for $mix
  trial $mix 600000 "${TRIAL:-5}" --files 1000000 --threads 1 --connections 8
  last '"the load generator: \(.cpu.generator.us_per_op * 100 | round / 100) µs an operation"'
  local TIMEFORMAT='%U s of user time and %S s of system time'
  time TOKIO_WORKER_THREADS=1 "${gridlog%/*}/examples/concurrent" "$GRIDLOG_CONFIG"
}

# ablation WORKLOAD GUESS [STEP...]: plain MultiPaxos, and then one more role at a time in processes
# of its own. The last step is the workload's usual layout. Each search starts where the one before ended.
ablation() {
  local guess=$2 step steps=(
    "plain 3:leader+batcher+unbatcher+replica+acceptor+proxy"
    "proxies 3:leader+batcher+unbatcher+replica+acceptor 2:proxy"
    "acceptors 3:leader+batcher+unbatcher+replica 3:acceptor 2:proxy"
    "replicas 3:leader+batcher+unbatcher 3:replica 3:acceptor 2:proxy"
    "unbatchers 3:leader+batcher 3:unbatcher 3:replica 3:acceptor 2:proxy"
    "batchers 2:leader 3:batcher 3:unbatcher 3:replica 3:acceptor 2:proxy"
    full)
  for step in "${steps[@]}"; do
    read -r label groups <<<"$step"
    (($# == 2)) || [[ " ${*:3} " == *" $label "* ]] || continue
    if [[ -z $groups ]]; then start_for "workloads/$1.toml"; else write_cluster $groups && start_cluster; fi
    search "$1 $label" "workloads/$1.toml" "$guess"
    guess=$(last .offered)
    stop_cluster
  done
}

# secure GUESS: the number with TLS, while every node's metrics are read once a second.
secure() {
  METRICS=1 start_for $mix --tls
  search "tls and metrics" $mix "$1"
}

# shards COUNT GUESS [FLAGS]: writes alone. Each replica has one core, and all else has the upper 16.
# The flags are for `gridlog up`, to give more shards the larger log that they need.
shards() {
  local workload=$scratch/writes.toml core=0 pid
  printf '%s\n' [namespace] 'files = 4_000_000' [mix] create=26.0 delete=22.0 rename=13.0 \
    set_attr=17.4 lease=19.5 mkdir=1.7 quota_set=0.4 >"$workload"
  "$gridlog" bench volumes "$workload" >"$scratch/volumes"
  taskset -cp 16-31 $$ >/dev/null
  start_cluster --shards "$1" --replicas 2 --lanes 1 --batchers 3 --unbatchers 2 --volumes "$scratch/volumes" "${@:3}"
  for pid in $(ask '.nodes[] | select(.replica).pid'); do taskset -acp $((core++)) "$pid" >/dev/null; done
  search "writes on $1 shards${3:+ with ${*:3}}" "$workload" "$2" --threads 6
}

# Loads FILES files, and says what they take in memory.
fill() {
  local began=$SECONDS
  load $mix --files "$1"
  ask "[.nodes[] | select(.replica)] | (length / (map(.shard) | unique | length)) as \$copies
    | \"$1 files loaded in $((SECONDS - began)) s: \(map(.process.resident_bytes) | add / \$copies / $1 * 10 | round / 10) resident bytes a file,\"
    + \" \(map(.replica.state_bytes) | add / \$copies / $1 * 10 | round / 10) by the store's own count\""
}

# Waits for the compactions that an import leaves under way. That may take minutes.
settle() {
  local images=(-name draft -o -name '*image-*' -o -name '*pack-*')
  while sleep 5 && [[ -n $(find "$cluster" \( "${images[@]}" \) -newermt '-5 seconds' 2>/dev/null) ]]; do :; done
}

# Kills a replica that holds its share of FILES files, and starts it on four cores.
restart() {
  local files
  files=$(ask "[.nodes[] | select(.name | test(\"^replica-.*-0\")).replica.state_bytes] | .[0] / add * $1 | round")
  kill_node replica-0-0
  start_node replica-0-0 taskset -c 0-3
  echo "a replica of about $files files, $(du -sm "$cluster/replica-0-0" | cut -f1) MiB on disk, serves again after $(time_to_serve replica-0-0)"
  taskset -acp "0-$(($(nproc) - 1))" "${started[-1]}" >/dev/null
}

# large FILES GUESS [RATE...]: memory, the number and a restart, on a large namespace. Any rates
# that are given are tried first, one after the other.
large() {
  start_cluster $layout
  fill "$1"
  settle
  for rate in "${@:3}"; do
    trial $mix "$rate" "${TRIAL:-5}" --warmup 1 --files "$1"
    show "before the search"
  done
  search "$1 files" $mix "$2" --files "$1"
  echo "then $(bytes_a_file)"
  restart "$1"
}

# churn FILES RATE COUNT: memory after each time that as many files have been made and deleted again,
# evenly over the directories. The files that were loaded stay.
churn() {
  local turn workload=$scratch/churn.toml
  printf '%s\n' [mix] create=50.0 delete=50.0 [popularity] directories=0.0 >"$workload"
  start_cluster --replicas 2 --lanes 4
  fill "$1"
  for ((turn = 1; turn <= $3; turn++)); do
    trial "$workload" "$2" $((2 * $1 / $2)) --files "$1"
    show "turn $turn" "$(bytes_a_file)"
  done
}

# small_disk RATE SECONDS: 80 million files on a replica whose disk is 8 GiB, under load. Then it is
# restarted. Mounting the disk needs root.
small_disk() {
  local files=80000000 name=replica-0-0
  start_cluster --replicas 2 --lanes 4
  kill_node $name
  truncate -s 8G "$scratch/disk" && mkfs.ext4 -q -m 0 "$scratch/disk"
  mount -o loop "$scratch/disk" "$cluster/$name" && rmdir "$cluster/$name/lost+found"
  start_node $name
  while sleep 0.2; do df -m --output=used "$cluster/$name" | tail -n 1; done >"$scratch/used" &
  started+=($!)
  fill $files
  settle
  trial $mix "$1" "$2" --files $files
  show "small disk" "at most $(sort -n "$scratch/used" | tail -n 1) MiB used, $(node_has $name '.replica | .applied - .durable') slots not durable"
  restart $files
}

# rebuild RATE SECONDS: a replica of 80 million files loses its disk 5 s into the load.
rebuild() {
  local files=80000000 name=replica-0-0
  start_cluster --replicas 3 --lanes 4
  fill $files
  settle
  trial $mix "$1" "$2" --files $files &
  local running=$!
  sleep 8
  kill_node $name
  # Freeing gigabytes at once would stall the disk that the other nodes share.
  mv "$cluster/$name" "$cluster/lost"
  start_node $name
  echo "wiped 5 s into the load, it serves again after $(time_to_serve $name)"
  wait $running
  show rebuild
}

# restarts FILES RATE COUNT [WORKLOAD]: a replica that holds all the files is restarted just after
# their import, and once that has settled, after each 30 s of load.
restarts() {
  local turn mix=workloads/${4:-larchmont}.toml
  start_cluster --replicas 2 --lanes 2
  fill "$1"
  restart "$1"
  settle
  for ((turn = 1; turn < $3; turn++)); do
    trial $mix "$2" 30 --files "$1"
    restart "$1"
  done
}

# catch_up REPLICAS RATE DELAY_MS: writes alone, all to one volume. A replica is down for 8 s of them,
# and comes back behind a relay that delays what it is sent. Two nodes talk on the connection that
# the first of them dialled, so it is the last replica.
catch_up() {
  local mix=$scratch/writes.toml name=replica-0-$(($1 - 1)) files=14000000 address began running
  printf '%s\n' [namespace] 'volumes = 1' [mix] create=26.0 delete=22.0 rename=13.0 \
    set_attr=17.4 lease=19.5 mkdir=1.7 quota_set=0.4 >"$mix"
  start_cluster --replicas "$1" --lanes 1
  load "$mix" --files $files
  settle
  address=$(node_has $name .address)
  began=$SECONDS
  trial "$mix" "$2" 25 --files $files --warmup 1 &
  running=$!
  sleep 2
  kill_node $name
  sleep 8
  python3 scripts/delay.py "$address" "127.0.0.2:${address#*:}" "$3" &
  started+=($!)
  "$gridlog" node --name $name --data "$cluster/$name" --listen "127.0.0.2:${address#*:}" &>"$scratch/restarted.log" &
  started+=($!)
  until grep -qs 'loaded the checkpoint' "$scratch/restarted.log"; do sleep 0.05; done
  echo "loaded with $((began + 25 - SECONDS)) s of load to go, it serves $(time_to_serve $name) later"
  wait $running
  show "catching up"
}

# move FILES RATE SECONDS: all the load is on one volume, so its pause is the longest gap. It stays
# put for one run, and goes to the other shard 3 s into each of two more.
move() {
  local mix=workloads/one-volume.toml volume shard began running
  start_cluster --shards 2 --replicas 2 --lanes 2
  "$gridlog" split --pause &>/dev/null
  fill "$1"
  settle
  read -r volume shard < <("$gridlog" volume list | awk 'NR > 1 && !/gridlog-bench/ {print $1, $2}')
  trial $mix "$2" "$3" --files "$1" --warmup 1
  show "$1 files at rest"
  for shard in $((1 - shard)) "$shard"; do
    trial $mix "$2" "$3" --files "$1" --warmup 1 &
    running=$!
    sleep 4
    began=$SECONDS
    "$gridlog" volume move "$volume" "$shard" &>/dev/null
    local took=$((SECONDS - began))
    wait $running
    ((took + 4 < $3)) || { echo "the move took $took s, and outlasted the load"; exit 1; }
    show "$1 files moved to shard $shard" "it took $took s"
  done
}

# reap FILES [on]: a directory of so many files, all in one partition, is deleted while a client writes
# beside it. With `on`, the volume collects dead files. The freeing ends when the state stops changing.
reap() {
  local began answered ended size was=''
  start_cluster --replicas 2 --lanes 2
  "$gridlog" split --pause &>/dev/null
  seq 0 $(($1 - 1)) | awk '{ print "/v/d/" int($1 / 1000) "/file-" $1 }' | "$gridlog" import --newlines - &>/dev/null
  "$gridlog" create /v/beside >/dev/null
  "$gridlog" collect "${2:-off}" /v >/dev/null
  yes '{"op":"set_attr","path":"/v/beside"}' | "$gridlog" pipe > >(jq --unbuffered 'select(.ok) | now' >"$scratch/answers") &
  started+=($!)
  sleep 2
  began=$EPOCHREALTIME
  "$gridlog" rm -r /v/d >/dev/null
  answered=$EPOCHREALTIME ended=$answered
  while ((EPOCHSECONDS < ${ended%.*} + 3)); do
    size=$(ask '[.nodes[].replica.state_bytes] | max')
    [[ $size == "$was" ]] || was=$size ended=$EPOCHREALTIME
    sleep 0.1
  done
  jq -sr "[range(1; length) as \$at | .[\$at] - .[\$at - 1]] | \"$1 files deleted in \(($answered - $began) * 1000 | round) ms,\"
    + \" freed at \($1 / ($ended - $began) / 1000 | round)k/s, leaving \($size / $1 | round) bytes a file;\"
    + \" the slowest write beside them took \(max * 1000 | round) ms\"" "$scratch/answers"
}

# restore FILES: a backup of so many files is restored to three replicas, on all cores and on four.
restore() {
  local cores began
  start_cluster --replicas 3
  load $mix --files "$1"
  "$gridlog" backup --to "$scratch/backup" >/dev/null
  stop_cluster
  for cores in "0-$(($(nproc) - 1))" 0-3; do
    began=$EPOCHREALTIME
    taskset -c "$cores" "$gridlog" restore --from "$scratch/backup" --dir "$cluster" --generation 1 --force &>/dev/null
    jq -nr "\"$1 files restored on cores $cores in \(($EPOCHREALTIME - $began) * 100 | round / 100) s\""
    stop_cluster
  done
}

# streams COUNT WRITERS RATE...: so many streams, each with its writers and a follower, at each rate in turn.
streams() {
  start_cluster --machine stream ${LAYOUT:-}
  for rate in "${@:3}"; do
    "$gridlog" stream bench --streams "$1" --writers "$2" --rate "$rate" --seconds "${TRIAL:-5}"
  done
}

# roll RATE SECONDS [WORKLOAD]: under load, a third of the nodes at a time get the program GRIDLOG_NEXT,
# and then the upgrade is finished. By default it is what `tools/next-release/build.py --optimized` makes.
roll() {
  local next=${GRIDLOG_NEXT:-target/next-release/gridlog} mix=workloads/${3:-larchmont}.toml begin running third name pids
  start_cluster ${LAYOUT:---shards 2 --replicas 3 --lanes 4 --batchers 3 --unbatchers 3}
  load $mix
  begin=$((EPOCHSECONDS + 2))
  trial $mix "$1" "$2" --start-at $begin --warmup 1 &
  running=$!
  sleep "$(jq -n "$begin + 3 - now")"
  for third in 0 1 2; do
    pids=$(ask ".nodes[] | select(.name | endswith(\"$third\")).pid")
    kill $pids
    for name in $pids; do tail --pid="$name" -s 0.05 -f /dev/null; done
    for name in $(ask '.nodes[] | select(.up | not).name'); do gridlog=$next start_node "$name"; done
    timeout 180 bash -c "until $next health &>/dev/null; do sleep 0.1; done"
  done
  "$next" upgrade finish >/dev/null
  local ended=$((EPOCHSECONDS - begin - 1))
  wait $running
  show roll "$(last .lost_service_s) s of service lost; the upgrade ended at $ended s"
}

case ${1:-} in
  many_nodes | dead_server) "$@" ;;
  number | hold | idle | leader | kills | connections | ablation | secure | shards | large | small_disk | rebuild) "$@" ;;
  processes | library | churn | restarts | catch_up | move | spread | spread_or_whole | grow | dead_shard | crossing | large_renames | reap | roll) "$@" ;;
  spread_and_hold | restore | streams) "$@" ;;
  *) sed -n '2,/^# shellcheck/{/shellcheck/d;s/^# \?//p}' "$0" >&2; exit 2 ;;
esac
