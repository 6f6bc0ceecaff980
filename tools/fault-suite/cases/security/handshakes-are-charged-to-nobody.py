"""Strangers without a certificate begin TLS handshakes at a batcher, one after another.

Nobody can be charged for those, so their signatures must not be made on the thread that serves the tenants. Of the
processor time that 3,000 take, under half may be that thread's. A tenant must be served meanwhile. With CONTROL=1 there
are no handshakes, and only the tenant is tried.
"""

import contextlib
import glob
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor

from harness.case import CONTROL, main, need
from harness.cluster import ONE_OF_EACH, Launched
from harness.tenants import tenant

HANDSHAKES = 0 if CONTROL else 3000


def nanoseconds(pid):
    """The processor time of each thread."""
    return {it: int(open(f"{it}/schedstat").read().split()[0]) for it in glob.glob(f"/proc/{pid}/task/*")}


def scenario():
    with Launched("--tls", *ONE_OF_EACH, in_memory=True) as cluster:
        tenant(cluster, "shop")
        [batcher], client = cluster.named("batcher"), cluster.client("--as", "shop")
        host, port = cluster.members[batcher]["address"].rsplit(":", 1)
        context = ssl.create_default_context(cafile=f"{cluster.dir}/certs/ca.pem")

        def call(_):
            with socket.create_connection((host, int(port)), timeout=20) as plain:
                with context.wrap_socket(plain, server_hostname="node.gridlog") as secured:
                    with contextlib.suppress(OSError):
                        secured.recv(1)

        pid = cluster.pid(batcher)
        before = nanoseconds(pid)
        with ThreadPoolExecutor(16) as pool:
            calls = pool.map(call, range(HANDSHAKES))
            client.must("create", path="/shop/during")
            need(len(list(calls)) == HANDSHAKES, "the handshakes did not run")
        spent = {it: total - before.get(it, 0) for it, total in nanoseconds(pid).items()}
        on_loop, whole = spent[f"/proc/{pid}/task/{pid}"], sum(spent.values())
        said = f"the event loop took {on_loop / 1e6:.0f} ms of the {whole / 1e6:.0f} that {HANDSHAKES} handshakes did"
        return HANDSHAKES > 0 and on_loop > whole / 2, said


main(scenario)
