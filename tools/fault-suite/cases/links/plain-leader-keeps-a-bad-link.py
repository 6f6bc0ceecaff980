"""In plain MultiPaxos, the leader's host gets no packet of over 1,400 bytes from the other servers.

Another node must lead 5 s later, and service must be nearly normal from then on. CONTROL=1 cuts the
leader off entirely.
"""

import time

from harness.case import CONTROL, main, need, now
from harness.cluster import Hosts
from harness.load import Probes, bench
from harness.network import firewall, towards

LOAD = "[namespace]\nfiles = 20000\nvolumes = 10\n[clients]\nconnections = 8\n"


def scenario():
    with Hosts("--plain", "--lanes", 1) as cluster:
        cluster.start_all(ready=cluster.is_whole)
        load = bench(cluster, LOAD, "--rate", 8000, "--seconds", 120, "--threads", 1)
        probes = Probes(cluster, 3)
        time.sleep(5)
        need(load.poll() is None, "the load has ended")
        sick = cluster.leader()
        others = [host for name, host in cluster.host.items() if name != sick]
        firewall(towards(others, [cluster.host[sick]], "drop" if CONTROL else "meta length gt 1400 drop"))
        time.sleep(5)
        start, leader = now(), cluster.leader()
        time.sleep(15)
        end = now()
        calls = probes.during(start, end)
        stalled = sum(min(c[1], end) - max(c[0], start) for c in calls if c[4] or c[1] - c[0] > 0.5) / 6 / (end - start)
        return leader == sick or stalled > 0.1 or probes.longest_gap(start, end) > 2, (
            f"5 s after {sick}'s link went bad, {leader} led, and clients were then stalled for {stalled:.0%} of "
            f"the time; writes: {probes.summary(start, end, 'set_attr')}; reads: {probes.summary(start, end, 'stat')}"
        )


main(scenario)
