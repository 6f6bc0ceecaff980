"""`gridlog import` into an existing volume on a live shard fails while the shard of partition 0 is down.

`mkdir -p` works there. In the control the volume is on shard 0, and shard 1 is down.
"""

import time

from harness.case import CONTROL, main
from harness.cluster import SMALL, NodeByNode


def scenario():
    with NodeByNode(*SMALL, *"--grid 1x1 --shards 2 --replicas 1 --lanes 1".split()) as cluster:
        live = 0 if CONTROL else 1
        cluster.start_all()
        cluster.run("mkdir", "/acme")
        cluster.put("/acme", live)
        cluster.kill(f"replica-{1 - live}-0")
        time.sleep(2)  # Until the batcher knows that the shard is down, the import works.
        cluster.run("mkdir", "-p", "/acme/in")
        is_done, said = cluster.outcome("import", "-", "--into", "/acme/in", "--timeout", 3, input="/file\0")
        return not is_done, said


main(scenario)
