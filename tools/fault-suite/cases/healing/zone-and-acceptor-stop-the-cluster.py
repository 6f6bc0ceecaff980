"""A cluster of two columns in three zones must serve through the loss of a zone and of one more acceptor.

Both fail at once, and requests must be served within 30 s. With CONTROL=1 the acceptor fails once the grid has shrunk.
"""

from harness.case import CONTROL, main, need, short, wait_for
from harness.layouts import columns, in_zone, seats, serves, small, troubles, zoned


def scenario():
    with small("--spares", 1, hosts=zoned(3, 3, 3), in_memory=True) as cluster:
        cluster.start_all()
        need([len(it) for it in columns(cluster)] == [3, 3], f"the grid is {columns(cluster)}")
        zone = in_zone(cluster, "z3")
        cluster.kill(*zone)
        if CONTROL:
            wait_for(40, lambda: len(seats(cluster)) == 4, "the grid did not shrink")
        victim = next(it for it in seats(cluster) if it not in zone)
        cluster.kill(victim)
        if serves(cluster, 30):
            return False, f"it serves without a zone and {victim}"
        return True, f"nothing is served without a zone and {victim}: {short(troubles(cluster)[:190])}"


main(scenario)
