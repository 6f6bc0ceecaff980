"""An acceptor that restarts with a long untrimmed log takes far more than the 128 MiB of docs/memory.md.

Two replicas of three are down, so nothing is trimmed. A light load runs until the log has 290,000 slots, which is under
the limit of any acceptor. One acceptor is then killed, and started again on its disk. The case demands that its peak
stays within 128 MiB. In the control it is not killed. It needs 4 cores, and 5 GB of memory for the disks.
"""

import os
import signal
import time

from rig import Site

from harness.case import CONTROL, exceeds, main, say, wait_for
from harness.cluster import THREE_HOSTS
from harness.programs import peak_mib

NAME = "acceptor-0-0"


def scenario():
    with Site("--lanes", 1, "--replicas", 3, hosts=THREE_HOSTS, disk_mib=12_000, memory_limit_mib=256) as cluster:
        cluster.boot_all()
        flags = cluster.workload("larchmont", 10_000, 4)
        for name in "replica-0-1", "replica-0-2":
            os.kill(cluster.processes()[name], signal.SIGSTOP)
        writer = cluster.spawn("bench", *flags, "--rate", 30_000, "--seconds", 400)
        wait_for(400, lambda: cluster.part(NAME, "acceptor").get("votes", 0) > 290_000, "the log is short", pause=0.1)
        writer.kill()
        before = peak_mib(cluster.processes()[NAME])
        say(cluster.part(NAME, "acceptor"))
        if not CONTROL:
            os.kill(cluster.processes()[NAME], signal.SIGKILL)
            time.sleep(2)
            wait_for(60, lambda: cluster.is_voter(NAME), "it did not rejoin")
        peak = peak_mib(cluster.processes()[NAME])
        return exceeds(peak, 128), f"with 290,000 slots the acceptor had {before} MiB, and its peak was then {peak} MiB"


main(scenario)
