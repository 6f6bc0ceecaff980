"""A server that must start again must exit even if one of its members hangs, and only once its votes are set aside.

Its replica is frozen, and its batcher is shown that it has gone back in time. With CONTROL=1 nothing is frozen, and
the server starts again by itself.
"""

import contextlib
import os
import time
from pathlib import Path

from harness.case import CONTROL, main, need, within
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
        status = Path(f"/proc/{cluster.pid(reverted)}/status")
        has_ended = lambda: "\nState:\tZ" in status.read_text() or cluster.log(reverted).count(" started ") > 3
        replica = cluster.member(reverted, "replica")
        with contextlib.nullcontext() if CONTROL else cluster.frozen_member(reverted, replica):
            line = echo(cluster, cluster.member(reverted, "batcher"), peer, 2)
            is_free = within(20, has_ended)
            line.socket.close()
        is_aside = os.path.exists(f"{cluster.folders[acceptor]}/reverted-votes")
        return not (is_free and is_aside), (
            f"the process {'ended' if is_free else 'stayed'}, and its votes were {'set aside' if is_aside else 'kept'}"
        )


main(scenario)
