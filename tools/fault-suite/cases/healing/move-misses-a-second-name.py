"""An acceptor with a seat is moved to a machine that has another of its column, under a second name of that machine.

That must need `--force`, and a move to a new machine must not. CONTROL=1 makes only the second.
"""

from harness.case import CONTROL, main, shell
from harness.cluster import THREE_HOSTS
from harness.layouts import on_host, small


def scenario():
    with small(hosts=THREE_HOSTS) as cluster:
        with open(cluster.path("names"), "w") as names:
            names.write(f"127.0.0.1 localhost\n{THREE_HOSTS[0]} db1\n127.0.1.4 db4\n")
        shell("mount", "--bind", names.name, "/etc/hosts")
        cluster.start_all()
        moved = next(it for it in on_host(cluster, THREE_HOSTS[2]) if it.startswith("acceptor"))
        if not CONTROL:
            is_moved, said = cluster.outcome("member", "move", moved, "--address", "db1:7500")
            if is_moved or "write quorum" not in said:
                return True, f"the move to the second name gave: {said}"
        is_moved, said = cluster.outcome("member", "move", moved, "--address", "db4:7500")
        return not is_moved, f"the move to a new machine gave: {said}"


main(scenario)
