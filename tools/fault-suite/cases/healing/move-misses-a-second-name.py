"""An acceptor with a seat is moved to a machine that has another of its column, under a second name of that machine.

That must be refused, as must the same move of a replica. A move to a second name of the acceptor's own machine must be
made. CONTROL=1 makes only the last.
"""

from harness.case import CONTROL, main, shell
from harness.cluster import THREE_HOSTS
from harness.layouts import on_host, small


def scenario():
    with small(hosts=THREE_HOSTS) as cluster:
        with open(cluster.path("names"), "w") as names:
            names.write(f"127.0.0.1 localhost\n{THREE_HOSTS[0]} db1\n{THREE_HOSTS[2]} db3\n")
        shell("mount", "--bind", names.name, "/etc/hosts")
        cluster.start_all()
        nodes = on_host(cluster, THREE_HOSTS[2])
        moved, replica = (next(it for it in nodes if it.startswith(role)) for role in ("acceptor", "replica"))
        for name in [] if CONTROL else [moved, replica]:
            is_moved, said = cluster.outcome("member", "move", name, "--address", "db1:7500")
            if is_moved or "member replace" not in said:
                return True, f"the move to the second name gave: {said}"
        is_moved, said = cluster.outcome("member", "move", moved, "--address", "db3:7500")
        return not is_moved, f"the move within its machine gave: {said}"


main(scenario)
