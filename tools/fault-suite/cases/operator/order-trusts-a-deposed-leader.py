"""An operator's command that exits 0 must have had its effect, even if it reaches only a deposed leader.

The leader is cut from the other nodes, and the session TTL is changed without it. Five seconds later, a command
on the old leader's side of the cut asks for the first TTL again. With CONTROL=1 that command reaches every node.
"""

import time

from harness.case import CONTROL, main, need, short, wait_for
from harness.cluster import A_HOST_FOR_EACH_NODE, Hosts
from harness.network import between, cut, firewall, heal

OPERATOR = "127.0.0.1"


def scenario():
    with Hosts("--lanes", "1", hosts=A_HOST_FOR_EACH_NODE) as cluster:
        cluster.start_all()
        ttl_ms = lambda: cluster.status()["settings"]["session_ttl_ms"]
        first_ms, old = ttl_ms(), cluster.leader()
        others = [name for name in cluster.members if name != old]
        cut(cluster, [old], others)
        wait_for(30, lambda: cluster.leader() != old, "no standby took over")
        cluster.run("settings", "set", "session-ttl", "7s")
        need(ttl_ms() == 7000, "the first change does not show")
        time.sleep(5)
        if not CONTROL:
            firewall(*between([cluster.host[old], OPERATOR], [cluster.host[name] for name in others]))
        said = cluster.attempt("settings", "set", "session-ttl", f"{first_ms // 1000}s", "--timeout", 5)
        heal()
        if said.returncode == 0 and ttl_ms() != first_ms:
            return True, f"it exits 0 and changes nothing: {short(said.stdout)}"
        need(said.returncode == 0 or not CONTROL, f"the command failed: {short(said.stderr)}")
        return False, f"the command exits {said.returncode}, and the TTL is {ttl_ms()} ms"


main(scenario)
