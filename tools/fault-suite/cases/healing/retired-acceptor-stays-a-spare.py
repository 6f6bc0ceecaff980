"""An acceptor that gives up its seat must be removed, since it can bring a past grid back (docs/guarantees.md).

`grid reshape` goes from five rows to three. The two acceptors that lose their seats must then no longer be members.
With CONTROL=1 the operator removes them.
"""

from harness.case import CONTROL, main, need, within
from harness.cluster import SMALL, Launched
from harness.layouts import seats


def scenario():
    with Launched(*SMALL, "--grid", "5x1", "--lanes", 1, in_memory=True) as cluster:
        before = set(seats(cluster))
        cluster.run("grid", "reshape", "3x1", "--force")
        retired = before - set(seats(cluster))
        need(len(retired) == 2, f"{sorted(retired)} gave up their seats")
        if CONTROL:
            cluster.run("member", "remove", *retired)
        is_removed = within(5, lambda: (members := cluster.nodes()) and retired.isdisjoint(members))
        return not is_removed, f"{sorted(retired)} gave up their seats, and {'were removed' if is_removed else 'stay'}"


main(scenario)
