"""The acceptors are in two zones, and a third zone has only a batcher. One acceptor is down for a while, and returns.

The grid must get its third row back, so that it again serves with any one acceptor down.
CONTROL=1 puts the batcher's host in the second zone.
"""

from harness.case import CONTROL, main, wait_for, within
from harness.layouts import in_zone, seats, serves, small, troubles, zoned


def scenario():
    with small("--grid", "3x1", hosts=[*zoned(2, 2), f"127.0.3.1 {'z2' if CONTROL else 'z3'} batcher"]) as cluster:
        cluster.start_all(ready=cluster.is_whole)
        cluster.run("healing", "on", "--absence", 2)
        first, second = [it for it in in_zone(cluster, "z1") if it.startswith("acceptor")]
        cluster.kill(first)
        wait_for(40, lambda: len(seats(cluster)) == 2, "the grid did not shrink", pause=0.5)
        cluster.start(first)
        within(30, lambda: len(seats(cluster)) == 3 and cluster.is_voter(first), pause=0.5)
        rows, said = len(seats(cluster)), troubles(cluster)
        cluster.kill(second)
        works = serves(cluster, 15)
        return not works, f"{rows} rows; with only {second} down the cluster serves: {works}. Before that: {said}"


main(scenario)
