#!/usr/bin/env bash
# Usage: by-zone.sh FIGURE [ARGUMENTS]
#
# A figure of scripts/figures.sh in the cheapest layout that is known for db916e27, which its flags cannot describe.
# Each of three zones has a process that is leader, proxy leader, acceptor and replica, and two that are batcher and
# unbatcher. Each lane has a core to itself, and all other threads share CORES with the load.
# shellcheck disable=SC1090
source <(sed '/^case /,$d' scripts/figures.sh)

start_for() {
  local id=0 core=0 zone member name roles pid thread
  mkdir "$cluster"
  {
    printf 'version = 1\ncluster = "%x"\nmachine = "metadata"\nformat = 5\nshards = 1\n' $SRANDOM
    printf '[settings]\nlanes = %d\n[tls]\ndir = "certs"\n' "${LANES:-5}"
    printf '[grid]\nwrite_quorum = 2\ncolumns = [["node-0-0", "node-1-0", "node-2-0"]]\n'
    for zone in 0 1 2; do
      for member in 0 1 2; do
        id=$((id + 1)) roles='"batcher", "unbatcher"]'
        ((member)) || roles=$'"leader", "proxy", "acceptor", "replica"]\nshard = 0'
        printf '[[node]]\nid = %d\nname = "node-%d-%d"\nzone = "z%d"\nroles = [%s\n' $id $zone $member $zone "$roles"
        printf '%s = "127.0.0.1:%d"\n' address $((24500 + 2 * id)) http $((24501 + 2 * id))
      done
    done
  } >"$GRIDLOG_CONFIG"
  "$gridlog" certs >/dev/null 2>&1
  for name in node-{0,1,2}-0; do "$gridlog" format --name $name --data "$cluster/$name" &>/dev/null; done
  start_cluster
  read_metrics
  load "$1"
  for pid in $(ask '.nodes[].pid'); do
    taskset -acp "$CORES" "$pid" >/dev/null
    for thread in $(grep -l '^lane' /proc/"$pid"/task/*/comm | cut -d/ -f5); do taskset -cp $((${FIRST_CORE:-0} + core++)) "$thread" >/dev/null; done
  done
  echo "$core lanes pinned"
}

"$@"
