# shellcheck shell=bash
# Sourced by the measuring scripts: one fresh local cluster at a time, which is removed at the end.
# GRIDLOG names the program. TMPDIR must be on a real disk.
gridlog=${GRIDLOG:-target/release/gridlog}
scratch=$(mktemp -d) cluster=$scratch/cluster started=()
export GRIDLOG_CONFIG=$cluster/cluster.toml
trap 'stop_cluster; rm -rf "$scratch"' EXIT
trap 'exit 130' INT TERM

# Takes the flags of `gridlog up`.
start_cluster() {
  : >"$scratch/up.log"
  "$gridlog" up --dir "$cluster" "$@" >"$scratch/up.log" 2>&1 &
  started+=($!)
  until grep -q '^ready' "$scratch/up.log"; do
    kill -0 $! 2>/dev/null && ! grep -q ' died ' "$scratch/up.log" || { cat "$scratch/up.log" >&2; exit 1; }
    sleep 0.1
  done
}

stop_cluster() {
  if ((${#started[@]})); then
    kill "${started[@]}" 2>/dev/null || true
    wait "${started[@]}" 2>/dev/null || true
  fi
  started=()
  for folder in "$cluster"/*/; do ! mountpoint -q "$folder" || umount "$folder"; done
  [[ ! -f $GRIDLOG_CONFIG ]] || rm -f "/dev/shm/gridlog-$(printf %u "0x$(sed -n 's/^cluster = "\(.*\)"/\1/p' "$GRIDLOG_CONFIG")")"-*
  rm -rf "$cluster"
}

# Applies a jq filter to the status.
ask() { { "$gridlog" status --json 2>/dev/null || true; } | jq -r "$@"; }
node_has() { ask --arg name "$1" ".nodes[] | select(.name == \$name) | $2"; }

kill_node() {
  local pid
  pid=$(node_has "$1" .pid)
  kill -9 "$pid"
  { wait "$pid" || tail --pid="$pid" -s 0.05 -f /dev/null; } 2>/dev/null
}

# Anything after the name, such as `taskset -c 0-3`, goes before the command.
start_node() {
  "${@:2}" "$gridlog" node --name "$1" --data "$cluster/$1" >>"$cluster/$1.log" 2>&1 &
  started+=($!)
}

# Prints how long it was until the replica served.
time_to_serve() {
  local began=$EPOCHREALTIME limit=$((SECONDS + 180))
  until [[ $(node_has "$1" .replica.serving) == true ]]; do
    ((SECONDS < limit)) || { echo "over 180 s"; return; }
    sleep 0.1
  done
  jq -nr "\"\(($EPOCHREALTIME - $began) * 10 | round / 10) s\""
}

# Prepares a cluster in which processes share roles, which the flags of `up` cannot describe.
# Each argument is COUNT:ROLE+ROLE. Clients go to the leader if it is also a batcher.
write_cluster() {
  local id=0 port=${PORT:-24500} plain=false seats=() group roles copy
  mkdir -p "$cluster"
  for group in "$@"; do
    roles=${group#*:}
    [[ $roles == *leader+batcher* ]] && plain=true
    for ((copy = 0; copy < ${group%:*}; copy++)); do
      id=$((id + 1))
      printf '[[node]]\nid = %d\nname = "node-%d"\nroles = ["%s"]\n' $id $id "${roles//+/\", \"}"
      printf '%s = "127.0.0.1:%d"\n' address $((port + 2 * id)) http $((port + 2 * id + 1))
      [[ $roles != *replica* ]] || echo 'shard = 0'
      [[ $roles != *acceptor* ]] || seats+=("node-$id")
    done
  done >"$scratch/nodes.toml"
  {
    printf 'cluster = "%x"\nplain = %s\nshards = 1\n' $SRANDOM $plain
    printf '[grid]\nwrite_quorum = 2\ncolumns = [[%s]]\n' "$(printf '"%s", ' "${seats[@]}")"
    cat "$scratch/nodes.toml"
  } >"$GRIDLOG_CONFIG"
  for seat in "${seats[@]}"; do "$gridlog" format --name "$seat" --data "$cluster/$seat" &>/dev/null; done
}
