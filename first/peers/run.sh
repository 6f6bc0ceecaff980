#!/usr/bin/env bash
# Usage: run.sh etcd|zookeeper [seconds]
#
# Starts 3 members on loopback with fsync on, preloads 200k keys (64-byte values), runs
# 23% writes / 77% up-to-date reads (Zipf 0.99), prints one line, and removes everything.
# Needs Linux and Go; ZooKeeper also needs Java and Maven.
#
#   RUNS    runs on the same cluster, one line each (default mixed:1024): write:N, mixed:N,
#           mixed-stale:N (local reads, NOT linearizable) or failover; N = outstanding requests
#   TUNED   1 (default): GOGC=400 for etcd, no commit worker threads for ZooKeeper; 0: neither
#   CONNS   client connections, spread over the members
#   CPUS    a taskset list for builds, servers and load, such as 0-15
#   PORT    the first of 9 ports (default 24100)
#   TMPDIR  where the data goes: it must be a real disk, not tmpfs
set -euo pipefail
system=${1:-} seconds=${2:-15} port=${PORT:-24100} tuned=${TUNED:-1}
case $system in
  etcd) conns=${CONNS:-12} ;;
  zookeeper) conns=${CONNS:-192} ;;
  *) echo "usage: $0 etcd|zookeeper [seconds]" >&2; exit 2 ;;
esac
[[ -z ${CPUS:-} ]] || taskset -cp "$CPUS" $$ >/dev/null
cd "$(dirname "$0")"
tmp=$(mktemp -d) pids=()

cleanup() {
  local status=$?
  ((status == 0)) || tail -n 15 "$tmp"/*.log >&2 || true
  for pid in "${pids[@]}"; do kill -9 "$pid" 2>/dev/null || true; done
  for pid in "${pids[@]}"; do gone "$pid"; done
  rm -rf "$tmp"
}
gone() { timeout 10 tail --pid="$1" -s 0.1 -f /dev/null || true; }
trap cleanup EXIT
trap 'exit 130' INT TERM

client_addr() { echo "127.0.0.1:$((port + $1))"; }
peer_addr() { echo "127.0.0.1:$((port + 3 + $1))"; }

install_etcd() {
  go build -o "$tmp/etcd" ./etcd-server
  version=$(go list -m -f '{{.Version}}' go.etcd.io/etcd/server/v3)
}

install_zookeeper() {
  command -v mvn >/dev/null || { echo "ZooKeeper is fetched with Maven: install maven" >&2; exit 1; }
  mvn -B -q dependency:copy-dependencies -DoutputDirectory="$tmp/lib" >"$tmp/mvn.log" 2>&1
  version=v$(basename "$tmp"/lib/zookeeper-[0-9]*.jar .jar | cut -d- -f2)
}

# Defaults, except a larger quota because history is not compacted during the runs.
exec_etcd() {
  ((tuned == 0)) || export GOGC=400
  exec "$tmp/etcd" --name "m$1" --data-dir "$tmp/m$1" --log-level error \
    --quota-backend-bytes $((8 << 30)) \
    --listen-client-urls "http://$(client_addr "$1")" --advertise-client-urls "http://$(client_addr "$1")" \
    --listen-peer-urls "http://$(peer_addr "$1")" --initial-advertise-peer-urls "http://$(peer_addr "$1")" \
    --initial-cluster "m0=http://$(peer_addr 0),m1=http://$(peer_addr 1),m2=http://$(peer_addr 2)"
}

# The usual timings; the throttle and snapshot interval are raised in ZooKeeper's favour.
exec_zookeeper() {
  local dir=$tmp/m$1 i
  mkdir -p "$dir"
  echo $(($1 + 1)) >"$dir/myid"
  {
    printf '%s\n' tickTime=2000 initLimit=10 syncLimit=5 forceSync=yes "dataDir=$dir" \
      clientPortAddress=127.0.0.1 "clientPort=$((port + $1))" maxClientCnxns=0 \
      admin.enableServer=false globalOutstandingLimit=20000 snapCount=1000000
    ((tuned == 0)) || echo commitProcessor.numWorkerThreads=0
    for i in 0 1 2; do echo "server.$((i + 1))=$(peer_addr $i):$((port + 6 + i))"; done
  } >"$dir/zoo.cfg"
  exec java -Xms4g -Xmx4g -Dorg.slf4j.simpleLogger.defaultLogLevel=error -cp "$tmp/lib/*" \
    org.apache.zookeeper.server.quorum.QuorumPeerMain "$dir/zoo.cfg"
}

start() {
  "exec_$system" "$1" >>"$tmp/m$1.log" 2>&1 &
  pids[$1]=$!
  disown
}

load() {
  "$tmp/load" -system "$system" -conns "$conns" -seconds "$seconds" \
    -addrs "$(client_addr 0),$(client_addr 1),$(client_addr 2)" -pids "${pids[0]},${pids[1]},${pids[2]}" "$@"
}

go build -o "$tmp/load" ./load
"install_$system"
for i in 0 1 2; do start $i; done
load -mode preload
for run in ${RUNS:-mixed:1024}; do
  if [[ $run == failover ]]; then
    result=$(load -mode failover)
    [[ $result =~ killed=([0-2]) ]]
    start "${BASH_REMATCH[1]}"
    sleep 5 # let it rejoin
  else
    result=$(load -mode "${run%:*}" -outstanding "${run#*:}")
  fi
  echo "system=$system version=$version tuned=$tuned $result"
done
