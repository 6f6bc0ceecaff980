"""The key of a removed server must not rewrite the whole cluster's membership through one node that
was down.

The node starts a second before the others answer. The thief speaks under its own former ID, which
that node still trusts, and the node passes the forged membership on. The case tries `certs revoke`
too, and goes on if there is no such command. CONTROL=1 leaves the node running during the removal.
UNREVOKED=1 only removes the server.
"""

import os
import signal
import threading
import time

from harness import wire
from harness.case import CONTROL, main
from harness.cluster import Launched


def scenario():
    cluster = Launched("--tls", name="cluster")
    cluster.run("mkdir", "/acme")
    nodes, certs, stolen = cluster.nodes(), cluster.dir + "/certs", "batcher-1"
    away = max(name for name in nodes if name.startswith("acceptor"))
    old_id = wire.Line(nodes[away]["address"], certs, stolen).membership().names[stolen]
    if not CONTROL:
        os.kill(nodes[away]["pid"], signal.SIGKILL)
    cluster.run("member", "remove", stolen, "--force")
    time.sleep(3)
    forged = wire.Line(nodes["batcher-0"]["address"], certs, stolen).membership()
    callee = wire.Line(nodes["batcher-0"]["address"], certs, stolen)
    if not os.environ.get("UNREVOKED"):
        cluster.attempt("certs", "revoke", stolen)
    epoch, callee.id = forged.epoch, forged.names[away]
    forged.epoch, forged.next_id = epoch + 1000, forged.next_id + 100
    forged.members[forged.next_id - 1] = (
        wire.blob(stolen) + wire.blob("127.0.0.1:9") + wire.blob("127.0.0.1:10") + wire.var(0, 1, 2, 0)
    )
    message, stop = wire.frame(forged.log + wire.var(0, 7) + forged.encode()), threading.Event()

    def send():
        while not stop.is_set():
            try:
                link = wire.Line(nodes[away]["address"], certs, stolen, old_id, callee)
                while not stop.wait(0.001):
                    link.socket.sendall(message)
            except (OSError, wire.Refused):
                pass

    for _ in range(2):
        threading.Thread(target=send, daemon=True).start()
    if not CONTROL:
        others = [node["pid"] for name, node in nodes.items() if name not in (stolen, away)]
        for pid in others:
            os.kill(pid, signal.SIGSTOP)
        cluster.start(away)
        time.sleep(1)
        for pid in others:
            os.kill(pid, signal.SIGCONT)
    time.sleep(2)
    stop.set()
    time.sleep(8)
    known = {
        name: wire.Line(node["address"], certs, "admin").membership() for name, node in nodes.items() if name != stolen
    }
    taken = [name for name, membership in known.items() if stolen in membership.names]
    if taken:
        return True, (
            f"{len(taken)} of {len(known)} nodes have the removed {stolen} as a proxy leader, in epoch "
            f"{known[taken[0]].epoch} after epoch {epoch}"
        )
    return False, f"no node has {stolen} as a member"


main(scenario)
