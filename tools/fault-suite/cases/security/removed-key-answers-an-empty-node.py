"""The key of a removed first server must not rewrite the membership through a node that starts with
an empty folder.

The thief listens at the removed server's own address, which is in every cluster.toml, and answers
the question for the membership. The node asks one address at random, so it is started empty a
hundred times, or until it has taken the thief's answer. The operator has run `certs revoke`.
CONTROL=1 leaves the address unused.
"""

import os
import shutil
import signal
import socket
import ssl
import threading
import time

from harness import wire
from harness.case import CONTROL, main, wait_for
from harness.cluster import Launched
from harness.keys import remove_unrevoked
from harness.programs import end
from harness.wire import blob, var


def scenario():
    cluster = Launched("--tls", name="cluster")
    cluster.run("mkdir", "/acme")
    nodes, certs, stolen = cluster.nodes(), cluster.dir + "/certs", "batcher-1"
    wiped = max(name for name in nodes if name.startswith("proxy"))
    line = wire.Line(nodes["batcher-0"]["address"], certs, "admin")
    old_id = line.membership().names[stolen]
    remove_unrevoked(cluster, stolen, "--force")
    time.sleep(3)
    forged = line.membership()
    cluster.attempt("certs", "revoke", stolen)
    epoch = forged.epoch
    forged.epoch, forged.next_id = epoch + 1000, forged.next_id + 100
    forged.members[forged.next_id - 1] = blob(stolen) + blob("127.0.0.1:9") + blob("127.0.0.1:10") + var(0, 1, 2, 0)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(f"{certs}/{stolen}.pem")
    reply = wire.handshake(var(0, line.cluster) + line.machine + var(line.genesis, old_id))

    def answer(plain):
        try:
            with context.wrap_socket(plain, server_side=True) as call:
                if call.recv(4096):
                    call.sendall(reply + wire.frame(var(4, 0) + forged.encode()))
                    time.sleep(1)
        except OSError:
            pass

    def listen(server):
        while True:
            threading.Thread(target=answer, args=[server.accept()[0]], daemon=True).start()

    os.kill(nodes[wiped]["pid"], signal.SIGKILL)
    if not CONTROL:
        host, port = nodes[stolen]["address"].rsplit(":", 1)
        threading.Thread(target=listen, args=[socket.create_server((host, int(port)))], daemon=True).start()
    for starts in range(1, 4 if CONTROL else 101):
        shutil.rmtree(f"{cluster.dir}/{wiped}")
        node = cluster.start(wiped)
        cached = f"{cluster.folders[wiped]}/membership"
        wait_for(10, lambda: os.path.exists(cached), "the node found no membership", pause=0.02)
        if blob("127.0.0.1:10") in open(cached, "rb").read():
            break
        end(node)
    time.sleep(10)
    known = {
        name: wire.Line(node["address"], certs, "admin").membership()
        for name, node in nodes.items()
        if name not in (stolen, wiped)
    }
    taken = [name for name, membership in known.items() if stolen in membership.names]
    if taken:
        return True, (
            f"after {starts} starts, {len(taken)} of {len(known)} other nodes have the removed {stolen} as a "
            f"proxy leader, in epoch {known[taken[0]].epoch} after epoch {epoch}"
        )
    return False, f"after {starts} starts, no node has {stolen} as a member"


main(scenario)
