"""Every acceptor's syncs take 2.5 s, under a light load. That may cost throughput, but clients that
are willing to wait must go on writing and reading.

CONTROL=1 leaves the disks as they are.
"""

import time

from harness.case import CONTROL, exceeds, main, now
from harness.load import Dedicated, Probes, bench

LOAD = "[namespace]\nfiles = 2000\nvolumes = 2\n[clients]\nconnections = 8\n"


def scenario():
    with Dedicated() as cluster:
        cluster.start_all()
        bench(cluster, LOAD, "--rate", 200, "--seconds", 120, "--threads", 1)
        probes = Probes(cluster, 3, timeout=30)
        time.sleep(3)
        cluster.slow_syncs(cluster.named("acceptor"), 0 if CONTROL else 2500)
        time.sleep(10)
        start = now()
        time.sleep(45)
        end = now()
        return exceeds(probes.longest_gap(start, end), 35), (
            f"from 10 to 55 s after the syncs became slow, writes: {probes.summary(start, end, 'set_attr')}; "
            f"reads: {probes.summary(start, end, 'stat')}"
        )


main(scenario)
