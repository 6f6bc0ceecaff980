# How .ci/run starts its steps, times them and reports on them. To be sourced by bash.

logs=$PWD/target/ci
cores_per_group=${CORES_PER_GROUP:-8}
confinement=()
background=()

# step NAME COMMAND: runs a shell command, and prints its output in one piece when it has ended.
# A failure is recorded, and ends the run after the stage.
step() {
    local name=$1 log=$logs/$1.log outcome=ok TIMEFORMAT='%0R %0U %0S' wall user system
    echo "--- $name: started, with its output in $log"
    # Bash makes background jobs ignore these signals, and some tests send them.
    local command=(env --default-signal=INT,QUIT "${confinement[@]}" bash -euo pipefail -c "$2")
    { time "${command[@]}" </dev/null &>"$log"; } 2>"$logs/$name.time" || outcome=FAILED
    read -r wall user system < <(tail -n 1 "$logs/$name.time")
    {
        flock 3
        cat "$log"
        echo "--- $name: $outcome after $wall s"
        printf '  %-16s %-7s %6d %8d\n' "$name" $outcome "$wall" $((user + system)) >&3
    } 3>>"$logs/table"
}

# Runs a function beside the rest of the stage. Use this in place of `&`, which would lose a failure.
beside() {
    "$@" &
    background+=($!)
}

# As `step`, unless another group of cores has taken this step.
step_if_unclaimed() {
    if mkdir "$logs/claims/$1" 2>/dev/null; then step "$@"; else [ -d "$logs/claims/$1" ]; fi
}

# Divides this process's cores into groups, and prints a list for each.
core_groups() {
    python3 -c "
import os
cores = sorted(os.sched_getaffinity(0))
count = max(1, len(cores) // $cores_per_group)
for n in range(count):
    print(*cores[n * len(cores) // count : (n + 1) * len(cores) // count], sep=',')"
}

has_several_groups() { [ "$(core_groups | wc -l)" -gt 1 ]; }

# Gives this shell's later steps cores and ports that no other group uses, as on a machine of their own.
confine_steps_to() {
    if has_several_groups; then
        confinement=(taskset -c "$1" unshare --net sh -c 'ip link set lo up && exec "$@"' sh)
    fi
}

# Cargo runs test programs one after another, and most of them leave most cores idle. So every group
# runs `cargo test`, and each program runs in the group that reaches it first.
share_test_programs() {
    if has_several_groups; then
        local host
        host=$(rustc --print host-tuple | tr 'a-z.-' 'A-Z__')
        export "CARGO_TARGET_${host}_RUNNER=$PWD/.ci/run-once" CLAIMS=$logs/claims
    fi
}

failed_steps() { awk '$2 == "FAILED" { print $1 }' "$logs/table"; }

report() {
    local name
    for name in $(failed_steps); do
        printf '\n--- the end of the output of %s\n' "$name"
        tail -n 60 "$logs/$name.log"
    done
    printf '\n%-26s %6s %8s\n' step seconds cpu
    cat "$logs/table"
    printf '%-26s %6d\n' total $SECONDS
}

# Calls the function stage_NAME for each name, and waits for the steps that it has started.
run_stages() {
    local stage began job
    for stage; do
        declare -F "stage_$stage" >/dev/null || { echo "There is no stage named $stage." >&2; exit 2; }
    done
    rm -rf "$logs"
    mkdir -p "$logs/claims"
    touch "$logs/table"
    trap 'kill $(jobs -p) 2>/dev/null || true; report' EXIT
    for stage; do
        began=$SECONDS
        "stage_$stage"
        for job in "${background[@]}"; do wait "$job"; done
        background=()
        printf '%-26s %6d\n' "stage $stage" $((SECONDS - began)) >>"$logs/table"
        [ -z "$(failed_steps)" ] || exit 1
    done
}
