"""An acceptor that a peer shows to have gone back in time must start again, and count as an empty disk.

The case reverts no virtual machine. It plays a server that has heard more from the acceptor than the acceptor has sent,
which is what a reverted one meets. One other acceptor is down, so a mere restart would be believed on its resume
record. The cluster must wait for that other acceptor instead, and nobody may vouch for the disk. Its votes must be kept
until it has caught up, and no longer. With CONTROL=1 the echo is true, and nothing may change.
"""

import os
import time

from harness.case import CONTROL, main, need, wait_for, within
from harness.cluster import Hosts
from harness.layouts import serves
from harness.pulses import echo


def scenario():
    with Hosts("--tls", "--leaders", 2) as cluster:
        cluster.start_all()
        (reverted, down, _), peer = cluster.named("acceptor"), cluster.leader()
        cluster.kill(down)
        # Taking partners needs round trips with the leader, so the acceptor then has a pulse of the leader's to echo.
        wait_for(10, lambda: cluster.part(reverted, "acceptor").get("has_partners"), "it takes no partners")
        cluster.kill(peer)
        need(serves(cluster), "the cluster does not serve")

        line = echo(cluster, reverted, peer, ahead=0 if CONTROL else 2)
        has_noticed = within(3, lambda: "gone back in time" in cluster.log(reverted))
        line.socket.close()
        time.sleep(3)
        is_voter = cluster.is_voter(reverted)
        aside = f"{cluster.folders[reverted]}/reverted-votes"
        is_empty = os.path.exists(aside) and cluster.attempt("vouch", reverted).returncode != 0
        cluster.start(down, peer)
        is_well = within(30, lambda: cluster.is_well() and not os.path.exists(aside))
        return (bool(has_noticed), is_empty, is_voter) != (not CONTROL, not CONTROL, bool(CONTROL)) or not is_well, (
            f"the acceptor {'noticed' if has_noticed else 'noticed nothing'} and {'voted' if is_voter else 'waited'}; "
            f"its disk {'counted' if is_empty else 'did not count'} as empty; "
            f"with every node up `health` gives {cluster.health()}"
        )


main(scenario)
