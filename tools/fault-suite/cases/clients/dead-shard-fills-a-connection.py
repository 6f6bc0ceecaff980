"""Calls for a dead shard must not hold up those for a healthy one on the same connection to a gateway.

One shard of two is dead. A caller sends it more calls than a connection may have unfinished, and then
reads from the other shard. That read must take under half of the 10 s for which the gateway retries.

CONTROL=1 sends only a few.
"""

import time

from harness.case import CONTROL, exceeds, main, need
from harness.cluster import NodeByNode
from harness.languages import stub

CALLS = 10 if CONTROL else 1500


def scenario():
    with NodeByNode("--shards", "2", "--replicas", "1") as cluster:
        cluster.start_all()
        for volume, shard in [("well", 0), ("dead", 1)]:
            cluster.run("mkdir", f"/{volume}")
            cluster.run("volume", "move", volume, shard)
        gateway, pb = stub(cluster.gateway()[0])
        gateway.Stat(pb.StatRequest(path="/dead"), timeout=20)
        cluster.kill("replica-1-0")
        time.sleep(2)
        doomed = [gateway.Stat.future(pb.StatRequest(path="/dead"), timeout=60) for _ in range(CALLS)]
        began = time.monotonic()
        gateway.Stat(pb.StatRequest(path="/well"), timeout=60)
        took = time.monotonic() - began
        errors = {dict(call.exception().trailing_metadata()).get("gridlog-error") for call in doomed}
        need(errors == {"unavailable"}, f"the calls for the dead shard gave {errors}")
        return exceeds(took, 5), f"behind {CALLS} calls for a dead shard, one for a healthy shard took {took:.2f} s"


main(scenario)
