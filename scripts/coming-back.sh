#!/usr/bin/env bash
# Usage: scripts/coming-back.sh [faults|spreading|peak|planner]...
#
# Measures what a large shard's return costs, and what spreading a volume costs. The default is all four parts, which
# take about seven minutes. Run it from the repository's root, as root. Its defaults suit 32 cores and 64 GiB.
#
#   faults     a zone fails and returns, and then a replica is rebuilt. Each node returns on 8 cores
#   spreading  the latency while a fresh volume is spread
#   peak       the refusals after a sudden peak on a volume that is in one partition
#   planner    the highest rates of the workloads that suit spreading least, with the planner paused and on
#
#   GRIDLOG  the program, which may be an older build
#   SCALE    the percentage of the usual files and rates, for a smaller machine (default 100)
set -euo pipefail
scaled() { echo $(($1 * ${SCALE:-100} / 100)); }
production='--shards 2 --replicas 3 --lanes 3 --batchers 3 --unbatchers 3 --tls'

faults() {
  FILES=$(scaled 100000000) SPREAD=10 VERIFY=yes CORES=${CORES:-0-7} \
    LAYOUT='--shards 1 --replicas 3 --lanes 4 --batchers 3 --unbatchers 3' \
    scripts/lose-a-zone.sh "$(scaled 600000)" kill:zone:14:30 wipe:replica:1:35
}

spreading() {
  LAYOUT=$production BENCH="--files $(scaled 5000000)" scripts/figures.sh spread one-volume 12 "$(scaled 600000)" 0
}

peak() { FILES=$(scaled 5000000) DELAY_MS=0 scripts/sudden-peak.sh "$(scaled 1500000)" 20; }

planner() {
  local each
  for each in ../scripts/cliffs/{full-quota:400000,queue:300000,crowded:500000} {rename-heavy:400000,long-pages:1000000}; do
    LAYOUT=$production BENCH="--files $(scaled 1000000)" TRIAL=2 SETTLE=12 GUESS=$(scaled "${each#*:}") \
      scripts/spread-or-whole.sh "${each%:*}" | sed -u "s,^\.\./scripts/,,"
  done
}

(($# > 0)) || set -- faults spreading peak planner
for part in "$@"; do
  [[ $part =~ ^(faults|spreading|peak|planner)$ ]] || { sed -n '2,/^set/{/^set/d;s/^# \?//p}' "$0" >&2; exit 2; }
  "$part"
done
