"""Every acceptor's syncs take 700 ms, and one of two proxy leaders on a host cannot send to the replicas.

The other proxy leader is well, so reads and writes must go on in about the time that the disks need.
CONTROL=1 cuts no link.
"""

import time

from harness.case import CONTROL, exceeds, main, now
from harness.cluster import Hosts
from harness.disks import SlowSyncs
from harness.load import Probes, bench
from harness.network import firewall

LOAD = "[namespace]\nfiles = 2000\nvolumes = 2\n[clients]\nconnections = 8\n"
GROUP = 61000


class OneHost(Hosts):
    def spawn(self, *args, **more):
        """The firewall knows the first proxy leader by its group."""
        return super().spawn(*args, group=GROUP if "proxy-0" in args else None, **more)


def scenario():
    with OneHost("--lanes", 1, "--proxies", 2, hosts=["127.0.1.1"]) as cluster:
        disk = SlowSyncs()
        cluster.start_all(env=lambda name: disk.env if name.startswith("acceptor") else None, ready=cluster.is_whole)
        bench(cluster, LOAD, "--rate", 2000, "--seconds", 60, "--threads", 1)
        probes = Probes(cluster, 3, timeout=10)
        time.sleep(3)
        disk.take(700)
        time.sleep(2)
        if not CONTROL:
            ports = ", ".join(cluster.members[name]["address"].split(":")[1] for name in cluster.named("replica"))
            firewall(f"meta skgid {GROUP} tcp dport {{ {ports} }} drop", hook="output")
        time.sleep(6)
        start = now()
        time.sleep(15)
        end = now()
        return exceeds(max(probes.longest_gap(start, end, op) for op in ("set_attr", "stat")), 4), (
            f"from 6 to 21 s after the cut, writes: {probes.summary(start, end, 'set_attr')}; "
            f"reads: {probes.summary(start, end, 'stat')}"
        )


main(scenario)
