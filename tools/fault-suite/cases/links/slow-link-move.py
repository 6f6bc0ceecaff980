"""Moves a volume of about 20 MB over links that carry 3 MB/s, which should take about 7 s.

The move must end within 60 s. CONTROL=1 gives the links 12 MB/s.
"""

import time

from harness.case import CONTROL, main
from harness.cluster import SMALL, NodeByNode
from harness.network import SlowLink

RATE, LIMIT = 12 if CONTROL else 3, 60


def scenario():
    with NodeByNode(*SMALL, "--shards", "2", "--replicas", "2") as cluster:
        links = [SlowLink(cluster, name, 1e9) for name in cluster.named("replica")]
        cluster.start_all()
        cluster.run("split", "--pause")
        cluster.fill("/acme", 400_000)
        time.sleep(3)
        to = 1 - cluster.shard_of("/acme")
        for link in links:
            link.rate, link.carried = RATE * 1e6, 0
        began = time.monotonic()
        moved, said = cluster.outcome("volume", "move", "acme", str(to), "--timeout", str(LIMIT), seconds=LIMIT + 20)
        carried = f"the links carried {sum(link.carried for link in links) / 1e6:.0f} MB"
        if moved:
            return False, f"at {RATE:g} MB/s the move took {time.monotonic() - began:.0f} s, and {carried}"
        return True, (
            f"at {RATE:g} MB/s the move had not finished after {time.monotonic() - began:.0f} s, though "
            f"{carried}: {said[-120:]}"
        )


main(scenario)
