"""If `health --may-stop HOST` exits 0, clients must be served while that host is down.

Two of three machines are replaced by the manual, which asks for `seeds` only before the last first machine goes.
The third is then stopped, as for a reboot, and a client starts.

CONTROL=1 replaces only one machine.
"""

import json

from harness.case import CONTROL, main, need, short, wait_for
from harness.cluster import THREE_HOSTS, Hosts


def scenario() -> tuple[bool, str]:
    with Hosts("--lanes", 1, in_memory=True) as cluster:

        def boot(host, *flags):
            return cluster.spawn("host", "--host", host, "--data", f"{cluster.dir}/{host}", *flags)

        machines = {host: boot(host, "--format") for host in THREE_HOSTS}
        wait_for(30, cluster.is_well, "the cluster did not start")
        for old, new in list(zip(THREE_HOSTS, ["127.0.1.4", "127.0.1.5"]))[: 1 if CONTROL else 2]:
            order = cluster.spawn("member", "replace", "--host", old, "--with", new)
            wait_for(10, lambda new=new: f"{new}:" in json.dumps(cluster.nodes()), "no twin was added")
            boot(new)
            need(order.wait(60) == 0, "the replacement failed")
            machines[old].terminate()
            machines[old].wait()
        wait_for(30, cluster.is_whole, "the cluster is not whole")
        is_safe, verdict = cluster.outcome("health", "--may-stop", THREE_HOSTS[2])
        machines[THREE_HOSTS[2]].terminate()
        machines[THREE_HOSTS[2]].wait()
        is_served, said = cluster.outcome("mkdir", "/v", "--timeout", 5)
    return is_safe and not is_served, f"{short(verdict)} A new client is served: {is_served} {short(said)}"


main(scenario)
