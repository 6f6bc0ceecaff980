"""The key of a removed sidecar must not take nodes past their memory bound, or stop writes.

The danger is a node that decodes whole messages of up to 17 MiB from any node's key before it looks
at who sent them. This sends, to the acceptors, a membership whose grid has 16 million empty
columns. CONTROL=1 connects in the same way and sends one small message a second.
"""

import threading
import time

from harness import wire
from harness.case import CONTROL, exceeds, main
from harness.cluster import Launched
from harness.keys import remove_unrevoked
from harness.programs import peak_mib

SECONDS, COLUMNS, BOUND_MIB = 15, 16_000_000, 128 + 128


def scenario():
    cluster = Launched("--tls", "--sidecars", "1", name="cluster")
    cluster.run("mkdir", "/acme")
    stolen = next(name for name in cluster.nodes() if name.startswith("sidecar"))
    certs = cluster.dir + "/certs"
    old_id = wire.Line(cluster.node("batcher-0")["address"], certs, stolen).membership().names[stolen]
    remove_unrevoked(cluster, stolen)
    targets = [cluster.node(name) for name in cluster.named("acceptor")]
    time.sleep(1)

    columns = 1 if CONTROL else COLUMNS
    membership = wire.var(0, 0, 0, 0, 0, 0, columns) + bytes(columns) + wire.var(0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0)
    message, stop = wire.frame(wire.var(0, 0, 7) + membership), threading.Event()

    def send(address):
        try:
            link = wire.Line(address, certs, stolen, old_id, wire.Line(address, certs, "admin"))
            while not stop.wait(1 if CONTROL else 0):
                link.socket.sendall(message)
        except (OSError, wire.Refused):
            pass

    ask = cluster.client(timeout=20)

    def writes_a_second(prefix, seconds):
        done, longest, began = 0, 0, time.monotonic()
        while (start := time.monotonic()) < began + seconds:
            done += ask("create", path=f"/acme/{prefix}-{start}")["ok"]
            longest = max(longest, time.monotonic() - start)
        return done / (time.monotonic() - began), longest

    before, _ = writes_a_second("before", 3)
    for node in targets:
        threading.Thread(target=send, args=[node["address"]], daemon=True).start()
    during, longest = writes_a_second("during", SECONDS)
    stop.set()
    peak = max(peak_mib(node["pid"]) or float("inf") for node in targets)
    said = (
        f"an acceptor peaked at {peak} MiB of {BOUND_MIB}; one client's writes went from {before:.0f} to "
        f"{during:.1f} a second, the slowest taking {longest:.1f} s"
    )
    return exceeds(peak, BOUND_MIB) or during < before / 20, said


main(scenario)
