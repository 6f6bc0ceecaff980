"""A Python client holds leases in three volumes of a shard that dies. On the live shard, one recursive delete meets
another client's lease, and then a second deletes an empty directory.

Neither needs the dead shard, so each must end within the client's timeout of 2 s.

CONTROL: the three leases belong to another client.
"""

import contextlib
import os
import signal

from harness.case import CONTROL, exceeds, main, now
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import gridlog

TIMEOUT = 2


def scenario():
    with Launched(*ONE_OF_EACH, "--shards", "2") as cluster:
        address, _ = cluster.gateway()
        files, other = gridlog.Client([address], timeout=TIMEOUT), gridlog.Client([address])
        leases = []
        for volume in "/live", "/a", "/b", "/c":
            other.mkdir(f"{volume}/job", parents=True)
            other.create(f"{volume}/job/lock")
            cluster.put(volume, int(volume != "/live"))
            leases.append((other if CONTROL or volume == "/live" else files).lease(f"{volume}/job/lock", 120))
        files.mkdir("/live/empty")
        os.kill(cluster.pid(cluster.named("replica")[1]), signal.SIGKILL)
        took = {}
        for path in "/live/job", "/live/empty":
            began = now()
            with contextlib.suppress(gridlog.errors.LeaseHeld):
                files.delete(path, recursive=True)
            took[path] = round(now() - began, 1)
        return exceeds(max(took.values()), TIMEOUT), f"with a timeout of {TIMEOUT} s, the deletes took {took}"


main(scenario)
