"""A 3 x 2 grid in four zones loses the zone that has a seat in both columns, and shrinks. Two spare acceptors are
then added.

The first is in a fifth zone, and fits either column. The second fits only the first column. It demands that the grid
grows, as it "has a spare for each column, in a third zone". With CONTROL=1 they are added in the other order.
"""

from harness.case import CONTROL, main, need, say, wait_for, within
from harness.layouts import add, columns, on_hosts, small, troubles, zoned


def scenario():
    with small("--grid", "3x2", hosts=zoned(2, 2, 2, 2)) as cluster:
        cluster.start_all()
        cluster.run("healing", "on", "--absence", 2)
        first, second = ({cluster.members[it]["zone"] for it in column} for column in columns(cluster))
        lost, only_first = min(first & second), need(second - first, "the columns have the same zones").pop()
        cluster.kill(*on_hosts(cluster, f"127.0.{lost[1]}."))
        wait_for(30, lambda: len(columns(cluster)[0]) == 2, "the grid did not shrink")
        spares = [("127.0.5.1", "z5"), (f"127.0.{only_first[1]}.9", only_first)]
        for host, zone in spares[::-1] if CONTROL else spares:
            add(cluster, "acceptor", host, 7500, "--zone", zone)
        has_grown = within(30, lambda: len(columns(cluster)[0]) == 3)
        say(troubles(cluster))
        return not has_grown, f"the grid {'grew' if has_grown else 'did not grow in 30 s'}: {columns(cluster)}"


main(scenario)
