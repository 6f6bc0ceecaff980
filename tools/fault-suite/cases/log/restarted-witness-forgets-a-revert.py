"""A server that was killed and started again must still echo a peer's last pulse, which would tell it of a revert.

The case reverts no virtual machine. It calls an acceptor as a leader that is down, and compares the echo that
opens the connection before and after the acceptor's restart. With CONTROL=1 the acceptor is not restarted.
"""

import time

from harness.case import CONTROL, main, need, wait_for
from harness.cluster import Hosts
from harness.layouts import serves
from harness.pulses import call_as


def echoed(cluster, node, peer):
    line = call_as(cluster, node, peer)
    line.socket.settimeout(5)
    try:
        opening = line.receive()
    except TimeoutError:
        return None
    finally:
        line.socket.close()
    # The log, the epoch, the kind of message, and the node's own pulse.
    opening.take(9), opening.var(), opening.var(), opening.take(8), opening.var()
    return opening.rest().hex() if opening.var() == 1 else None


def scenario():
    with Hosts("--tls", "--leaders", 2) as cluster:
        cluster.start_all()
        witness, peer = cluster.named("acceptor")[0], cluster.leader()
        need(serves(cluster), "the cluster does not serve")
        wait_for(10, lambda: cluster.is_voter(witness), "the acceptor does not vote")
        cluster.kill(peer)
        # A node saves its pulses once a second.
        time.sleep(4)
        before = echoed(cluster, witness, peer)
        need(before, "the acceptor has no pulse of the leader's")
        if not CONTROL:
            cluster.kill(witness)
            cluster.start(witness)
            wait_for(30, lambda: cluster.node(witness).get("pid"), "the acceptor does not start")
        after = echoed(cluster, witness, peer)
        return after != before, f"the acceptor echoed {before}, and then {after}"


main(scenario)
