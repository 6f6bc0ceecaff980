"""The key of a removed server must not rewrite the whole cluster's membership through one node that
was down.

The node starts a second before the others answer. The thief speaks under its own former ID, which
that node still trusts, and the node would pass the forged membership on. `member remove` has revoked the
key in the file that all nodes share. CONTROL=1 leaves the node running during the removal.

With UNREVOKED=1 the absent node has a ca.pem of its own, so the command must name its host. Once it has heard of the
removal it must refuse the key, and `health` must warn until that file is replaced. It sends no forgery, whose success
is no promise.
"""

import os
import shutil
import signal
import threading
import time

from harness import wire
from harness.case import CONTROL, main, short, wait_for, within
from harness.cluster import Launched
from harness.keys import own_config
from harness.layouts import small, zoned


def is_heard(cluster, name, certs, stolen):
    try:
        return bool(wire.Line(cluster.members[name]["address"], certs, stolen).membership())
    except (OSError, wire.Refused):
        return False


def without_the_revocation():
    with small("--tls", "--batchers", 3, hosts=zoned(1, 1, 1)) as cluster:
        cluster.start_all()
        stolen, away, certs = "batcher-1", max(cluster.named("acceptor")), f"{cluster.dir}/certs"
        config = own_config(cluster, away)
        cluster.flags[away] = ["--config", config]
        cluster.kill(away)
        said = cluster.attempt("member", "remove", stolen, "--force").stderr
        if f"do not answer: {cluster.host[away]}\n" not in said:
            return True, f"the command does not name just the host of {away}: {short(said)}"
        cluster.start(away)
        wait_for(30, lambda: cluster.node(away).get("up"), f"{away} did not start")
        within(10, lambda: not is_heard(cluster, away, certs, stolen))
        heard = [it for it in cluster.members if it != stolen and is_heard(cluster, it, certs, stolen)]
        if heard or "revocation_missing" not in cluster.health()[1]:
            return True, f"the key works at {heard}, and `health` has {cluster.health()[1]}"
        os.rename(shutil.copy(f"{certs}/ca.pem", cluster.root), cluster.path(away, "certs", "ca.pem"))
        has_ended = within(30, cluster.is_well)
        return not has_ended, f"the key works nowhere, and the new file {'ended' if has_ended else 'left'} the warning"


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
    callee = wire.Line(nodes["batcher-0"]["address"], certs, "admin")
    forged = callee.membership()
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


main(without_the_revocation if os.environ.get("UNREVOKED") else scenario)
