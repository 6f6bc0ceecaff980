"""Every acceptor's syncs take 350 ms, under a light load. Requests should be late, but they should
be answered.

CONTROL=1 leaves the disks as they are.
"""

from harness.case import CONTROL, main, percent_below
from harness.load import Dedicated, Load, loaded


def scenario():
    with Dedicated() as cluster:
        cluster.start_all()
        load = Load(cluster, loaded(cluster, "[clients]\nconnections = 32\n"), rate=1000, seconds=25)
        load.at(3)
        cluster.slow_syncs(cluster.named("acceptor"), 0 if CONTROL else 350)
        load.at(24)
        serving = sum(
            node["replica"]["serving"] for name, node in cluster.nodes().items() if name.startswith("replica")
        )
        load.at(25)
        cluster.slow_syncs(cluster.named("acceptor"), 0)
        answered = load.finish().show().answered(15, 25)
    return percent_below(answered, 80), (
        f"from 12 to 22 s after the syncs became slow, {answered}% of the requests were answered, and {serving} "
        "of 2 replicas were serving"
    )


main(scenario)
