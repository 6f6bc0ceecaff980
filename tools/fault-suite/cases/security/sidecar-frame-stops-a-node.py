"""One frame from a member sidecar's key must neither hold a node for long nor take it past its memory bound.

Each node of a role gets one frame of about 12 MB, and the key is revoked a second later. FRAME says what is in it:
`batches` is half a million batches of one record, `pings` are for a proxy leader, `watermarks` for an acceptor,
`read` is one read whose queries all name other unbatchers, and `batch` is one batch whose commands do.
With INTRODUCED=1 an administrator has called that sidecar, so that the servers admit its requests.
CONTROL=1 sends 1,000 bytes.
"""

import os
import time

from harness import wire
from harness.case import CONTROL, exceeds, main
from harness.cluster import Launched
from harness.programs import peak_mib
from harness.wire import blob, var

FRAME, FRAME_BYTES, PATIENCE_S = os.environ.get("FRAME", "batches"), 1000 if CONTROL else 12_000_000, 20
# What docs/memory.md allows a role, and some room for a debug build.
MOST_MIB = 128 + 64


def many(item):
    """As many of these as fit in the frame. Each gets a number of three bytes."""
    return b"".join(item(number) for number in range(1 << 14, (1 << 14) + FRAME_BYTES // len(item(1 << 14))))


def forge(members):
    head, partition = members.log + var(members.epoch), wire.partition_of("acme")
    if FRAME == "batches":
        return many(lambda ticket: head + var(2, 0, ticket, 0, 0) + blob(var(1, 7, 1, 0)) + var(0))
    if FRAME == "pings":
        return many(lambda sent: head + var(2, 7, 0, sent, 0))
    if FRAME == "watermarks":
        return many(lambda ticket: head + var(3, 8, ticket))
    if FRAME == "read":
        queries = many(lambda node: var(partition, 0) + blob(var(node, node) + bytes(8) + var(0)) + var(0))
        return head + var(4, 2, members.epoch, 0) + blob(queries) + var(0)
    records = many(
        lambda node: var(partition) + blob(var(node) + bytes(8) + var(7, 1, 0)) + blob(var(0, 1, node, 1)) + var(0)
    )
    return head + var(2, 0, 1, 0, 0, 0, 1, 0, members.names["replica-0-0"]) + blob(records)


def scenario():
    cluster = Launched("--tls", "--sidecars", "1", name="cluster")
    cluster.run("settings", "set", "auto-split", "paused")  # Only a later membership names the log.
    cluster.run("mkdir", "/acme")
    nodes, certs = cluster.nodes(), cluster.dir + "/certs"
    stolen = next(name for name in nodes if name.startswith("sidecar"))
    role = {"watermarks": "acceptor", "read": "replica"}.get(FRAME, "proxy")
    callees = {name: wire.Line(node["address"], certs, stolen) for name, node in nodes.items() if name.startswith(role)}
    members = next(iter(callees.values())).membership()
    frame = forge(members)
    with cluster.frozen(stolen):
        node = members.names[stolen]
        links = [wire.Line(nodes[name]["address"], certs, stolen, node, it) for name, it in callees.items()]
        for link in links:
            if os.environ.get("INTRODUCED") == "1":
                link.send(wire.introduction(members, certs, "admin", stolen))
            link.send(frame)
        time.sleep(1)
        cluster.run("certs", "revoke", stolen)
    time.sleep(3)
    writes = cluster.attempt("create", "/acme/after", "--timeout", PATIENCE_S).returncode == 0
    peak, name = max((peak_mib(node["pid"]) or 1 << 20, name) for name, node in nodes.items() if name != stolen)
    return not writes or exceeds(peak, MOST_MIB), f"writes succeed: {writes}; {name} took {peak} MiB of {MOST_MIB}"


main(scenario)
