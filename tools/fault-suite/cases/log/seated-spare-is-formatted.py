"""The healer seats a spare. That machine's disk is then replaced, and formatted by mistake, while its peers are up.

The acceptors' syncs take 20 ms. `gridlog format` must refuse, since the spare has voted. If it does not, the disk must
count as empty. So when the only other disk with the last writes is lost too, the cluster must stop and say so, and must
not serve without them. With CONTROL=1 the leader is restarted once after the seat has passed.
"""

import time

from harness.case import CONTROL, main, need, say, wait_for
from harness.disks import SlowSyncs
from harness.layouts import seats, serves, small, troubles, zoned


def scenario():
    with small("--spares", 1, hosts=zoned(2, 2, 2)) as cluster:
        disks = SlowSyncs(20)
        cluster.start_all(env=lambda name: disks.env if name.startswith("acceptor") else None)
        dead, behind, peer = seats(cluster)
        cluster.kill(dead)
        spare = wait_for(30, lambda: set(seats(cluster)) - {dead, behind, peer}, "the seat did not pass").pop()
        wait_for(10, lambda: cluster.is_voter(spare), "the spare does not vote")
        if CONTROL:
            leader = cluster.leader()
            cluster.kill(leader)
            cluster.start(leader)
            time.sleep(2)
        need(serves(cluster), "the cluster does not serve")

        # One acceptor and all replicas but one are down, and a write is acknowledged without them.
        ask, (last, *others) = cluster.client(), cluster.named("replica")
        cluster.kill(behind, *others)
        time.sleep(1)
        ask.must("mkdir", path="/acknowledged")

        cluster.kill(spare, last)
        cluster.empty(spare)
        is_formatted, said = cluster.outcome("format", "--name", spare, "--data", cluster.folders[spare])
        say("format:", is_formatted, said)

        # The power fails, and takes a second disk. Those are Q bad disks, and neither is old.
        cluster.kill(*cluster.running)
        cluster.empty(peer)
        cluster.start(*(it for it in cluster.members if it not in (dead, last)))
        is_served = serves(cluster, 15)
        answer = cluster.once("stat", path="/acknowledged")
        say(troubles(cluster))
        return is_formatted or answer.get("error") == "not_found", (
            f"`format` {'accepted' if is_formatted else 'refused'} {spare}, "
            f"which had voted; with a second disk empty the "
            f"cluster {'served' if is_served else 'stopped'}, "
            f"and the acknowledged write gave {answer.get('error', 'ok')}"
        )


main(scenario)
