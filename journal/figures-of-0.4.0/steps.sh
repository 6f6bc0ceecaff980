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
mix() { step "mix-$1" "${!1}" 70 TRIAL=3 $f number larchmont "$2"; }
kv() { step "kv-$1" "${!1}" 50 TRIAL=3 $f number kv "$2"; }
leases() { step "leases-$1" "${!1}" 60 TRIAL=3 $f number lease-heavy "$2"; }
nodes() { step "nodes-$1" "${!1}" 100 bash -c "set -o pipefail; scripts/growth.py 1000 --seconds 3 --steady | grep -E 'Start|cores|p99|refused|: messages/s'"; }

# On three servers.
pinned=(METRICS=1 CORES=15-31 BENCH='--threads 8' LAYOUT="$servers")
production() { step "production-$1" "${!1}" 100 "${pinned[@]}" $f spread one-volume 8 1000000 "$2"; }
frontends() {
  step "frontends-$1" "${!1}" 70 METRICS=1 TRIAL=3 BENCH='--files 4000000 --threads 12' \
    LAYOUT='--servers 3 --batchers 3 --lanes 3 --sidecars 8 --tls' $f number frontends "$2"
}
