#!/usr/bin/env bash
# Usage: scripts/archive-figures.sh cost|loss|past
#
# Measures an archive of a fresh cluster with TLS, in MinIO on the loopback address, which
# tools/fault-suite/install fetches. The bucket is in memory, so that it does not share the cluster's disk.
# Run it from the repository's root; it needs jq and curl, and its defaults suit 32 cores and 128 GiB.
#
#   GRIDLOG  the program
#   FILES    the size of the namespace (default 100000000)
#   RATE     operations a second of workloads/larchmont.toml (default 1305000, with 300,000 writes)
#   TRIAL    the seconds of each trial of `cost` at RATE (default 8); in overload it takes half
#   PAIRS    how many trials `cost` has on each side, at each of its two rates (default 4)
#   OUTAGE   the seconds for which `loss` stops the store (default 60)
#   KILLS    how often `loss` kills the archiver (default 20)
set -euo pipefail
source scripts/cluster.sh
files=${FILES:-100000000} rate=${RATE:-1305000} mix=$scratch/larchmont.toml place=s3://vault/prod
bucket=$(mktemp -d -p /dev/shm) address=127.0.0.1:${PORT:-24490}
trap 'kill -CONT ${archiver:-} 2>/dev/null || true; stop_cluster; rm -rf "$scratch" "$bucket"' EXIT
unset "${!AWS_@}"
export AWS_ENDPOINT=http://$address AWS_ALLOW_HTTP=true AWS_REGION=us-east-1 NO_PROXY=127.0.0.1 no_proxy=127.0.0.1
export AWS_ACCESS_KEY_ID=dummy AWS_SECRET_ACCESS_KEY=dummy-secret XDG_STATE_HOME=$scratch/state

since() { jq -n "($EPOCHREALTIME - $1) * 10 | round / 10"; }
cpu_ms() { awk '{ print ($14 + $15) * 10 }' "/proc/$1/stat"; }
peak_mib() { awk '/^VmHWM/ { print int($2 / 1024) }' "/proc/$1/status"; }
loopback_mb() { awk '$1 == "lo:" { print int($2 / 1e6) }' /proc/net/dev; }
end() { kill -9 "$@" && { wait "$@" || true; } 2>/dev/null; }
last() { jq -L scripts -r "include \"report\"; $1" "$scratch/last/report.json"; }
quietly() { "$@" &>"$scratch/said" || { tail -n 5 "$scratch/said" >&2; return 1; }; }

start_store() {
  mkdir -p "$bucket/vault"
  MINIO_ROOT_USER=dummy MINIO_ROOT_PASSWORD=dummy-secret MINIO_UPDATE=off MINIO_BROWSER=off \
    target/s3-server/bin/minio server --address "$address" --certs-dir "$scratch/no-certs" "$bucket" &>"$scratch/store.log" &
  store=$! started+=($!)
  timeout 60 bash -c "until curl -sf $AWS_ENDPOINT/minio/health/cluster; do sleep 0.1; done"
}

# Waits until the archive has the present moment.
catch_up() {
  local present=$EPOCHREALTIME
  until [[ $(jq -n "$(newest) > $present") == true ]]; do
    ((EPOCHSECONDS < ${present%.*} + 150)) || { tail -n 5 "$scratch/archiver.log"; echo "the archive is stuck"; exit 1; }
    sleep 0.2
  done
}

newest() {
  "$gridlog" archive status $place --metrics "$scratch/archive.prom" &>/dev/null || true
  awk '/^gridlog_archive_newest_seconds/ { print $2 }' "$scratch/archive.prom"
}

start_archiver() {
  "$gridlog" archive run --to $place &>>"$scratch/archiver.log" &
  archiver=$! started+=($!)
  catch_up
}

offer() { "$gridlog" bench --workload "$mix" --report "$scratch/last" "$@"; }

start_load() {
  "$gridlog" bench --workload "$mix" --report "$scratch/last" --rate "$rate" --seconds "$1" &>"$scratch/load.log" &
  load=$! started+=($!)
}

prepare() {
  local began=$EPOCHREALTIME
  sed "s/^files = 20_000_000/files = $files/" workloads/larchmont.toml >"$mix"
  "$gridlog" bench volumes "$mix" >"$scratch/volumes"
  start_cluster --shards 4 --replicas 2 --lanes 2 --batchers 3 --unbatchers 3 --tls --volumes "$scratch/volumes"
  start_store
  quietly offer --load-only
  echo "$files files were loaded in $(since "$began") s"
  began=$EPOCHREALTIME
  start_archiver
  echo "the first bases took $(since "$began") s, and $(du -sm "$bucket" | cut -f1) MiB"
}

# trial with|without RATE SECONDS. Both sides begin alike, with an archive that has caught up and a second's rest.
trial() {
  local archiver_ms store_ms
  kill -CONT "$archiver"
  catch_up
  sleep 1
  [[ $1 == with ]] || kill -STOP "$archiver"
  archiver_ms=$(cpu_ms "$archiver") store_ms=$(cpu_ms "$store")
  quietly offer --rate "$2" --seconds "$3" --warmup 1
  archiver_ms=$(($(cpu_ms "$archiver") - archiver_ms)) store_ms=$(($(cpu_ms "$store") - store_ms))
  last "{\"k/s\": (.achieved / 1000 | round), \"writes' p99\": .writes.p99_ms, \"reads' p99\": .reads.p99_ms,
    cores: ([.cluster.nodes[].cores] | add), archiver: ($archiver_ms / 1000 / ($3 + 1)), store: ($store_ms / 1000 / ($3 + 1)),
    refused}" >>"$scratch/$1"
}

# compare RATE SECONDS FIGURE...: prints each figure of each trial, in the order of the trials.
compare() {
  local pair side
  rm -f "$scratch/with" "$scratch/without"
  for ((pair = 0; pair < ${PAIRS:-4}; pair++)); do
    for side in $( ((pair % 2)) && echo with without || echo without with); do trial "$side" "$1" "$2"; done
  done
  for side in without with; do
    jq -L scripts -rs --arg title "$1/s $side" 'include "report"; . as $trials | $title + ": " + ([$ARGS.positional[] as $name
      | "\($name) \([$trials[][$name] | if . then places(2) else "-" end] | join(" "))"] | join("; "))' "$scratch/$side" --args "${@:3}"
  done
}

# Trials with and without the archiver, in turn: at the rate, and then at more than the cluster can carry.
# The archiver and the store are in cores, beside those of the nodes.
cost() {
  local seconds=${TRIAL:-8}
  quietly offer --rate "$rate" --seconds "$seconds"
  compare "$rate" "$seconds" "writes' p99" "reads' p99" refused cores archiver store
  compare $((3 * rate)) $((seconds / 2)) k/s cores archiver store
  kill -CONT "$archiver"
  echo "the archiver has needed $(peak_mib "$archiver") MiB, and stored $(grep -c 'stored a base' "$scratch/archiver.log") bases"
}

# The store is down for a while. Then the archiver is killed again and again: the store then has what it would
# have if the whole site had gone, and the cluster need not be loaded again.
loss() {
  local turn began lost=() outage=${OUTAGE:-60}
  start_load $((outage + 25))
  sleep 8
  end "$store"
  sleep "$outage"
  start_store
  began=$EPOCHREALTIME
  catch_up
  echo "after $outage s without the store, that moment was archived in $(since "$began") s"
  wait "$load"
  echo "$(last line); $(last .refused) refused; the archiver has needed $(peak_mib "$archiver") MiB"
  "$gridlog" archive status $place
  start_load 900
  sleep 4
  for ((turn = 0; turn < ${KILLS:-20}; turn++)); do
    sleep "$((2 + RANDOM % 2)).$((RANDOM % 10))"
    began=$EPOCHREALTIME
    end "$archiver"
    lost+=("$(jq -n "($began - $(newest)) * 10 | round / 10")")
    start_archiver
  done
  kill -0 "$load"
  echo "seconds lost: ${lost[*]}; $(grep -c 'stored a base' "$scratch/archiver.log") bases in all"
}

# The megabytes of a shard's newest base, and of its journal since.
share() {
  local slot id segment objects=()
  IFS=- read -r _ slot id < <(basename -a "$bucket"/vault/prod/*/bases/"$1"-* | sort -t- -k2,2n | tail -n 1)
  for segment in "$bucket"/vault/prod/*/journal/"$1"/*; do
    [[ ${segment##*/} < $(printf %016d $((slot + 1))) ]] || objects+=("$segment")
  done
  du -sbc "$bucket"/vault/prod/*/parts/"$id" "${objects[@]}" | awk 'END { print int($1 / 1e6) }'
}

# Under load, a hundredth of the files are deleted one by one, and rolled back. Then all is killed, the
# largest volume is listed, and a host of each shard is restored.
past() {
  local began moment volume count before host shard
  seq 0 $((files / 100 - 1)) | awk '{ print "/acme/d/" int($1 / 1000) "/file-" $1 }' >"$scratch/paths"
  quietly "$gridlog" import --newlines "$scratch/paths"
  quietly "$gridlog" trash set /acme --keep 172800
  sleep 1
  moment=$(date -u +%FT%TZ)
  sed 's/.*/{"op":"delete","path":"&"}/' "$scratch/paths" | "$gridlog" pipe --in-flight 1024 >/dev/null
  start_load 900
  sleep 4
  began=$EPOCHREALTIME
  quietly "$gridlog" rollback /acme --from $place --at "$moment" || echo "the rollback failed"
  echo "a rollback of $((files / 100)) files took $(since "$began") s, and left $("$gridlog" find /acme | grep -c file-)"
  kill -0 "$load"
  began=$EPOCHREALTIME
  # shellcheck disable=SC2046
  end "$archiver" "$load" $(ask '.nodes[].pid')
  echo "all was killed, and $(jq -n "($began - $(newest)) * 10 | round / 10") s were lost"
  rm -rf "${cluster:?}"/{replica,acceptor}-*
  sleep 10

  volume=$(sort -rn "$scratch/volumes" | awk 'NR == 1 { print $3 }') began=$EPOCHREALTIME
  count=$("$gridlog" export "/${volume#/}" --from $place --at latest --ids | tr -cd '\0' | wc -c)
  echo "an export of $count entries with IDs took $(since "$began") s"

  printf '127.0.0.%d replica\n' {11..18} >"$scratch/hosts"
  printf '127.0.0.%d acceptor,leader,proxy,batcher,unbatcher\n' {19..21} >>"$scratch/hosts"
  mkdir "$scratch/new"
  quietly "$gridlog" init --hosts "$scratch/hosts" --restore $place --at latest --generation 1 -o "$scratch/new/cluster.toml"
  for shard in 0 1 2 3; do
    host=$(grep -A4 "^name = \"replica-$shard-0\"" "$scratch/new/cluster.toml" | sed -n 's/^address = "\(.*\):.*/\1/p')
    began=$EPOCHREALTIME before=$(loopback_mb)
    quietly "$gridlog" restore --config "$scratch/new/cluster.toml" --from $place --host "$host" --data "$scratch/new/$host"
    echo "shard $shard's host was restored in $(since "$began") s, and read $(($(loopback_mb) - before)) MB; its share is $(share $shard) MB"
    rm -rf "$scratch/new/$host"
  done
}

case ${1:-} in
  cost | loss | past) prepare; "$1" ;;
  *) sed -n '2,/^set/{/^set/d;s/^# \?//p}' "$0" >&2; exit 2 ;;
esac
