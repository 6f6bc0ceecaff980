"""The key of a removed sidecar must not change the membership at the moment when the operator next
adds a node.

It opens a link under the ID that the next member will get, and keeps sending a membership of its
own making, in which it is a server. CONTROL=1 sends the same under an ID that no member gets.
"""

import json
import threading
import time

from harness import wire
from harness.case import CONTROL, main, need
from harness.cluster import Launched
from harness.keys import remove_unrevoked


def scenario():
    cluster = Launched("--tls", "--sidecars", "1", name="cluster")
    cluster.run("mkdir", "/acme")
    stolen = next(name for name in cluster.nodes() if name.startswith("sidecar"))
    remove_unrevoked(cluster, stolen)
    certs = cluster.dir + "/certs"
    targets = [node["address"] for name, node in cluster.nodes().items() if name.startswith("batcher")]
    time.sleep(1)

    # A removed node is sent the membership, which tells it the log and the next ID.
    forged = wire.Line(targets[0], certs, "admin").membership()
    epoch, claimed = forged.epoch, forged.next_id + (50 if CONTROL else 0)
    forged.epoch, forged.next_id = epoch + 1000, forged.next_id + 100
    proxy = wire.blob(stolen) + wire.blob("127.0.0.1:9") + wire.blob("127.0.0.1:10") + wire.var(0, 1, 2, 0)
    forged.members[forged.next_id - 1] = proxy
    message = wire.frame(forged.log + wire.var(epoch, 7) + forged.encode())
    stop = threading.Event()

    def send(address):
        try:
            link = wire.Line(address, certs, stolen, claimed, wire.Line(address, certs, "admin"))
            while not stop.is_set():
                link.socket.sendall(message * 256)
        except (OSError, wire.Refused):
            pass

    senders = [threading.Thread(target=send, args=[address], daemon=True) for address in targets]
    for sender in senders:
        sender.start()
    time.sleep(1)
    need(stolen not in cluster.nodes(), "the forged membership was taken even before a node was added")
    cluster.attempt("member", "add", "batcher", "--no-wait", "--timeout", "10")
    time.sleep(2)
    stop.set()
    time.sleep(8)

    status = json.loads(cluster.run("status", "--json"))
    writes = cluster.attempt("create", "/acme/after", "--timeout", "10").returncode == 0
    if any(node["name"] == stolen for node in status["nodes"]):
        return True, (
            f"the removed {stolen} is a proxy leader in epoch {status['epoch']}, after epoch {epoch}; writes "
            f"succeed: {writes}"
        )
    need(writes, "the cluster does not serve")
    return False, f"the membership is in epoch {status['epoch']}, without {stolen}"


main(scenario)
