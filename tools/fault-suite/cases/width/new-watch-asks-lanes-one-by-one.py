"""A new watch of a spread volume must show a change promptly, however many shards the cluster has.

The cluster has 50 shards of 8 lanes, the fewest that docs/sizing.md plans for ten billion files, and a read takes about
20 ms. The volume has two partitions. A watch is opened, and a file is made a quarter of a second later. It demands that
the change shows within a second. With CONTROL=1 the volume is not split.
"""

import subprocess
import time

from far import Far

from harness.case import CONTROL, exceeds, main, need, now


def scenario():
    with Far(shards=50, lanes=8, patience_ms=300) as cluster:
        client = cluster.client()
        cluster.run("split", "--pause")
        client.mkdirs("/v/d")
        if not CONTROL:
            cluster.run("split", "/v/d", "--at", "m")
        client.must("create", path="/v/d/z")
        cluster.round_trip(18)
        watch = cluster.spawn("watch", "/v/d", stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        need("watching" in watch.stderr.readline(), "the watch did not open")
        waits = []
        for name in "ab":
            time.sleep(0.25)
            client.must("create", path=f"/v/d/{name}")
            began = now()
            need(f"/v/d/{name}" in watch.stdout.readline(), "the watch gave something else")
            waits.append(now() - began)
        began = now()
        cluster.run("find", "/v/d")
        said = f"the first change took {waits[0]:.2f} s and the second {waits[1]:.2f}; "
        said += f"`find` of 3 files took {now() - began:.1f} s"
        return exceeds(waits[0], 1), said


main(scenario)
