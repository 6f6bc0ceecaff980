"""The holder of a removed batcher's key listens at its address. A client that knows of the removal must end the
handshake.

The client then loses its other nodes, and asks that address, which is among its seeds. A tenant's `status` must
likewise show its key to no sidecar over TCP. With CONTROL=1 the batcher is not removed and the administrator asks, so
both handshakes must succeed.
"""

import contextlib
import socket
import ssl
import threading
from pathlib import Path

from harness.case import CONTROL, main, need, within
from harness.cluster import NodeByNode
from harness.keys import remove_unrevoked
from harness.tenants import tenant


def pose_as(cluster, name):
    """Returns a list that says of each handshake whether it succeeded."""
    context, outcomes = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), []
    context.load_cert_chain(f"{cluster.dir}/certs/{name}.pem")
    host, port = cluster.members[name]["address"].rsplit(":", 1)
    listener = socket.create_server((host, int(port)))

    def serve():
        while caller := listener.accept()[0]:
            is_accepted = False
            with contextlib.suppress(OSError), context.wrap_socket(caller, server_side=True):
                is_accepted = True
            outcomes.append(is_accepted)

    threading.Thread(target=serve, daemon=True).start()
    return outcomes


def scenario():
    with NodeByNode("--tls", "--sidecars", "1") as cluster:
        cluster.start_all()
        tenant(cluster, "acme")
        if not CONTROL:
            remove_unrevoked(cluster, "batcher-1", "--force")
        text = Path(cluster.config).read_text().replace("\nseeds =", "\n# seeds =")
        Path(cluster.config).write_text(f'seeds = ["{cluster.members["batcher-1"]["address"]}"]\n{text}')
        client = cluster.client("--as", "acme", timeout=2)
        for number in range(500):
            client.must("create", path=f"/acme/{number}")
        cluster.kill(*cluster.members)
        batcher = pose_as(cluster, "batcher-1")
        need(within(90, lambda: client("stat", path="/acme") and batcher), "the client never called that address")
        by_client = any(batcher)
        sidecar = pose_as(cluster, "sidecar-0")
        cluster.attempt("--as", "admin" if CONTROL else "acme", "status")
        need(within(5, lambda: sidecar), "`status` never called the sidecar")
        said = f"a handshake succeeded with the batcher's key: {by_client}, and with the sidecar's: {any(sidecar)}"
        return {by_client, any(sidecar)} != {CONTROL}, said


main(scenario)
