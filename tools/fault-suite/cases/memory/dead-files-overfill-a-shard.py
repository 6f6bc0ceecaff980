"""A volume that collects dead files has filled its shard, and its owner deletes its files to make room.

The files have short names, as numbered chunks do. The shard's state must stay within its limit and the
grace of 32 MiB, and a tiny volume of another tenant must still be able to create a file.
CONTROL=1 leaves collection off. LATE=1 turns it on only when the volume has most of its files.
LIMIT_MIB sets the limit.
"""

import os
import time

from harness.case import CONTROL, exceeds, main, need, say
from harness.cluster import ONE_OF_EACH, NodeByNode
from harness.programs import peak_mib

IS_LATE = os.environ.get("LATE") == "1"
LIMIT_MIB = int(os.environ.get("LIMIT_MIB", 128 if IS_LATE else 48))
GRACE_MIB = 32


def scenario():
    with NodeByNode(*ONE_OF_EACH, memory_limit_mib=LIMIT_MIB) as cluster:
        cluster.start_all()
        (replica,) = cluster.named("replica")
        state_mib = lambda: cluster.part(replica, "replica")["state_bytes"] >> 20
        ask = cluster.client()
        for path in "/big", "/big/tree", "/small":
            ask.must("mkdir", path=path)
        for part in range(1000 * IS_LATE):
            cluster.load([f"/big/tree/early-{part}/{d}/{f}" for d in range(100) for f in range(1000)])
            if state_mib() > LIMIT_MIB * 3 // 4:
                break
        if not CONTROL:
            ask.must("collect_set", path="/big", on=True)
        for part in range(1000):
            if not cluster.load([f"/big/tree/{part}/{d}/{f}" for d in range(100) for f in range(1000)], must=False):
                break
        need(ask("create", path="/big/one-more").get("error") == "no_space", "the large volume is not stopped")
        ask.must("create", path="/small/before")
        full = state_mib()

        ask.must("delete", path="/big/tree", recursive=True)
        sizes, errors = [], []
        while len(sizes) < 6 or len(set(sizes[-4:])) > 1 and len(sizes) < 120:
            time.sleep(1)
            sizes.append(state_mib())
            errors.append(ask("create", path=f"/small/after-{len(sizes)}").get("error"))
            say(sizes[-1], errors[-1])
        return exceeds(max(sizes), LIMIT_MIB + GRACE_MIB) or any(errors), (
            f"under a limit of {LIMIT_MIB} MiB, the delete took the state from {full} to {sizes[-1]} MiB, and the "
            f"process to {peak_mib(cluster.running[replica].pid)}; "
            f"the other volume's last create gave {errors[-1] or 'ok'}"
        )


main(scenario)
