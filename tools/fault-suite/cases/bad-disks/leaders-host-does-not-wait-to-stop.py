"""A planned stop waits until the acceptor has noticed that a peer is down (docs/guarantees.md).

Three machines have the default layout. The standby leader's machine drops off the network, and straight afterwards the
service of the leader's machine is restarted with SIGTERM. The cluster must serve again.
CONTROL=1 restarts the third machine instead.
"""

import time

from harness.case import CONTROL, main, need
from harness.layouts import serves, troubles, zoned
from harness.machines import Machines
from harness.network import firewall


def scenario():
    with Machines(hosts=zoned(1, 1, 1), settings={"memory_limit_mib": 256}) as cluster:
        cluster.boot_all()
        need(serves(cluster), "the cluster does not serve")
        time.sleep(1)
        leading = cluster.host[cluster.leader()]
        (dead,) = {cluster.host[it] for it in cluster.named("leader")} - {leading}
        (third,) = set(cluster.first) - {leading, dead}
        firewall(f"ip saddr {dead} drop", f"ip daddr {dead} drop")
        cluster.halt(restarted := third if CONTROL else leading)
        cluster.boot(restarted)
        works = serves(cluster, 25)
        return not works, f"the cluster serves: {works}. {troubles(cluster)[:150]}"


main(scenario)
