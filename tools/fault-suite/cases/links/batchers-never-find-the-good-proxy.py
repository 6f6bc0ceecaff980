"""Of four proxy leaders, three lose their links to the leaders. The fourth is fully connected, so
writes must resume.

Each proxy leader has a turn at being the fourth. CONTROL=1 kills the three instead.
"""

import time

from harness.case import CONTROL, exceeds, main, now, wait_for
from harness.cluster import A_HOST_FOR_EACH_NODE, Hosts
from harness.load import Probes
from harness.network import cut, heal


def scenario():
    with Hosts("--lanes", 1, "--proxies", 4, hosts=A_HOST_FOR_EACH_NODE) as cluster:
        cluster.start_all(ready=cluster.is_whole)
        probes = Probes(cluster, 2)
        for good in reversed(cluster.named("proxy")):
            time.sleep(3)
            bad = [name for name in cluster.named("proxy") if name != good]
            if CONTROL:
                cluster.kill(*bad)
            else:
                cut(cluster, bad, cluster.named("leader"))
            time.sleep(4)
            start = now()
            time.sleep(3)
            if exceeds(probes.longest_gap(start, now(), "set_attr"), 2):
                time.sleep(17)
                return True, (
                    f"from 4 to 24 s after only {good} could reach the leaders, writes: "
                    f"{probes.summary(start, now(), 'set_attr')}"
                )
            cluster.start(*bad) if CONTROL else heal()
            wait_for(20, cluster.is_whole, "the cluster did not become whole again")
        return False, "writes resumed within 4 s, whichever proxy leader was left"


main(scenario)
