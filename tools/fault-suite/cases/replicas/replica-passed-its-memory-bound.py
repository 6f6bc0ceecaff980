"""No replica of a full shard may be resident in more memory than docs/memory.md states.

The test `a_full_shard_refuses_to_grow_stays_within_its_memory_and_grows_again_after_deletes` once
saw 409 MiB against 384, on a machine that was short of processor time. The case
`stalled-peer-passes-its-memory-bound` aims at the cause. This one takes the test's own steps
on a single core: many writers fill the shard while one replica is down, that replica catches up, and
all are restarted. It has no control.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from harness.case import exceeds, main, need
from harness.cluster import SMALL, NodeByNode
from harness.programs import peak_mib

LIMIT_MIB, VOLUMES, WRITERS = 256, 8, 32
STATED_MIB = LIMIT_MIB + 128


def fill(cluster, writer):
    """Imports long, scattered names until some are refused."""
    for _ in range(100):
        names = (os.urandom(8).hex().ljust(240, "-") for _ in range(4000))
        if not cluster.load((f"/v{writer % VOLUMES}/d{writer}/{name}" for name in names), must=False):
            return


def scenario():
    with NodeByNode(*SMALL, memory_limit_mib=LIMIT_MIB) as cluster:
        os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
        cluster.start_all()
        cluster.run("split", "--pause")
        replicas = cluster.named("replica")

        def peak_once_all_serve():
            need(cluster.serve(*replicas, seconds=120), "the replicas do not serve")
            return max(need(peak_mib(cluster.running[name].pid), f"{name} died") for name in replicas)

        cluster.kill(replicas[0])
        with ThreadPoolExecutor(WRITERS) as writers:
            list(writers.map(lambda writer: fill(cluster, writer), range(WRITERS)))
        state_mib = cluster.part(replicas[1], "replica")["state_bytes"] >> 20
        need(state_mib >= LIMIT_MIB * 0.9, f"the shard holds only {state_mib} MiB")
        cluster.start(replicas[0])
        filled = peak_once_all_serve()
        cluster.kill(*replicas)
        cluster.start(*replicas)
        restarted = peak_once_all_serve()
        return exceeds(max(filled, restarted), STATED_MIB), (
            f"a replica took {filled} MiB while the shard was filled, and {restarted} MiB in a restart, against a "
            f"stated {STATED_MIB}"
        )


main(scenario)
