"""In a cluster with home replicas, 4,000 sessions write steadily to one volume, and use no other shard. Nothing fails.

A batcher takes at most 128 MiB and its clients' buffers, so its memory must stay level once the load is steady.
The case fails if it passes 128 MiB, or grows by over 32 MiB after the first eighth of 200,000 writes.

The cluster has 40 shards of one replica, and `fan_out = 0`. LARGE=1 has the default `fan_out` instead, with 65 shards
and 65 batchers, of which 64 are sidecars that never start. CONTROL=1 has a `fan_out` that gives no homes.
"""

import contextlib
import itertools
import os
import threading

from harness.case import CONTROL, SetUpFailed, exceeds, main, need, now, wait_for
from harness.cluster import Hosts
from harness.programs import resident_mib

LARGE = os.environ.get("LARGE") == "1"
SHARDS, SIDECARS = (65, 64) if LARGE else (40, 0)
WRITES, CLIENTS, SESSIONS_EACH = 200_000, 8, 500


def scenario():
    roles = "batcher leader proxy acceptor replica".split() + ["sidecar"] * SIDECARS
    hosts = [f"127.0.1.{number} {role}" for number, role in enumerate(roles, 1)]
    layout = "--batchers 1 --unbatchers 0 --proxies 1 --leaders 1 --grid 1x1 --replicas 1 --lanes 1".split()
    settings = dict(memory_limit_mib=1024, fan_out=1000 if CONTROL else None if LARGE else 0)
    with Hosts(*layout, "--shards", SHARDS, hosts=hosts, settings=settings, in_memory=True) as cluster:
        for name in cluster.named("sidecar"):
            del cluster.members[name]
        cluster.start_all(ready=lambda: cluster.serve(*cluster.named("replica"), seconds=1))
        cluster.run("mkdir", "/v")
        answers = []

        def write(ask, path):
            with contextlib.suppress(OSError, ValueError, SetUpFailed):
                ask.must("create", path=path)
                sessions = [ask.must("open_session")["client"] for _ in range(SESSIONS_EACH)]
                for seq in itertools.count(1):
                    for session in sessions:
                        answers.append(ask("set_attr", path=path, size=seq, client=session, seq=seq)["ok"])

        for number in range(CLIENTS):
            threading.Thread(target=write, args=[cluster.client(), f"/v/{number}"], daemon=True).start()
        sizes, began = [], now()
        for count in range(WRITES // 8, WRITES + 1, WRITES // 8):
            wait_for(120, lambda: len(answers) >= count, "the writes are too slow")
            sizes.append(resident_mib(cluster.running["batcher-0"].pid))
        need(all(answers), "some writes failed")
        return exceeds(max(sizes), 128) or exceeds(sizes[-1] - sizes[0], 32), (
            f"in {WRITES} writes over {now() - began:.0f} s, the batcher had {sizes} MiB"
        )


main(scenario)
