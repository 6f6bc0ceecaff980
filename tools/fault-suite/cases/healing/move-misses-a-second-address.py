"""An acceptor with a seat is moved to another address of a machine that has another of its column.

That must be refused, whether the address is on the machine's interface or is translated to it, and so must a name that
the operator cannot look up, and a new machine. A move to a second address of the acceptor's own machine must be made.
CONTROL=1 makes only the last.
"""

from harness.case import CONTROL, main, shell, wait_for
from harness.layouts import on_host, small
from harness.network import add_machines, firewall, spawn_on
from harness.programs import PROGRAM

HOSTS, NEW = ["10.9.0.1", "10.9.0.2", "10.9.0.3"], "10.9.0.4"
SECOND, PUBLIC, OWN = "10.9.0.11", "10.9.0.21", "10.9.0.13"


def scenario():
    add_machines([1, 2, 3, 4])
    shell(*f"ip -n db1 addr add {SECOND}/24 dev eth0".split())
    shell(*f"ip -n db3 addr add {OWN}/24 dev eth0".split())
    firewall(f"ip daddr {PUBLIC} dnat to {HOSTS[0]}", hook="output", kind="nat")
    # A machine that may bind any address must not claim them all.
    shell("ip", "netns", "exec", "db3", "sh", "-c", "echo 1 >/proc/sys/net/ipv4/ip_nonlocal_bind")
    with small(hosts=HOSTS) as cluster:
        with open(cluster.path("resolv.conf"), "w") as resolver:
            resolver.write("nameserver 127.0.0.1\n")
        shell("mount", "--bind", resolver.name, "/etc/resolv.conf")
        for number, host in enumerate(HOSTS, 1):
            service = "host", "--host", host, "--data", cluster.path(host), "--format", "--", "--insecure"
            spawn_on(cluster, number, PROGRAM, *service)
        wait_for(60, cluster.is_well, "the cluster did not start")
        moved = next(it for it in on_host(cluster, HOSTS[2]) if it.startswith("acceptor"))
        for host in [] if CONTROL else [SECOND, PUBLIC, "db1.invalid", NEW]:
            is_moved, said = cluster.outcome("member", "move", moved, "--address", f"{host}:7500")
            if is_moved or "member replace" not in said:
                return True, f"the move to {host} was {'made' if is_moved else 'refused'}: {said}"
        is_moved, said = cluster.outcome("member", "move", moved, "--address", f"{OWN}:7500")
        return not is_moved, f"the move within its machine gave: {said}"


main(scenario)
