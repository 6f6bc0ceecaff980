"""The replacement of an acceptor must end within 45 s, even if the new one has a slow disk.

A dead acceptor is replaced by one whose syncs take 220 ms, in an idle cluster. DELAY_MS sets
another time, and ALL=1 gives every acceptor such a disk. CONTROL=1 makes it 5 ms. With LATE=1 the
disks become slow only once every node has started, and the replacement is given 180 s.
"""

import os
import time

from harness.case import CONTROL, main, short, wait_for
from harness.cluster import Hosts
from harness.disks import SlowSyncs

DELAY_MS = 5 if CONTROL else int(os.environ.get("DELAY_MS", 220))
IS_LATE = os.environ.get("LATE") == "1"


def scenario():
    cluster, disks = Hosts("--lanes", "1"), SlowSyncs(0 if IS_LATE else DELAY_MS)
    slow, limit = disks.env, 180 if IS_LATE else 45
    cluster.start_all(lambda name: slow if os.environ.get("ALL") and name.startswith("acceptor") else None)
    cluster.run("mkdir", "/v")
    cluster.kill("acceptor-0-2")
    cluster.run("member", "add", "acceptor", "--name", "acceptor-new", "--address", "127.0.1.4:7400", "--no-wait")
    cluster.start("acceptor-new", env=slow)
    wait_for(20, lambda: cluster.nodes()["acceptor-new"]["up"], "the new acceptor did not start")
    disks.take(DELAY_MS)

    def committed():
        return max(node.get("leader", {}).get("committed", 0) for node in cluster.nodes().values())

    first, began = committed(), time.monotonic()
    done = cluster.attempt("member", "replace", "acceptor-0-2", "--with", "acceptor-new", "--timeout", str(limit))
    took = time.monotonic() - began
    line = f"with syncs of {DELAY_MS} ms and {(committed() - first) / took:.0f} slots a second"
    if done.returncode == 0:
        return False, f"{line}, the acceptor was replaced in {took:.1f} s"
    other = cluster.attempt("settings", "set", "session-ttl", "5m", "--timeout", "10")
    return True, (
        f"{line}, the replacement had not ended after {took:.0f} s; another change then exits {other.returncode}: "
        f"{short(other.stderr)}"
    )


main(scenario)
