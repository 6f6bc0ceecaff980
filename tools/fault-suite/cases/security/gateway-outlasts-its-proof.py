"""A gateway that stays connected to its host's sidecar must go on using it after its first proof has lapsed.

A caller writes through the gateway for 70 s, which is longer than a proof counts. No write may fail, no server may
deny the sidecar anything, and it must still carry the writes at the end. With CONTROL=1 it writes for 10 s.
"""

import time

from harness.case import CONTROL, main, need, wait_for
from harness.cluster import Launched
from harness.languages import gridlog
from harness.tenants import tenant


def scenario():
    with Launched("--tls", "--sidecars", "1", "--lanes", "1", in_memory=True) as cluster:
        tenant(cluster, "shop"), cluster.run("certs", "gateway")
        certs = f"{cluster.dir}/certs"
        files = gridlog.Client([cluster.gateway()[0]], tls=gridlog.Tls(f"{certs}/ca.pem", f"{certs}/shop.pem"))
        files.create("/shop/file")

        def write_for(seconds):
            end = time.monotonic() + seconds
            while time.monotonic() < end:
                files.set_attr("/shop/file", size=1)
                time.sleep(0.05)

        def is_carried():
            before = cluster.node("sidecar-0")["counts"].get("writes_admitted", 0)
            write_for(1)
            return cluster.node("sidecar-0")["counts"].get("writes_admitted", 0) > before

        wait_for(20, is_carried, "the gateway does not use the sidecar")
        write_for(10 if CONTROL else 70)
        nodes = need(cluster.nodes(), "the cluster gave no status")
        denied = sum(it["counts"].get("messages_denied", 0) for it in nodes.values())
        is_kept = any(is_carried() for _ in range(3))
        return denied > 0 or not is_kept, f"servers denied {denied} messages; the sidecar is still used: {is_kept}"


main(scenario)
