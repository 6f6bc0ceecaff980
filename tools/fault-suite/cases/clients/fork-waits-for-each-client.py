"""A fork must not hold up a Python process's other calls for so long that its lease lapses.

Eight `AsyncClient`s, on a thread of their own, each wait for a call on a stopped shard. The main thread holds a lease
of 5 s on the live shard through a ninth client, and forks once. The README says that a fork "waits a second or two at
most". CONTROL=1 has one such client.
"""

import asyncio
import os
import threading
import time

from harness.case import CONTROL, main, now
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import gridlog


async def wait_for_the_dead(address):
    clients = [gridlog.AsyncClient([address], timeout=60) for _ in range(1 if CONTROL else 8)]
    await asyncio.gather(*(it.stat("/dead/file") for it in clients), return_exceptions=True)


def scenario():
    with Launched(*ONE_OF_EACH, "--shards", "2", in_memory=True) as cluster:
        address = cluster.gateway()[0]
        files = gridlog.Client([address])
        for shard, volume in enumerate(["/live", "/dead"]):
            files.mkdir(volume)
            cluster.put(volume, shard)
        files.create("/live/lock")
        lease = files.lease("/live/lock", ttl=5)
        with cluster.frozen("replica-1-0"):
            threading.Thread(target=asyncio.run, args=[wait_for_the_dead(address)], daemon=True).start()
            # Attempts get twice as long each time, and one of 8 s has just begun.
            time.sleep(7.7)
            was_held, began = lease.held, now()
            if not os.fork():
                os._exit(0)
            took, is_held = now() - began, lease.held
        return took > 3 or not is_held, f"the fork took {took:.1f} s; held before: {was_held}, and after: {is_held}"


main(scenario)
