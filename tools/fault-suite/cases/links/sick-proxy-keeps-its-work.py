"""One proxy leader's link carries pings but hardly any payloads. The other proxy leader is healthy.

From 3 s after the fault, service must be nearly normal. FAULT=rate (the default) polices the link
to 100 kB/s, and FAULT=mtu drops packets over 1,400 bytes. CONTROL=1 cuts the same proxy leader off
entirely.
"""

import os
import time

from harness.case import CONTROL, exceeds, main, need, now, wait_for
from harness.cluster import A_HOST_FOR_EACH_NODE, Hosts
from harness.load import Probes, bench
from harness.network import cut

FAULTS = {"rate": "limit rate over 100 kbytes/second drop", "mtu": "meta length gt 1400 drop"}
LOAD = "[namespace]\nfiles = 20000\nvolumes = 10\n[clients]\nconnections = 8\n"


def slots_chosen(cluster):
    return {
        n["name"]: n["counts"]["slots_chosen"] for n in cluster.status()["nodes"] if "proxy" in n["roles"] and n["up"]
    }


def scenario():
    with Hosts("--lanes", 1, hosts=A_HOST_FOR_EACH_NODE) as cluster:
        cluster.start_all(ready=cluster.is_whole)
        load = bench(cluster, LOAD, "--rate", 8000, "--seconds", 120, "--threads", 1)
        probes = Probes(cluster, 3)
        time.sleep(3)

        def busiest_if_steady():
            before, calm = slots_chosen(cluster), now()
            time.sleep(2)
            after = slots_chosen(cluster)
            return probes.longest_gap(calm, now()) < 0.5 and max(after, key=lambda name: after[name] - before[name])

        sick = wait_for(10, busiest_if_steady, "the cluster is not steady before the fault")
        need(load.poll() is None, "the load has ended")
        others = [name for name in cluster.members if name != sick]
        cut(cluster, [sick], others, "drop" if CONTROL else FAULTS[os.environ.get("FAULT", "rate")])
        time.sleep(3)
        start = now()
        time.sleep(20)
        end = now()
        calls = probes.during(start, end)
        stalled = sum(min(c[1], end) - max(c[0], start) for c in calls if c[4] or c[1] - c[0] > 0.4) / 6 / (end - start)
        return exceeds(stalled, 0.1), (
            f"from 3 to 23 s after {sick}'s link went bad, clients were stalled for {stalled:.0%} of the time; "
            f"writes: {probes.summary(start, end, 'set_attr')}; reads: {probes.summary(start, end, 'stat')}"
        )


main(scenario)
