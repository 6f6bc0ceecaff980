"""A shard freezes, and a numbered `mkdir` with parents, and later an `undelete`, go to a path that it owns.

Meanwhile another client writes an unrelated file of the same volume, in the home partition on the sound shard. It
demands that this write is not held up. The control sends a plain numbered `mkdir` and a rename, which need the same
two partitions.
"""

import signal
import time

from harness.case import CONTROL, exceeds, main, need, now
from harness.cluster import SMALL, NodeByNode


def scenario():
    with NodeByNode(*SMALL, *"--grid 1x1 --replicas 1 --shards 2".split(), in_memory=True) as cluster:
        cluster.start_all()
        sender, other = cluster.client(), cluster.client()
        cluster.load(["/v/a/old", "/v/a/spare", "/v/b/file", "/v/z/"])
        sender.must("trash_set", path="/v", keep_s=3600)
        old = sender.must("stat", path="/v/a/old")["id"]
        sender.must("delete", path="/v/a/old")
        far = f"replica-{1 - cluster.shard_of('/v')}-0"
        cluster.run("split", "/v", "--at", "m")
        session = sender.must("open_session")["client"]
        for client in sender, other:
            client.must("set_attr", path="/v/z")
        requests = {
            "mkdir": dict(op="mkdir", path="/v/z/new", parents=not CONTROL, client=session, seq=1),
            "rename": {"op": "rename", "from": "/v/a/spare", "to": "/v/z/back"},
        }
        if not CONTROL:
            del requests["rename"]
            requests["undelete"] = dict(op="undelete", id=old, to="/v/z/back")
        waits = {}
        for name, request in requests.items():
            cluster.send_signal(signal.SIGSTOP, far)
            sender.send(**request)
            waits[name], end = 0, now() + 2
            while (began := now()) < end:
                other.must("set_attr", path="/v/b/file")
                waits[name] = max(waits[name], round(now() - began, 2))
            cluster.send_signal(signal.SIGCONT, far)
            need(sender.receive()["ok"], f"the {name} failed")
            time.sleep(2)
        return exceeds(max(waits.values()), 0.7), f"the unrelated write waited for up to {waits} s"


main(scenario)
