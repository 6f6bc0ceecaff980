#!/usr/bin/env bash
# Usage: scripts/soak.sh [MINUTES [RATE]]
#
# Runs a cluster with shards and TLS under steady, checked load, and prints each minute the most
# memory and disk that a node of each role uses, and the largest state by its own count.
# Sessions come and go, and every five minutes a replica, an acceptor and a leader are killed. The
# nodes that are measured are never restarted, which would hide a leak. It fails if the last
# quarter's peak is over a tenth above the second's.
set -euo pipefail
source scripts/cluster.sh
minutes=${1:-60} rate=${2:-150000} workload=$scratch/level.toml
victims=(replica-0-2 acceptor-0-2 leader-1)

# As many deletes as creates, and no mkdir, so that the namespace itself stays level.
printf '%s\n' [namespace] 'files = 4_000_000' [mix] create=5.7 delete=5.7 rename=3.0 set_attr=4.0 \
  lease=4.5 quota_set=0.1 stat=71.5 list=5.0 quota_get=0.5 >"$workload"
start_cluster --shards 2 --replicas 3 --lanes 2 --tls
"$gridlog" bench --workload "$workload" --load-only
"$gridlog" mkdir /soak >/dev/null
"$gridlog" bench --workload "$workload" --rate "$rate" --seconds $((minutes * 60)) --threads 2 \
  >"$scratch/report" &
load=$!
started+=($load)

# Prints ROLE MEMORY DISK, in MiB, for each node that is never killed.
sample() {
  ask '.nodes[] | select(.up) | "\(.name) \(.process.resident_bytes / 1048576 | round)"' |
    grep -vF "${victims[@]/#/-e}" | while read -r name memory; do
    echo "${name%%-*} $memory $(du -sm "$cluster/$name" 2>/dev/null | cut -f1)"
  done
}

# It tells a namespace that has grown from a process that leaks.
state_mib() { ask '[.nodes[].replica.state_bytes] | max / 1048576 * 10 | round / 10'; }

echo "minute, then MiB of memory/disk, and of state"
began=$SECONDS
for ((minute = 1; minute <= minutes; minute++)); do
  while ((SECONDS - began < minute * 60)); do
    "$gridlog" create /soak/file >/dev/null && "$gridlog" rm /soak/file >/dev/null
    sample
    sleep 2
  done | jq -Rnc --argjson minute $minute '[inputs | split(" ")] | group_by(.[0])
    | map({key: .[0][0], value: [(1, 2) as $i | map(.[$i] | tonumber? // 0) | max]})
    | from_entries | {minute: $minute, use: .}' | tee -a "$scratch/minutes" |
    jq -r '"\(.minute) \(.use | to_entries | map("\(.key) \(.value | join("/"))") | join(" "))"' |
    { read -r line && echo "$line state $(state_mib)"; }
  if ((minute % 5 == 0 && minute < minutes)); then
    for name in "${victims[@]}"; do kill_node "$name" && start_node "$name"; done
  fi
done

wait $load
cat "$scratch/report"
jq -se '(length / 4 | floor) as $quarter
  | def peak($from; $role; $i): .[$from:$from + $quarter] | map(.use[$role][$i]) | max;
  [(.[0].use | keys[]) as $role | range(2) as $i
    | peak(length - $quarter; $role; $i) <= peak($quarter; $role; $i) * 1.1 + 1] | all' \
  "$scratch/minutes" >/dev/null || { echo "memory or disk use is still growing" >&2; exit 1; }
echo "memory and disk use are level"
