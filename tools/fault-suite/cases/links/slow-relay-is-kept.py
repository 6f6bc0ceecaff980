"""Whatever the proxy leaders and the acceptors send to one relay takes 250 ms longer. All other links are well.

Clients rename files between the three shards of that relay's group. Work must go round the slow link within about 2 s,
so from 5 s on, no client's median rename may take over 100 ms.

The cluster has three shards, and `fan_out = 0`. LARGE=1 has 22 shards and the default settings, and passes.
CONTROL=1 slows the same links, with a `fan_out` that gives no relays.
"""

import contextlib
import itertools
import os
import statistics
import threading
import time

from harness.case import CONTROL, SetUpFailed, main, need, now
from harness.cluster import Hosts
from harness.delays import Delays

LARGE = os.environ.get("LARGE") == "1"
SHARDS, DELAY_MS = 22 if LARGE else 3, int(os.environ.get("DELAY_MS", 250))


def scenario():
    counts = dict(batcher=2, leader=2, proxy=2, acceptor=3, replica=3 * SHARDS)
    roles = [role for role, count in counts.items() for _ in range(count)]
    hosts = [f"127.0.1.{number} {role}" for number, role in enumerate(roles, 1)]
    settings = dict(memory_limit_mib=128, fan_out=1000 if CONTROL else None if LARGE else 0)
    with Hosts(
        "--shards", SHARDS, "--lanes", 1, "--unbatchers", 0, hosts=hosts, settings=settings, in_memory=True
    ) as cluster:
        delays = Delays(cluster)
        cluster.start_all()
        for shard in range(3):
            cluster.run("mkdir", f"/v{shard}")
            cluster.put(f"/v{shard}", shard)
        calls = [[] for _ in range(6)]

        def rename(ask, name, calls):
            with contextlib.suppress(OSError, ValueError, SetUpFailed):
                ask.must("create", path=f"/v0/{name}")
                for turn in itertools.count():
                    began = now()
                    need(ask.rename(f"/v{turn % 3}/{name}", f"/v{(turn + 1) % 3}/{name}")["ok"], "a rename failed")
                    calls.append((began, now() - began))
                    time.sleep(0.05)

        def medians_ms(start):
            return [round(1000 * statistics.median([t for at, t in own if at > start] or [99])) for own in calls]

        for name, own in enumerate(calls):
            threading.Thread(target=rename, args=[cluster.client(), name, own], daemon=True).start()
        time.sleep(3)
        before = medians_ms(0)
        need(max(before) < 100, f"renames took {before} ms before the fault")
        delays.towards(cluster.named("proxy") + cluster.named("acceptor"), ["replica-0-0"], DELAY_MS)
        start = now() + 5
        time.sleep(25)
        after = medians_ms(start)
        return max(
            after
        ) > 100, f"the clients' median renames took {before} ms before, and {after} ms from 5 to 25 s into the fault"


main(scenario)
