#!/usr/bin/env bash
# Usage: next.sh PLAN
#
# Runs the next line of a plan, whose steps are those of steps.sh. A step that begins with `by SECONDS`
# is left out if it is more than so many seconds since the builds began.
NEW=$(cd "$(dirname "$0")/../.." && pwd)
OLD=$NEW/../start FIRST=$NEW/first V3=$NEW/v3
# shellcheck source=journal/figures-of-0.4.0/steps.sh
source "$(dirname "$0")/steps.sh"
elapsed() { echo $((EPOCHSECONDS - $(<"$NEW/target/began"))); }
by() { if (($(elapsed) <= $1)); then "${@:2}"; else echo "left out: ${*:2}"; fi; }
echo >>"$NEW/target/lines"
eval "$(sed -n "$(wc -l <"$NEW/target/lines")p" "$(dirname "$0")/$1")"
echo "at $(elapsed) s"
