"""A member sidecar's key must not take nodes past their memory bound with a message of a kind that
it may send.

Its batches have five million empty slices, as many as fit in a frame, and as many as a node decodes.
CONTROL=1 sends one slice.
"""

import time

from harness import wire
from harness.case import CONTROL, exceeds, main, need
from harness.cluster import Launched
from harness.programs import peak_mib
from harness.wire import var

MOST_FRAME_BYTES = 17 << 20
SLICES = [1] if CONTROL else [5_000_000, (MOST_FRAME_BYTES - 64) // 3, 1 << 16]
MOST_MIB = 128 + 64


def scenario():
    cluster = Launched("--tls", "--sidecars", "1", name="cluster")
    cluster.run("settings", "set", "auto-split", "paused")  # Only a later membership names the log.
    cluster.run("mkdir", "/acme")
    nodes, certs = cluster.nodes(), cluster.dir + "/certs"
    stolen = next(name for name in nodes if name.startswith("sidecar"))
    proxy = wire.Line(nodes["proxy-0"]["address"], certs, stolen)
    members = proxy.membership()
    with cluster.frozen(stolen):
        link = wire.Line(nodes["proxy-0"]["address"], certs, stolen, members.names[stolen], proxy)
        for ticket, count in enumerate(SLICES, 12345):
            link.send(members.log + var(members.epoch, 2, 0, ticket) + var(0, 0, 0, count) + bytes(3 * count))
        time.sleep(8)
        was_heard = link.is_open()
    peaks = {
        name: peak_mib(node["pid"])
        for name, node in nodes.items()
        if name.endswith("-0") and name[:5] in ("proxy", "accep", "repli")
    }
    writes = cluster.attempt("create", "/acme/after", "--timeout", "10").returncode == 0
    is_broken = not peaks["proxy-0"] or exceeds(peaks["proxy-0"], MOST_MIB) or not writes
    need(is_broken or was_heard, "the node hung up, and so may not have read the batches")
    return is_broken, f"the peaks were {peaks} MiB, and the proxy's bound is {MOST_MIB}; writes succeed: {writes}"


main(scenario)
