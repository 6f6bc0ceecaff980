"""Lints every Python and Go file that older-files.txt does not list, wherever it is.

Python files must pass ruff. Those that are not tests must also have type annotations and pass mypy.
Go files must pass `go vet`. Run this with target/client-tools/bin/python, which has the tools.
"""

import os
import subprocess
import sys
from fnmatch import fnmatch
from pathlib import Path

GENERATED = ["clients/python/gridlog/v1/*", "clients/go/pb/*"]
TESTS = ["*/tests/*", "*/test_*.py", "*_test.py", "*/conftest.py", "*/fault-suite/cases/*"]
RUFF = [sys.executable, "-m", "ruff", "check", "--no-cache"]
MYPY = [
    *(sys.executable, "-m", "mypy", "--cache-dir=target/mypy", "--scripts-are-modules"),
    *("--disallow-untyped-defs", "--disallow-incomplete-defs"),
    # New code may import older modules and libraries, which have no annotations.
    *("--follow-imports=silent", "--disable-error-code=import-untyped"),
]


def matches(name: str, patterns: list[str]) -> bool:
    return any(fnmatch(name, it) or fnmatch(f"/{name}", it) for it in patterns)


def is_python(path: Path) -> bool:
    if path.suffix:
        return path.suffix == ".py"
    with path.open("rb") as file:
        first_line = file.readline(200)
    return first_line.startswith(b"#!") and b"python" in first_line


def new_files() -> list[Path]:
    """Those that are not committed yet count too."""
    listing = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
    names = set(subprocess.check_output(listing, text=True).split("\0"))
    names -= set(Path(".ci/older-files.txt").read_text().splitlines())
    paths = (Path(name) for name in sorted(names) if not matches(name, GENERATED))
    return [path for path in paths if path.is_file()]


def commands(files: list[Path]) -> list[list[str]]:
    python = [str(path) for path in files if is_python(path)]
    go_folders = sorted({str(path.parent) for path in files if path.suffix == ".go"})
    return [
        *([[*RUFF, *python]] if python else []),
        # Each file has a run of its own, since mypy refuses two modules of the same name.
        *([*MYPY, name] for name in python if not matches(name, TESTS)),
        *(["go", "vet", "-C", folder, "."] for folder in go_folders),
    ]


def main() -> int:
    # Examples import the Python client, which is not installed.
    os.environ["MYPYPATH"] = "clients/python"
    failures = 0
    for command in commands(new_files()):
        if subprocess.call(command) != 0:
            print("Failed:", *command[:3], "...", command[-1], flush=True)
            failures += 1
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
