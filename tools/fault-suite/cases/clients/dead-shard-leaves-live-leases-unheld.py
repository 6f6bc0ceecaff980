"""While one shard is down, a successful delete with `break_leases` leaves Python's unrelated leases on the live shard
not held.

CONTROL: the client has no lease on the dead shard.
"""

import os
import signal
import time

from harness.case import CONTROL, main
from harness.cluster import SMALL, Launched
from harness.languages import gridlog


def scenario():
    with Launched(*SMALL, *"--grid 1x1 --shards 2 --replicas 1 --lanes 1".split()) as cluster:
        cluster.load(["/live/", "/live/tmp/", "/dead/", *(f"/{it}/{n}" for it in ("live", "dead") for n in range(20))])
        cluster.put("/live", 0), cluster.put("/dead", 1)
        files = gridlog.Client([cluster.gateway()[0]], timeout=2)
        live = []
        for n in range(20):
            if not CONTROL:
                files.lease(f"/dead/{n}", 300)
            live.append(files.lease(f"/live/{n}", 300))
        os.kill(cluster.pid("replica-1-0"), signal.SIGKILL)
        files.delete("/live/tmp", recursive=True, break_leases=True)
        time.sleep(3)
        held = sum(it.held for it in live)
        return held < 20, f"3 s after the delete, {held} of 20 leases on the live shard are held"


main(scenario)
