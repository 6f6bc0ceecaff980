"""A dead shard must stop only the requests for its own partitions (docs/guarantees.md).

The replica of one shard of two is killed. A tenant on the other shard then writes half as much as the acceptor's disk
holds, and all its writes must succeed. With CONTROL=1 no replica is killed.
"""

import base64
import os

from harness.case import CONTROL, main, wait_for
from harness.cluster import ONE_OF_EACH, NodeByNode

DISK_MIB, WRITTEN_MIB, WRITES_IN_A_MIB = 120, 60, 256


def scenario():
    with NodeByNode(*ONE_OF_EACH, "--shards", 2, in_memory=True, trim_slack_s=1) as cluster:
        cluster.small_disk(cluster.folders["acceptor-0-0"], DISK_MIB)
        cluster.start_all()
        client = cluster.client()
        client.must("mkdir", path="/v")
        client.must("create", path="/v/f")
        if not CONTROL:
            cluster.kill(f"replica-{1 - cluster.shard_of('v')}-0")
        for number in range(WRITTEN_MIB * WRITES_IN_A_MIB):
            answer = client("set_attr", path="/v/f", data=base64.b64encode(os.urandom(4096)).decode())
            if not answer["ok"]:
                wait_for(10, cluster.full_acceptors, f"a write gave {answer}, and the log is not full")
                return True, f"after {number // WRITES_IN_A_MIB} MiB, a write to the live shard gave {answer['error']}"
        return False, f"the live shard took {WRITTEN_MIB} MiB"


main(scenario)
