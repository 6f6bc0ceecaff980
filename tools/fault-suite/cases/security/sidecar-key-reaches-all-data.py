"""A sidecar's key submits batches that delete the files of `acme`, which has never used that sidecar.

They are what an honest batcher would build: for acme's own session, also after two false introductions, and for the
session of `shop`, which does use the sidecar. The files must still be there, while a delete of shop's own file runs.
Once shop is revoked, that must end too. CONTROL=1 introduces acme with its true signature, and expects its delete to
run.
"""

import time

from harness import wire
from harness.case import CONTROL, main, need, within
from harness.cluster import Launched
from harness.tenants import tenant
from harness.wire import blob, var

PROXY, SUBMIT, DELETE = 2, 0, 3
FILES = ["/acme/as-acme", "/acme/as-shop", "/shop/own", "/shop/late"]


def scenario():
    with Launched("--tls", "--sidecars", "1", "--lanes", "1") as cluster:
        cluster.run("settings", "set", "auto-split", "paused")  # Only a later membership names the log.
        address, certs = cluster.members["proxy-0"]["address"], f"{cluster.dir}/certs"
        with cluster.frozen("sidecar-0"):
            sessions, admin = {}, cluster.client()
            for name in "acme", "shop":
                tenant(cluster, name)
                sessions[name] = cluster.client("--as", name).must("open_session")["client"]
            for path in FILES:
                admin.must("create", path=path)
            callee = wire.Line(address, certs, "sidecar-0")
            members = callee.membership()
            node = members.names["sidecar-0"]
            link = wire.Line(address, certs, "sidecar-0", node, callee)

            def delete(name, path):
                seq = FILES.index(path) + 1
                sender = var(node) + bytes(8) + var(wire.principal("client", name), sessions[name], 1)
                command = var(DELETE) + blob(path) + var(0, 0)
                record = var(wire.partition_of(path[1:5])) + blob(sender) + blob(var(0, seq, 0, 1)) + blob(command)
                batch = var(1, 0) + blob(b"") + var(1, 0, members.names["replica-0-0"]) + blob(record)
                link.send(members.log + var(members.epoch, PROXY, SUBMIT, seq) + batch)

            def gone():
                return [it for it in FILES if admin("stat", path=it).get("error") == "not_found"]

            link.send(wire.introduction(members, certs, "shop", "sidecar-0"))
            link.send(wire.introduction(members, certs, "acme", "sidecar-0", signer="shop"))
            link.send(wire.introduction(members, certs, "acme", "sidecar-0" if CONTROL else "another-sidecar"))
            for name, path in zip(["acme", "shop", "shop"], FILES, strict=False):
                delete(name, path)
            need(within(10, lambda: "/shop/own" in gone()), "an honest batch did not run")
            cluster.run("certs", "revoke", "shop")
            time.sleep(3)
            delete("shop", "/shop/late")
            time.sleep(2)
            return gone() != ["/acme/as-acme"] * CONTROL + ["/shop/own"], f"these are gone: {gone()}"


main(scenario)
