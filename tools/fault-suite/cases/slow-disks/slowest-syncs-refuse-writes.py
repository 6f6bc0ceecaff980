"""Every acceptor's syncs take 2.5 s, under a light load. Requests may be late, but 80% of the writes
and half of the reads must still be answered.

CONTROL=1 leaves the disks as they are.
"""

from harness.case import CONTROL, main, percent_below
from harness.load import Dedicated, Load, loaded


def scenario():
    with Dedicated() as cluster:
        cluster.start_all()
        load = Load(cluster, loaded(cluster, "[clients]\nconnections = 32\n"), rate=1000, seconds=40)
        load.at(3)
        cluster.slow_syncs(cluster.named("acceptor"), 0 if CONTROL else 2500)
        load.at(40)
        cluster.slow_syncs(cluster.named("acceptor"), 0)
        writes = load.finish().show().writes_against((1, 3), 20, 40)
        reads = round(100 * (load.total("reads", 20, 40) / 20) / (load.total("reads", 1, 3) / 2))
    return percent_below(writes, 80) or percent_below(reads, 50), (
        f"from 17 to 37 s after the syncs became slow, {writes}% of the writes and {reads}% of the reads were answered"
    )


main(scenario)
