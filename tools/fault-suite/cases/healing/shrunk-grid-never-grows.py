"""A healing cluster in fewer than three named zones loses a machine for a while, and gets it back.

LAYOUT=on (the default): three hosts of one zone, after `gridlog healing on`. One host is down for about 13 s, as in a
reboot. LAYOUT=one, two: what `init --spares 1` makes of one zone or two, which has healing on from the start. A
working host and its zone's spare are down together.

The healer shrinks the grid to two rows, and then every node returns. The grid must grow again, and must then serve with
any one acceptor down, as it did before. With CONTROL=1 the same hosts have no zones, so each counts as one.
"""

import os

from harness.case import CONTROL, main, say, wait_for, within
from harness.layouts import on_host, seats, serves, small, troubles, zoned

LAYOUT = os.environ.get("LAYOUT", "on")


def scenario():
    hosts = {"on": zoned(3), "one": zoned(4), "two": zoned(3, 3)}[LAYOUT]
    hosts = [line.split()[0] for line in hosts] if CONTROL else hosts
    with small(*([] if LAYOUT == "on" else ["--spares", 1]), hosts=hosts) as cluster:
        cluster.start_all(ready=cluster.is_whole)
        say(cluster.run("healing", *(["on"] if LAYOUT == "on" else [])))
        zones = {name: cluster.members[name].get("zone") for name in cluster.named("acceptor")}
        seated = [zones[name] for name in seats(cluster)]
        victim = max(seats(cluster), key=lambda name: seated.count(zones[name]))
        spares = [name for name in cluster.named("acceptor-spare") if zones[name] == zones[victim]]
        down = [name for it in [victim, *spares] for name in on_host(cluster, cluster.host[it])]
        cluster.kill(*down)
        wait_for(40, lambda: len(seats(cluster)) == 2, "the grid did not shrink")
        cluster.start(*down)
        wait_for(30, cluster.is_whole, "the nodes did not return")
        has_grown = within(60, lambda: len(seats(cluster)) == 3, pause=1)
        say(troubles(cluster))
        grid = seats(cluster)
        cluster.kill(grid[0])
        is_served = serves(cluster, 30)
        return not (has_grown and is_served), (
            f"with every node back the grid {'grew' if has_grown else 'did not grow in 60 s'}, and was {grid}; "
            f"with {grid[0]} then down, the cluster {'served' if is_served else 'served nothing for 30 s'}"
        )


main(scenario)
