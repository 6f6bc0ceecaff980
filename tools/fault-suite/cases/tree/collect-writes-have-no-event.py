"""A watch must give every write that succeeds at or below its path (docs/change-feed.md).

A volume begins to collect, and a file is then made in it. The first change that a watch of the volume gives must not be
that file's. With CONTROL=1 the volume gets a quota instead.
"""

from harness.case import CONTROL, main, short
from harness.cluster import ONE_OF_EACH, Launched


def scenario():
    with Launched(*ONE_OF_EACH, in_memory=True) as cluster:
        cluster.run("mkdir", "/v")
        position = cluster.position("/v")
        cluster.run(*(["quota", "set", "/v", "--names", 10] if CONTROL else ["collect", "on", "/v"]))
        cluster.run("create", "/v/later")
        first = cluster.run("watch", "/v", "--from", position, "--count", 1)
        return "/v/later" in first, f"the first change is: {short(first)}"


main(scenario)
