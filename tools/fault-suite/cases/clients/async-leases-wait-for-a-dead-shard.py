"""An AsyncClient's `lease` calls for a dead shard hold up its leases and watches on a live one, far past its timeout.

CONTROL: the calls for the dead shard are `set_attr`.
"""

import asyncio
import os
import signal

from harness.case import CONTROL, exceeds, main, now
from harness.cluster import SMALL, Launched
from harness.languages import gridlog


async def work(cluster, files):
    await files.set_attr("/live/f")
    os.kill(cluster.pid("replica-1-0"), signal.SIGKILL)
    await asyncio.sleep(1)
    calls = (files.set_attr(f"/dead/{n}") if CONTROL else files.lease(f"/dead/{n}", 30) for n in range(130))
    stuck = asyncio.gather(*calls, return_exceptions=True)
    await asyncio.sleep(0.1)
    began = now()
    await asyncio.gather(files.lease("/live/f", 30), files.watch("/live"))
    took = now() - began
    await stuck
    return exceeds(took, 4), f"with a timeout of 2 s, a lease and a watch on the live shard took {took:.1f} s"


def scenario():
    with Launched(*SMALL, *"--grid 1x1 --shards 2 --replicas 1 --lanes 1".split()) as cluster:
        cluster.load(["/live/", "/live/f", "/dead/", *(f"/dead/{n}" for n in range(130))])
        cluster.put("/live", 0), cluster.put("/dead", 1)
        return asyncio.run(work(cluster, gridlog.AsyncClient([cluster.gateway()[0]], timeout=2)))


main(scenario)
