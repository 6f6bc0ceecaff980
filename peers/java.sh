# shellcheck shell=bash
# Sourced by the scripts of the peers that are driven from Java. It fetches the jars that the pom.xml
# beside the script names, and changes to a folder that is removed at the end, with the servers.
[[ -z ${CPUS:-} ]] || taskset -cp "$CPUS" $$ >/dev/null
here=$(cd "$(dirname "$0")" && pwd) tmp=$(mktemp -d) pids=()

cleanup() {
  local status=$?
  ((status == 0)) || tail -n 15 "$tmp"/*.log >&2 || true
  ((${#pids[@]} == 0)) || { kill -9 "${pids[@]}" && wait "${pids[@]}"; } 2>/dev/null || true
  rm -rf "$tmp" "${shared_memory:-$tmp}"
}
trap cleanup EXIT
trap 'exit 130' INT TERM

cd "$tmp" || exit
mvn -B -q -f "$here/pom.xml" dependency:copy-dependencies -DoutputDirectory="$tmp/lib" >mvn.log 2>&1
export CLASSPATH="$tmp:$tmp/lib/*"

# serve NAME COMMAND...
serve() {
  "${@:2}" >"$1.log" 2>&1 &
  pids+=($!)
}
