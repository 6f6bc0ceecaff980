"""A replica that holds many small volumes is resident in far more than its documented bound.

One shard has a memory limit of 256 MiB, so docs/memory.md promises at most 384 MiB. Clients make 120,000 volumes
with one file each, and then import files into a few large volumes until those get `no_space`. The case demands that
the replica's peak stays within the bound. The control makes the same 120,000 directories and files in one volume.
"""

import time

from harness.case import CONTROL, exceeds, main, need, say
from harness.cluster import ONE_OF_EACH, NodeByNode
from harness.programs import peak_mib

LIMIT_MIB, BOUND_MIB, TENANTS = 256, 384, 120_000


def scenario():
    with NodeByNode(*ONE_OF_EACH, memory_limit_mib=LIMIT_MIB) as cluster:
        cluster.start_all()
        [replica] = cluster.named("replica")
        pid, root = cluster.running[replica].pid, "/all" if CONTROL else ""

        def state_mib():
            return cluster.part(replica, "replica")["state_bytes"] >> 20

        cluster.run("mkdir", "/all")
        for op, tail in (("mkdir", ""), ("create", "/file")):
            lines = "".join(f'{{"op":"{op}","path":"{root}/tenant-{n:06}{tail}"}}\n' for n in range(TENANTS))
            answers = cluster.run("pipe", "--in-flight", 256, input=lines)
            need(answers.count('"ok":true') == TENANTS, f"a {op} failed")
        say(f"the tenants are in: a state of {state_mib()} MiB, and a peak of {peak_mib(pid)} MiB")
        for round in range(100):
            names = (
                f"/large-{round % 4}/{round}/{n:06}-{n * 2654435761 % 2**32:08x}{'x' * 200}" for n in range(50_000)
            )
            if not cluster.load(names, must=False):
                break
        else:
            need(False, "the shard did not fill")
        time.sleep(5)
        peak = peak_mib(pid)
        return (
            exceeds(peak, BOUND_MIB),
            f"with a state of {state_mib()} MiB, the peak was {peak} MiB against a bound of {BOUND_MIB}",
        )


main(scenario)
