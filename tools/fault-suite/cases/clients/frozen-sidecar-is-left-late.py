"""A client must leave a frozen sidecar in about 100 ms (docs/sidecars.md), also if that has paused a little earlier.

The sidecar pauses for 0.3 s while a write waits, and freezes for good 5 s later. The next write must be answered within
0.3 s. With CONTROL=1 there is no earlier pause.
"""

import time

from harness.case import CONTROL, exceeds, main, need, now, wait_for
from harness.cluster import ONE_OF_EACH, Launched


def scenario():
    with Launched(*ONE_OF_EACH, "--sidecars", 1, in_memory=True) as cluster:
        client, [sidecar] = cluster.client(), cluster.named("sidecar")
        client.must("mkdir", path="/v")

        def write_for(seconds):
            """Returns whether the sidecar has carried those writes."""
            before, end, count = cluster.node(sidecar)["counts"]["writes_admitted"], now() + seconds, 0
            while now() < end:
                client.must("set_attr", path="/v")
                count += 1
                time.sleep(0.01)
            return cluster.node(sidecar)["counts"]["writes_admitted"] - before >= count

        wait_for(20, lambda: write_for(1), "the client does not use its sidecar")
        if not CONTROL:
            with cluster.frozen(sidecar):
                client.send("set_attr", path="/v")
                time.sleep(0.3)
            need(client.receive()["ok"], "a write failed in the pause")
        write_for(4)
        wait_for(10, lambda: write_for(1), "the client did not return to its sidecar")
        with cluster.frozen(sidecar):
            began = now()
            client.must("set_attr", path="/v")
            waited = now() - began
    return exceeds(waited, 0.3), f"with the sidecar frozen, a write took {waited:.2f} s"


main(scenario)
