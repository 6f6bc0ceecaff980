#!/usr/bin/env python3
"""Turns the output of `TZ=UTC hdfs oiv -p Delimited` into a listing for `gridlog import`.

Usage: from-hdfs.py < image.tsv > hdfs.list. See docs/moving-from-hdfs.md.
"""

import functools
import grp
import io
import pwd
import sys
from datetime import UTC, datetime

COLUMNS = "Path Replication ModificationTime AccessTime PreferredBlockSize BlocksCount FileSize NSQUOTA DSQUOTA Permission UserName GroupName"
NOBODY = 65534


@functools.cache
def number_of(name: str, is_group: bool) -> int:
    try:
        return grp.getgrnam(name).gr_gid if is_group else pwd.getpwnam(name).pw_uid
    except KeyError:
        kind = "group" if is_group else "user"
        print(f"warning: this machine has no {kind} {name!r}, so it becomes {NOBODY}", file=sys.stderr)
        return NOBODY


def record(row: str) -> str:
    # The viewer leaves a tab in a name as it is, so the columns are counted from the right.
    path, _, mtime, _, _, _, size, _, _, permission, user, group = row.rsplit("\t", 11)
    if path.startswith('"'):
        path = path[1:-1].replace('""', '"').replace("%x0A", "\n").replace("%x0D", "\r")
    mode = sum(0o400 >> place for place, letter in enumerate(permission[1:10]) if letter not in "-T")
    mode |= 0o1000 if permission[9] in "tT" else 0
    seconds = int(datetime.fromisoformat(mtime).replace(tzinfo=UTC).timestamp())
    kind = "d" if permission.startswith("d") else "f"
    return f"{kind} {int(size)} {mode:o} {number_of(user, False)}:{number_of(group, True)} {seconds} {path[1:]}\0"


def main() -> None:
    lines = io.TextIOWrapper(sys.stdin.buffer, encoding="utf-8-sig", errors="surrogateescape", newline="\n")
    if next(lines, "").rstrip().split("\t") != COLUMNS.split():
        sys.exit("error: line 1 is not the heading that `hdfs oiv -p Delimited` writes when given no other options")
    for number, line in enumerate(lines, 2):
        if not line.endswith("\n"):
            sys.exit(f"error: line {number} is cut off; run the viewer again")
        try:
            sys.stdout.buffer.write(record(line.rstrip("\r\n")).encode(errors="surrogateescape"))
        except (ValueError, IndexError):
            sys.exit(f"error: line {number} does not have the columns of the heading")


if __name__ == "__main__":
    main()
