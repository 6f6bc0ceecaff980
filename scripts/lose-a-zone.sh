#!/usr/bin/env bash
# Measures the service that is lost when a zone of a local cluster fails for 20 s under load, and returns.
#
#   scripts/lose-a-zone.sh kill|freeze|none RATE
#
# The zone is the leader's. The cluster has the default settings, so its grid shrinks and grows meanwhile.
# GRIDLOG names the program. Needs jq.
set -euo pipefail
fault=$1 rate=$2
gridlog=${GRIDLOG:-target/release/gridlog}
dir=$(mktemp -d)
export GRIDLOG_CONFIG=$dir/cluster/cluster.toml
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$dir"' EXIT

"$gridlog" up --dir "$dir/cluster" --zones 3 --unbatchers 0 --lanes 1 >"$dir/up.log" 2>&1 &
timeout 60 sh -c "until grep -qs ^ready '$dir/up.log'; do sleep 0.1; done"
bench=("$gridlog" bench --workload workloads/larchmont.toml --files 200000 --rate "$rate" --json)
"${bench[@]}" --seconds 1 >/dev/null 2>&1
"${bench[@]}" --seconds 35 >"$dir/report.json" 2>/dev/null &
load=$!
sleep 6

zone=$("$gridlog" status --json | jq '(.nodes[] | select(.leading).zone) as $it | .nodes[] | select(.zone == $it)')
mapfile -t pids < <(jq .pid <<<"$zone")
case $fault in
    kill) kill -KILL "${pids[@]}" ;;
    freeze) kill -STOP "${pids[@]}" ;;
esac
sleep 20
case $fault in
    kill) for name in $(jq -r .name <<<"$zone"); do
        "$gridlog" node --name "$name" --data "$dir/cluster/$name" 2>/dev/null &
    done ;;
    freeze) kill -CONT "${pids[@]}" ;;
esac

wait "$load" || echo "the load generator reported a failure"
"$gridlog" verify >/dev/null
"$gridlog" status --json | jq -r '"changes: \(.epoch), rows: \(.grid.columns[0] | length), health: \(.health.severity)"'
jq -r --arg fault "$fault" '"\($fault): \(.lost_service_s) s of service lost"' "$dir/report.json"
