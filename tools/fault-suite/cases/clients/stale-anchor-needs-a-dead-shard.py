"""A Python client's stale anchor makes a dead shard stop its writes to a volume that is wholly on a live one.

/acme/jobs is split onto the other shard, and the client writes there. The directory is then deleted and made again,
so that all of /acme is on its home shard, and the other shard dies. A new client writes to /acme/jobs at once.
Every write of the first client fails. In the control it has not written to the directory while that was split.
"""

import time

from harness.case import CONTROL, main, need, say
from harness.cluster import SMALL, NodeByNode
from harness.languages import gridlog


def scenario():
    with NodeByNode(*SMALL, *"--grid 1x1 --shards 2 --replicas 1 --lanes 1".split()) as cluster:
        cluster.start_all()
        address = cluster.gateway()[0]
        old, new = gridlog.Client([address], timeout=4), gridlog.Client([address])
        old.mkdir("/acme/jobs", parents=True)
        home = cluster.shard_of("/acme")
        need(f"on shard {1 - home}" in cluster.run("split", "/acme/jobs", "--at", "m"), "the split stayed at home")
        for number in range(3):
            old.create(f"/acme/x{number}" if CONTROL else f"/acme/jobs/x{number}")
        cluster.run("rm", "-r", "/acme/jobs")
        cluster.run("mkdir", "/acme/jobs")
        time.sleep(3)
        say(cluster.run("volume", "list"))
        cluster.kill(*cluster.named(f"replica-{1 - home}"))
        time.sleep(2)
        new.create("/acme/jobs/y")
        failed = []
        for number in range(4):
            try:
                old.create(f"/acme/jobs/y{number}")
            except gridlog.errors.Error as error:
                failed.append(repr(error))
            old.stat("/acme/jobs/y")
        return bool(
            failed
        ), f"a new client wrote at once, and {len(failed)} of the old one's 4 writes failed: {failed[-1:]}"


main(scenario)
