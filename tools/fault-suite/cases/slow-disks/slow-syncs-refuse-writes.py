"""Slow syncs may delay writes, but 80% of them must still be answered.

Every acceptor's syncs take 100 ms, whatever their size, so the disks can carry any rate of writes.
The only tenant offers 11,500 a second.

CONTROL=1 makes them take 20 ms.
"""

from harness.case import CONTROL, main, percent_below
from harness.load import Dedicated, Load, loaded


def scenario():
    with Dedicated() as cluster:
        cluster.start_all()
        load = Load(cluster, loaded(cluster, "[clients]\nconnections = 32\n"), rate=50_000, seconds=18)
        load.at(3)
        cluster.slow_syncs(cluster.named("acceptor"), 20 if CONTROL else 100)
        load.at(18)
        cluster.slow_syncs(cluster.named("acceptor"), 0)
        writes = load.finish().show().writes_against((1, 3), 8, 18)
    return percent_below(writes, 80), (
        f"from 5 to 15 s after the syncs became slow, {writes}% of the writes were answered"
    )


main(scenario)
