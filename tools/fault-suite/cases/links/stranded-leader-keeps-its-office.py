"""The leader and one proxy leader can reach only each other and the acceptors. All other links
work.

The standby, the other proxy leader and every batcher, acceptor, replica and unbatcher are fully
connected, so writes must resume within a few seconds. CONTROL=1 leaves the link between the two
leaders up.
"""

import time

from harness.case import CONTROL, exceeds, main, now
from harness.cluster import A_HOST_FOR_EACH_NODE, Hosts
from harness.load import Probes
from harness.network import cut


def scenario():
    with Hosts("--lanes", 1, hosts=A_HOST_FOR_EACH_NODE) as cluster:
        cluster.start_all(ready=cluster.is_whole)
        probes = Probes(cluster, 2)
        time.sleep(2)
        leader = cluster.status()["leader"]
        stranded = [leader, "proxy-0"]
        spared = ("acceptor", "leader") if CONTROL else ("acceptor",)
        cut(
            cluster,
            stranded,
            [name for name in cluster.members if name not in stranded and not name.startswith(spared)],
        )
        time.sleep(5)
        start = now()
        time.sleep(25)
        end = now()
        return exceeds(probes.longest_gap(start, end), 2), (
            f"from 5 to 30 s after {leader} was stranded, {cluster.status()['leader']} leads; writes: "
            f"{probes.summary(start, end, 'set_attr')}; reads: {probes.summary(start, end, 'stat')}; health gives "
            f"{cluster.health()}"
        )


main(scenario)
