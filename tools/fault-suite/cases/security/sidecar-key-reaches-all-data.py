"""A sidecar's key submits a batch that deletes the file of a tenant, which has never used that sidecar.

The batch is what an honest batcher would build for that tenant's session. The file must still be there.
CONTROL=1 submits the same batch with the key of a node that is no member.
"""

import contextlib

from harness import wire
from harness.case import CONTROL, main, within
from harness.cluster import Launched
from harness.tenants import tenant
from harness.wire import blob, var

PROXY, SUBMIT, DELETE = 2, 0, 3


def scenario():
    with Launched("--tls", "--sidecars", "1", "--lanes", "1") as cluster:
        cluster.run("settings", "set", "auto-split", "paused")  # Only a later membership names the log.
        tenant(cluster, "acme")
        cluster.run("create", "/acme/ledger")
        cluster.run("certs", "node", "stranger")
        session = cluster.client("--as", "acme").must("open_session")["client"]
        address, certs = cluster.members["proxy-0"]["address"], f"{cluster.dir}/certs"
        callee = wire.Line(address, certs, "sidecar-0")
        members = callee.membership()
        node = members.names["sidecar-0"]

        sender = var(node) + bytes(8) + var(wire.xxh3(b"gridlog:client:acme"), session, 1)
        command = var(DELETE) + blob("/acme/ledger") + var(0, 0)
        record = var(wire.partition_of("acme")) + blob(sender) + blob(var(0, 1, 0, 1)) + blob(command)
        batch = var(1, 0) + blob(b"") + var(1, 0, members.names["replica-0-0"]) + blob(record)
        with cluster.frozen("sidecar-0"):
            with contextlib.suppress(OSError, wire.Refused):
                link = wire.Line(address, certs, *(("stranger", 999) if CONTROL else ("sidecar-0", node)), callee)
                link.send(members.log + var(members.epoch, PROXY, SUBMIT, 1 << 59) + batch)
            is_gone = within(4, lambda: cluster.once("stat", path="/acme/ledger").get("error") == "not_found")
        return bool(is_gone), f"the tenant's file is {'gone' if is_gone else 'still there'}"


main(scenario)
