"""A seat is sent to an address that a machine with another seat of its column gains afterwards.

A machine outside the cluster has the address at first. `member move` must refuse, and name `member replace`. The
address floats to db1 once that command has added its node, and the node starts there. The seat must not pass to it.
With UNUSED=1 no machine has the address at first. CONTROL=1 leaves it on the outside machine, which must get the seat.
"""

import os

from harness.case import CONTROL, main, shell, short, wait_for
from harness.layouts import on_host, seats, small
from harness.network import add_machines, spawn_on
from harness.programs import PROGRAM

HOSTS, LATER = ["10.9.0.1", "10.9.0.2", "10.9.0.3"], "10.9.0.11"


def scenario() -> tuple[bool, str]:
    add_machines([1, 2, 3, 4])
    is_in_use = CONTROL or not os.environ.get("UNUSED")
    if is_in_use:
        shell(*f"ip -n db4 addr add {LATER}/24 dev eth0".split())
    with small(hosts=HOSTS) as cluster:
        for number, host in enumerate(HOSTS, 1):
            service = "host", "--host", host, "--data", cluster.path(host), "--format", "--", "--insecure"
            spawn_on(cluster, number, PROGRAM, *service)
        wait_for(60, cluster.is_well, "the cluster did not start")
        old = next(it for it in on_host(cluster, HOSTS[2]) if it.startswith("acceptor"))
        if not CONTROL:
            is_moved, said = cluster.outcome("member", "move", old, "--address", f"{LATER}:7500")
            if is_moved or "member replace" not in said:
                return True, f"the move was {'made' if is_moved else 'refused'}: {said}"

        with open(cluster.path("replace.log"), "w") as log:
            order = "member", "replace", old, "--name", "fresh", "--address", f"{LATER}:7500"
            command = cluster.spawn(*order, stdout=log, stderr=log)
        wait_for(30, lambda: "waiting for fresh to start" in open(log.name).read(), "the command adds no node")
        if not CONTROL:
            if is_in_use:
                shell(*f"ip -n db4 addr del {LATER}/24 dev eth0".split())
            shell(*f"ip -n db1 addr add {LATER}/24 dev eth0".split())
            for place in [], ["-n", "db2"], ["-n", "db3"]:
                shell("ip", *place, "neigh", "flush", "all")
        node = "node", "--name", "fresh", "--data", cluster.path("fresh"), "--insecure"
        spawn_on(cluster, 4 if CONTROL else 1, PROGRAM, *node)
        is_made, said = command.wait(60) == 0, open(log.name).read()
        is_seated = "fresh" in wait_for(10, lambda: seats(cluster), "no node shows the grid")
        is_right = is_made and is_seated if CONTROL else not is_made and not is_seated and "write quorum" in said
        return not is_right, f"the replacement was {'made' if is_made else 'refused'}: {short(said[-250:])}"


main(scenario)
