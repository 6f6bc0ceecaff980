"""In two zones, `east` has two acceptors of three. One of those dies, and the grid shrinks. The operator replaces the
dead acceptor by a new one at the same host. The grid must grow again.

CONTROL=1 starts the old acceptor again.
"""

from harness.case import CONTROL, main, need, wait_for, within
from harness.layouts import in_zone, seats, small, troubles, zoned


def scenario():
    with small(hosts=zoned(2, 1)) as cluster:
        cluster.start_all(ready=cluster.is_whole)
        cluster.run("healing", "on", "--absence", 1)
        old = next(it for it in in_zone(cluster, "z1") if it.startswith("acceptor"))
        cluster.kill(old)
        wait_for(30, lambda: len(seats(cluster)) == 2, "the grid did not shrink")
        if CONTROL:
            cluster.start(old)
        else:
            command = cluster.spawn("member", "replace", old, "--name", "new", "--address", f"{cluster.host[old]}:7600")
            wait_for(20, lambda: "new" in cluster.nodes(), "the command adds no node")
            cluster.start("new")
            need(command.wait(60) == 0, "the replacement failed")
        has_grown = within(20, lambda: len(seats(cluster)) == 3, pause=0.5)
        return not has_grown, f"the seats are {seats(cluster)}: {troubles(cluster)}"


main(scenario)
