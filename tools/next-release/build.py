#!/usr/bin/env python3
"""Builds target/next-release/gridlog: this checkout with edits.toml applied, to test rolling upgrades with."""

import argparse
import os
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
OUT = ROOT / "target/next-release"
SOURCES = ["Cargo.*", ".cargo/*", "crates/**/*", "proto/**/*", "workloads/*"]
# This builds sooner than a release. With no optimization at all, nodes miss their timeouts.
LIGHT = {"CARGO_PROFILE_RELEASE_OPT_LEVEL": "1", "CARGO_PROFILE_RELEASE_LTO": "off", "CARGO_PROFILE_RELEASE_DEBUG": "0"}


def edited_files() -> dict[str, str]:
    texts: dict[str, str] = {}
    for edit in tomllib.loads((HERE / "edits.toml").read_text())["edit"]:
        name, anchor = edit["file"], edit.get("old") or edit["last_in"]
        text = texts.get(name) or (ROOT / name).read_text()
        if text.count(anchor) != 1:
            sys.exit(f"tools/next-release/edits.toml needs {anchor!r} once in {name}; aim that edit again")
        if "old" in edit:
            texts[name] = text.replace(anchor, edit["new"])
        else:
            end = text.index("\n}\n", text.index(anchor))
            texts[name] = f"{text[:end]}\n{edit['new']}{text[end:]}"
    return texts


def copy_source(edited: dict[str, str]) -> None:
    """Leaves unchanged files alone, so that Cargo does not compile them again."""
    for path in (path for pattern in SOURCES for path in ROOT.glob(pattern) if path.is_file()):
        name = str(path.relative_to(ROOT))
        copy, content = OUT / "source" / name, edited[name].encode() if name in edited else path.read_bytes()
        if not copy.exists() or copy.read_bytes() != content:
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_bytes(content)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="only check that the edits fit")
    parser.add_argument("--optimized", action="store_true", help="build as a release is built, for benchmarks")
    options = parser.parse_args()
    edited = edited_files()
    if options.check:
        return
    copy_source(edited)
    command = ["cargo", "build", "--release", "--bin", "gridlog", "--target-dir", str(OUT / "build")]
    env = os.environ | ({} if options.optimized else LIGHT)
    if subprocess.run(command, cwd=OUT / "source", env=env, check=False).returncode:
        sys.exit("the source does not compile with tools/next-release/edits.toml applied")
    (OUT / "gridlog").unlink(missing_ok=True)
    shutil.copy(OUT / "build/release/gridlog", OUT)


if __name__ == "__main__":
    main()
