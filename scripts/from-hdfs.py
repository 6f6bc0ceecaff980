#!/usr/bin/env python3
"""Turns the output of `TZ=UTC hdfs oiv -p Delimited` into a listing for `gridlog import`.

Usage: from-hdfs.py < image.tsv > hdfs.list. See docs/moving-from-hdfs.md.
"""

import calendar
import functools
import grp
import io
import pwd
import sys
from datetime import datetime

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


def unquoted(path: str) -> str:
    """The viewer quotes a path that has a comma, a quotation mark or a line break."""
    if not path.startswith('"'):
        return path
    if not path.endswith('"'):
        raise ValueError("its path lacks a closing quotation mark")
    printed = path[1:-1].replace('""', '"')
    decoded = printed.replace("%x0A", "\n").replace("%x0D", "\r")
    # The viewer does not escape these four characters where a name really has them.
    if decoded != printed:
        print(f"warning: {printed!r} is taken for {decoded!r}; if HDFS has it as printed, rename it", file=sys.stderr)
    return decoded


def record(row: str) -> str:
    # The viewer leaves a tab in a name as it is, so the columns are counted from the right.
    if row.count("\t") < 11:
        raise ValueError("it lacks some of the heading's columns")
    path, _, mtime, _, block_size, _, size, _, _, permission, user, group = row.rsplit("\t", 11)
    path = unquoted(path)
    if not path.startswith("/") or "\0" in path:
        raise ValueError(f"{path!r} does not begin with a slash, or has a NUL")
    if len(permission) < 10:
        raise ValueError(f"its third column from the right is {permission!r}, and not a permission")
    mode = sum(0o400 >> place for place, letter in enumerate(permission[1:10]) if letter not in "-T")
    mode |= 0o1000 if permission[9] in "tT" else 0
    seconds = calendar.timegm(datetime.fromisoformat(mtime).utctimetuple())
    # A link looks like a file without a block size. Its target is not given, so the import names and drops it.
    kind = "d" if permission.startswith("d") else "f" if int(block_size) else "l"
    return f"{kind} {int(size)} {mode:o} {number_of(user, False)}:{number_of(group, True)} {seconds} {path[1:]}\0"


def main() -> None:
    lines = io.TextIOWrapper(sys.stdin.buffer, encoding="utf-8-sig", errors="surrogateescape", newline="\n")
    if next(lines, "").rstrip().split("\t") != COLUMNS.split():
        sys.exit("error: line 1 is not the heading that `hdfs oiv -p Delimited` writes when given no other options")
    for number, line in enumerate(lines, 2):
        if line.isspace():
            continue
        if not line.endswith("\n"):
            sys.exit(f"error: line {number} is cut off; run the viewer again")
        try:
            sys.stdout.buffer.write(record(line.rstrip("\r\n")).encode(errors="surrogateescape"))
        except ValueError as fault:
            sys.exit(f"error: line {number} is not as the viewer writes it: {fault}")


if __name__ == "__main__":
    main()
