"""In plain MultiPaxos, the leader's machine gets no packet of over 1,400 bytes from the other two.

Those two are a quorum with every role, so from 5 s after the fault no client may wait for 2 s.
CONTROL=1 cuts that machine off from them entirely.
"""

import time

from harness.case import CONTROL, main, now
from harness.cluster import Hosts
from harness.load import Probes, bench
from harness.network import firewall, towards

LOAD = "[namespace]\nfiles = 5000\nvolumes = 4\n[clients]\nconnections = 4\n"


def scenario():
    with Hosts("--plain", "--lanes", 1) as cluster:
        cluster.start_all()
        bench(cluster, LOAD, "--rate", 2000, "--seconds", 60, "--threads", 1)
        probes = Probes(cluster, 2)
        time.sleep(3)
        leader = cluster.leader()
        others = [host for name, host in cluster.host.items() if name != leader]
        firewall(towards(others, [cluster.host[leader]], "drop" if CONTROL else "meta length gt 1400 drop"))
        time.sleep(5)
        start = now()
        time.sleep(12)
        return probes.longest_gap(start, now()) > 2, (
            f"from 5 to 17 s after {leader}'s link went bad, writes: {probes.summary(start, now(), 'set_attr')}; "
            f"reads: {probes.summary(start, now(), 'stat')}"
        )


main(scenario)
