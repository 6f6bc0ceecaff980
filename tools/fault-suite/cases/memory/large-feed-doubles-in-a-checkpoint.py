"""`feed_mib` is half of the memory limit, which the settings allow, and one watched volume fills the feed.

The replica must stay resident in the limit plus the greater of 3/7 of it and 128 MiB while it checkpoints.
CONTROL=1 leaves `feed_mib` at its default.
"""

import base64
import json
import time

from harness.case import CONTROL, exceeds, main, need
from harness.cluster import ONE_OF_EACH, NodeByNode
from harness.programs import peak_mib

LIMIT_MIB, BOUND_MIB = 300, 428


def scenario():
    feed = {} if CONTROL else dict(feed_mib=LIMIT_MIB // 2)
    with NodeByNode(*ONE_OF_EACH, memory_limit_mib=LIMIT_MIB, trim_slack_s=1, **feed) as cluster:
        cluster.start_all()
        (replica,) = cluster.named("replica")
        data = base64.b64encode(bytes(4096)).decode()
        cluster.run("mkdir", "/acme")
        cluster.position("/acme")
        for op in "create", "set_attr", "set_attr", "set_attr", "set_attr", "set_attr":
            lines = "".join(json.dumps(dict(op=op, path=f"/acme/{n}", data=data)) + "\n" for n in range(15000))
            cluster.run("pipe", "--in-flight", 64, "--timeout", 30, input=lines)
        time.sleep(3)
        state, peak = cluster.part(replica, "replica")["state_bytes"] >> 20, peak_mib(cluster.running[replica].pid)
        need(state < LIMIT_MIB and cluster.node(replica)["counts"]["compactions"] > 2, "too large, or no checkpoints")
        return (
            exceeds(peak, BOUND_MIB),
            f"with a state of {state} MiB the replica reached {peak}, against a bound of {BOUND_MIB}",
        )


main(scenario)
