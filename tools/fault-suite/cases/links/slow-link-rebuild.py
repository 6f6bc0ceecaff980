"""A replica with an empty disk copies a checkpoint of about 10 MB over links that carry 1 MB/s,
which should take about 10 s.

With JOURNAL=1 the peers have made no checkpoint, and it reads their journal instead. It must serve
within 70 s. CONTROL=1 gives the links 6 MB/s.
"""

import os
import time

from harness.case import CONTROL, main, need
from harness.cluster import SMALL, NodeByNode
from harness.disks import file_sizes
from harness.network import SlowLink

RATE, LIMIT, VICTIM = 6 if CONTROL else 1, 70, "replica-0-0"
JOURNAL = os.environ.get("JOURNAL") == "1"


def scenario():
    with NodeByNode(*SMALL, journal_floor_kib=524288 if JOURNAL else 64) as cluster:
        replicas = cluster.named("replica")
        links = [SlowLink(cluster, name, 1e9) for name in replicas]
        cluster.start_all()
        cluster.run("split", "--pause")
        cluster.fill("/acme", 500_000 if JOURNAL else 200_000)
        saved = lambda name: sum(file_sizes(f"{cluster.checkpoints(name)}/{'journal' if JOURNAL else 'image'}-*"))
        for _ in range(40):
            if min(map(saved, replicas)) < 8e6:
                cluster.fill("/acme", 20_000, prefix="more")
        time.sleep(3)
        size = saved(VICTIM)
        need(size >= 8e6, "the replicas saved too little")
        cluster.kill(VICTIM)
        cluster.empty(VICTIM)
        for link in links:
            link.rate, link.carried = RATE * 1e6, 0
        began = time.monotonic()
        cluster.start(VICTIM)
        served = cluster.serve(VICTIM, seconds=LIMIT)
        saw = (
            f"{time.monotonic() - began:.0f} s; the files have {size / 1e6:.0f} MB, and the links carried "
            f"{sum(it.carried for it in links) / 1e6:.0f} MB"
        )
        if served:
            return False, f"at {RATE:g} MB/s the replica served after {saw}"
        return True, (
            f"at {RATE:g} MB/s the replica had not caught up after {saw}; it says {cluster.node(VICTIM).get('waiting')}"
        )


main(scenario)
