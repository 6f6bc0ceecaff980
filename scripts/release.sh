#!/usr/bin/env bash
# Usage: scripts/release.sh [FOLDER]
#
# Makes a release in FOLDER, which is target/dist by default: an archive of the stripped program with
# its completions, systemd units and manual, the Python client's wheel, and their checksums.
# It needs strip, and Python with pip. Set GRIDLOG to pack a program that is already built.
# Set GRIDLOG_V3 to the program of scripts/optimize.sh to make a second archive, for x86-64-v3.
set -euo pipefail
root=$(realpath "$(dirname "$0")/..")
dist=$(realpath -m "${1:-$root/target/dist}")
if [ -z "${GRIDLOG:-}" ]; then
    cargo build --release --locked --bin gridlog --manifest-path "$root/Cargo.toml" --target-dir "$root/target"
    GRIDLOG=$root/target/release/gridlog
fi
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
umask 022

read -r _ version _ < <("$GRIDLOG" --version)
name=gridlog-$version-$(uname -m)-linux
# The layout is that of /usr/local, where shells and systemd look by themselves.
top=$scratch/$name
mkdir -p "$top"/{bin,lib/systemd/system,share/{bash-completion/completions,zsh/site-functions,fish/vendor_completions.d,doc/gridlog}}
strip -o "$top/bin/gridlog" "$GRIDLOG"
"$top/bin/gridlog" completions bash >"$top/share/bash-completion/completions/gridlog"
"$top/bin/gridlog" completions zsh >"$top/share/zsh/site-functions/_gridlog"
"$top/bin/gridlog" completions fish >"$top/share/fish/vendor_completions.d/gridlog.fish"
cp "$root"/deploy/systemd/*.service "$top/lib/systemd/system"
"$root/scripts/pack-manual.py" "$top/share/doc/gridlog"

mkdir -p "$scratch/made" "$scratch/python"
pack() { tar -czf "$scratch/made/$1.tar.gz" --sort=name --owner=0 --group=0 --numeric-owner -C "$scratch" "$name"; }
pack "$name"
if [ -n "${GRIDLOG_V3:-}" ]; then
    if [ "$("$GRIDLOG_V3" --version)" != "$("$GRIDLOG" --version)" ] || [[ $(readelf --notes "$GRIDLOG_V3") != *x86-64-v3* ]]; then
        echo "$GRIDLOG_V3 is not this version's program for x86-64-v3. Run scripts/optimize.sh." >&2
        exit 1
    fi
    strip -o "$top/bin/gridlog" "$GRIDLOG_V3"
    pack "$name-v3"
fi
# A build leaves files beside its source, so it gets a copy.
cp -r "$root"/clients/python/{gridlog,pyproject.toml,README.md} "$root/LICENSE" "$scratch/python"
python3 -m pip wheel --quiet --no-deps --wheel-dir "$scratch/made" "$scratch/python"

mkdir -p "$dist"
(cd "$scratch/made" && sha256sum -- * >"$dist/SHA256SUMS")
cp "$scratch"/made/* "$dist"
cat "$dist/SHA256SUMS"
