# shellcheck shell=bash disable=SC2086
# The steps of the runs for release 0.4.0. Each prints its figures in short, its seconds, and the CPU that the host withheld.
# NEW, OLD and FIRST are built checkouts of this release, of db916e27 and of 331305f. V3 has the optimized build.
# All have this release's scripts/figures.sh.
ulimit -n "$(ulimit -Hn)"
servers='--servers 3 --tls --pin' separate='--shards 2 --replicas 3 --lanes 3 --batchers 3 --unbatchers 3 --tls'

ticks() { awk '/^cpu / { for (i = 2; i < 10; i++) all += $i; print all, $9 }' /proc/stat; }

# step LABEL CHECKOUT LIMIT_S [VARIABLE=VALUE...] COMMAND...
step() {
  local before began=$SECONDS said
  before=$(ticks) said=$(mktemp)
  (cd "$2" && timeout -k 5 "$3" env "${@:4}") >"$said" 2>"$said.errors" || echo "FAILED $? $(tail -c 150 "$said.errors")" >>"$said"
  echo $before "$(ticks)" | awk -v label="#$1 $((SECONDS - began))s" '{ printf "%s st%.1f%% ", label, 100 * ($4 - $2) / ($3 - $1 + 1) }'
  sed -E -f "$NEW/journal/figures-of-0.4.0/shorten.sed" "$said" | tr -s ' ' | tr '\n' '|'
  echo
  cat "$said" >>"$NEW/target/said-$1"
}
f=scripts/figures.sh

etcd() { step etcd "$NEW" 60 RUNS='mixed:384 mixed:512 mixed:640 mixed:768 mixed:1536' peers/run.sh etcd 2; }
zookeeper() { step zookeeper "$NEW" 80 RUNS="$(printf 'mixed:%s ' 1536 1536 1536 1536 1024 768 640 512 384)" peers/run.sh zookeeper 2; }
namenode() { step namenode "$NEW" 70 FILES=30000 DEPTHS='256 256 384 512' peers/hdfs/run.sh 2; }
aeron() { step aeron "$NEW" 45 RATES='1000000 500000 1000000 1500000 2000000 3000000' peers/aeron/run.sh 2; }
stream() { step stream "$NEW" 35 TRIAL=2 $f streams 1 16 1500000 2000000 3000000 4000000; }
streams() { step streams "$NEW" 30 TRIAL=2 $f streams 16 4 3000000 4000000; }
reap() { step reap "$NEW" 60 $f reap 5000000; }
restore() { step restore "$NEW" 45 $f restore 4000000; }
restart() { step restart "$NEW" 45 $f restarts 10000000 0 1; }
roll() { step roll "$OLD" 100 GRIDLOG_NEXT="$NEW/target/release/gridlog" $f roll 1122000 25; }
interfaces() { step interfaces "$NEW" 110 target/client-tools/bin/python scripts/interfaces.py --seconds 1.5 table -- --shards 2 --lanes 2; }

# The rest take a build, which is NEW, V3, OLD or FIRST, and most a first guess.
mix() { step "mix-$1" "${!1}" 70 TRIAL=3 "${@:3}" $f number larchmont "$2"; }
kv() { step "kv-$1" "${!1}" 50 TRIAL=3 "${@:3}" $f number kv "$2"; }
store() { step "store-$1" "${!1}" 75 TRIAL=2 BENCH='--files 4000000' $f spread store 10 400000 "$2"; }
leases() { step "leases-$1" "${!1}" 60 TRIAL=3 $f number lease-heavy "$2"; }
nodes() { step "nodes-$1" "${!1}" 100 bash -c "set -o pipefail; scripts/growth.py 1000 --seconds 3 --steady | grep -E 'Start|cores|p99|refused|: messages/s'"; }

# On three servers.
pinned=(METRICS=1 CORES=15-31 BENCH='--threads 8' LAYOUT="$servers")
production() { step "production-$1" "${!1}" 100 "${pinned[@]}" $f spread one-volume 8 1000000 "$2"; }
frontends() {
  step "frontends-$1" "${!1}" 70 METRICS=1 TRIAL=3 BENCH='--files 4000000 --threads 12' \
    LAYOUT='--servers 3 --batchers 3 --lanes 3 --sidecars 8 --tls' $f number frontends "$2"
}

# Ten minutes at 85% of the median of this machine's short trials, to the nearest 50,000.
ten_minutes() {
  local median
  median=$(sed -n 's/^one-volume: \([0-9]*\)k.s 5s holds.*/\1/p' "$NEW/target/said-production-NEW" | sort -n | sed -n 2p)
  step ten-minutes "$NEW" 680 "${pinned[@]}" $f spread_and_hold one-volume 5 1000000 600 $(((${median:-1650} * 85 + 2500) / 5000 * 50000))
}

# With a process for each role, which is the published layout of db916e27. It needs longer to spread its volume.
separate_production() { step "separate-production-$1" "${!1}" 120 METRICS=1 LAYOUT="$separate" $f spread one-volume "${3:-40}" 1000000 "$2"; }
separate_frontends() {
  step "separate-frontends-$1" "${!1}" 70 METRICS=1 TRIAL=3 BENCH='--files 4000000' \
    LAYOUT='--shards 2 --replicas 3 --lanes 2 --unbatchers 0 --sidecars 6 --tls' $f number frontends "$2"
}
by_zone() { step by-zone "$OLD" 120 CORES=15-31 BENCH='--threads 8' "$NEW/journal/figures-of-0.4.0/by-zone.sh" spread one-volume 40 900000 "$1"; }

# The first version keeps a volume whole, and has no sidecars.
first=(BENCH='--threads 11')
first_mix() { mix FIRST 1700000 "${first[@]}" LAYOUT='--shards 4 --replicas 2 --lanes 2 --batchers 3 --unbatchers 3'; }
first_kv() { kv FIRST 2100000 "${first[@]}"; }
first_production() { step production-FIRST "$FIRST" 80 METRICS=1 "${first[@]}" LAYOUT="$separate" $f number one-volume 650000; }
first_frontends() {
  step frontends-FIRST "$FIRST" 60 METRICS=1 TRIAL=3 BENCH='--files 4000000 --threads 11' \
    LAYOUT='--shards 2 --replicas 3 --lanes 2 --batchers 10 --unbatchers 0 --tls' $f number frontends 300000
}
idle() { step "idle-$1" "${!1}" 40 $f idle; }
kv_in_memory() { step kv-in-memory "$NEW" 40 TMPDIR=/dev/shm TRIAL=3 $f number kv 5500000; }
