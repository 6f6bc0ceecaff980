"""A legal rename puts a directory beyond 4,096 bytes of path. The example's copy must go on, and a new one
must begin.

CONTROL: the longest path has 4,096 bytes.
"""

import sys

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import gridlog

sys.path.insert(0, "examples/tree-copy")
from tree_copy import TreeCopy  # noqa: E402


def scenario():
    with Launched(*ONE_OF_EACH) as cluster:
        files, deep, failures = gridlog.Client([cluster.gateway()[0]]), "/v" + f"/{'x' * 250}" * 16, 0
        files.mkdir(deep, parents=True), files.mkdir("/v/job/logs", parents=True)
        copy = TreeCopy(files, "/v")
        files.rename("/v/job", f"{deep}/{'y' * (72 if CONTROL else 73)}")
        change = next(iter(copy.watch))
        for step in lambda: copy.apply(change), lambda: copy.apply(change), lambda: TreeCopy(files, "/v"):
            try:
                step()
            except gridlog.errors.Invalid:
                failures += 1
        return failures > 0, f"of `apply`, its repeat and a new copy, {failures} raised Invalid"


main(scenario)
