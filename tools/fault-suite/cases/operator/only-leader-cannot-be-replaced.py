"""The machine that had the only leader is lost, and the new one has another address.

`member replace` needs a leader, so `gridlog health` must name another remedy, and that must work.
ROLE=proxy loses the only proxy leader. With CONTROL=1 the machine only loses its disk.
"""

import os
from pathlib import Path

from harness.case import CONTROL, main, short, wait_for, within
from harness.cluster import SMALL, Hosts

ROLE = os.environ.get("ROLE", "leader")


def scenario():
    with Hosts(*SMALL, "--lanes", 1) as cluster:
        cluster.start_all()
        cluster.run("mkdir", "/v")
        cluster.run("settings", "set", "session-ttl", "5m")
        machine = cluster.host[f"{ROLE}-0"]
        lost = [name for name, host in cluster.host.items() if host == machine]
        cluster.kill(*lost)
        for name in lost:
            cluster.empty(name)
        if not CONTROL:
            wait_for(30, lambda: "node_down" in cluster.health()[1], "no node is down")
            if "'New addresses'" not in cluster.attempt("health").stdout:
                return True, "health names no remedy that works"
            cluster.stop(*cluster.running)
            config = Path(cluster.config)
            config.write_text(config.read_text().replace(f'"{machine}:', '"127.0.2.1:'))
        cluster.start(*(name for name in cluster.members if name not in cluster.running))
        if within(60, cluster.is_well) and cluster.makes("create", "/v/f"):
            return False, "every node serves"
        return True, short(cluster.attempt("health").stdout)


main(scenario)
