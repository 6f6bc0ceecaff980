"""If a peer shows any member of a server to have gone back in time, the server's acceptor must count as an empty disk.

This is `reverted-acceptor-stays-a-voter`, with the echo sent to a batcher in the acceptor's process, or with TO=replica
to its replica. One other server is down, so a mere restart would be believed on its resume record. With CONTROL=1 the
echo is true, and nothing may change.
"""

import os
import time

from harness.case import CONTROL, main, need, wait_for, within
from harness.layouts import serves
from harness.pulses import echo
from harness.servers import Servers


def scenario():
    with Servers() as cluster:
        cluster.start_servers()
        reverted, down, _ = cluster.servers
        acceptor, peer = (cluster.member(host, "acceptor") for host in (reverted, down))
        need(serves(cluster), "the cluster does not serve")
        # Heartbeats carry pulses both ways between any two members that have met.
        time.sleep(5)
        cluster.kill(down)
        wait_for(10, lambda: cluster.part(acceptor, "acceptor").get("has_partners"), "it takes no partners")
        need(serves(cluster), "two servers do not serve")

        line = echo(cluster, cluster.member(reverted, os.environ.get("TO", "batcher")), peer, 0 if CONTROL else 2)
        has_noticed = within(3, lambda: "gone back in time" in cluster.log(reverted))
        line.socket.close()
        time.sleep(3)
        wait_for(30, lambda: cluster.node(acceptor).get("up"), "the server did not start again")
        is_voter = cluster.is_voter(acceptor)
        aside = f"{cluster.folders[acceptor]}/reverted-votes"
        is_empty = os.path.exists(aside) and cluster.attempt("vouch", acceptor).returncode != 0
        cluster.start_server(down)
        is_well = within(30, lambda: cluster.is_well() and not os.path.exists(aside))
        return (bool(has_noticed), is_empty, is_voter) != (not CONTROL, not CONTROL, bool(CONTROL)) or not is_well, (
            f"the server {'noticed' if has_noticed else 'noticed nothing'}, and its acceptor "
            f"{'voted' if is_voter else 'waited'}; its disk {'counted' if is_empty else 'did not count'} as empty; "
            f"with every server up `health` gives {cluster.health()}"
        )


main(scenario)
