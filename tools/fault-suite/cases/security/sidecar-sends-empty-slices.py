"""A member sidecar's key must not take nodes past their memory bound with a message of a kind that
it may send.

Its batch has five million empty slices. CONTROL=1 sends one slice.
"""

import contextlib
import ssl
import time

from harness import wire
from harness.case import CONTROL, main
from harness.cluster import Launched
from harness.programs import peak_mib
from harness.wire import var

SLICES = 1 if CONTROL else 5_000_000


def scenario():
    cluster = Launched("--tls", "--sidecars", "1", name="cluster")
    cluster.run("mkdir", "/acme")
    nodes, certs = cluster.nodes(), cluster.dir + "/certs"
    stolen = next(name for name in nodes if name.startswith("sidecar"))
    proxy = wire.Line(nodes["proxy-0"]["address"], certs, stolen)
    members = proxy.membership()
    link = wire.Line(nodes["proxy-0"]["address"], certs, stolen, members.names[stolen], proxy)
    # The node may hang up before it has read so large a frame. Its memory and its service are judged either way.
    with contextlib.suppress(ssl.SSLEOFError, ConnectionError):
        link.send(members.log + var(members.epoch, 2, 0, 12345) + var(0, 0, 0, SLICES) + bytes(3 * SLICES))
    time.sleep(8)
    peaks = {
        name: peak_mib(node["pid"])
        for name, node in nodes.items()
        if name.endswith("-0") and name[:5] in ("proxy", "accep", "repli")
    }
    writes = cluster.attempt("create", "/acme/after", "--timeout", "10").returncode == 0
    return not peaks["proxy-0"] or peaks["proxy-0"] > 128 + 64 or not writes, (
        f"the peaks were {peaks} MiB; writes succeed: {writes}"
    )


main(scenario)
