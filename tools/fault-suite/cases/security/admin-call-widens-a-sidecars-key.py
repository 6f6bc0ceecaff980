"""A sidecar's key must not keep the rights of an administrator or a gateway that once called it.

The key submits deletes in an administrator's session. They must not run with an administrator's or a gateway's proof
that has no time, is too old or is too far ahead. With a proof that has seconds left, one must run, and none after
those. CONTROL=1 gives only that last proof.
"""

import time

from harness import wire
from harness.case import CONTROL, main, need, within
from harness.cluster import Launched
from harness.wire import blob, var

PROXY, SUBMIT, DELETE = 2, 0, 3
LIFETIME_S, LEFT_S = 60, 12
FILES = ["/acme/early", "/acme/timely", "/acme/late"]


def scenario():
    with Launched("--tls", "--sidecars", "1", "--lanes", "1") as cluster:
        cluster.run("certs", "admin", "ops"), cluster.run("certs", "gateway")
        cluster.run("settings", "set", "auto-split", "paused")  # Only a later membership names the log.
        address, certs = cluster.members["proxy-0"]["address"], f"{cluster.dir}/certs"
        with cluster.frozen("sidecar-0"):
            session, admin = cluster.client("--as", "ops").must("open_session")["client"], cluster.client()
            admin.must("mkdir", path="/acme")
            for path in FILES:
                admin.must("create", path=path)
            callee = wire.Line(address, certs, "sidecar-0")
            members = callee.membership()
            node = members.names["sidecar-0"]
            link = wire.Line(address, certs, "sidecar-0", node, callee)

            def introduce(name, age_s=None):
                at = None if age_s is None else int(time.time()) - age_s
                link.send(wire.introduction(members, certs, name, "sidecar-0", at=at))

            def delete(path):
                seq = FILES.index(path) + 1
                sender = var(node) + bytes(8) + var(wire.principal("admin", "ops"), session, 1)
                command = var(DELETE) + blob(path) + var(0, 0)
                record = var(wire.partition_of("acme")) + blob(sender) + blob(var(0, seq, 0, 1)) + blob(command)
                batch = var(1, 0) + blob(b"") + var(1, 0, members.names["replica-0-0"]) + blob(record)
                link.send(members.log + var(members.epoch, PROXY, SUBMIT, seq) + batch)

            def gone():
                return [it for it in FILES if admin("stat", path=it).get("error") == "not_found"]

            for name in [] if CONTROL else ["ops", "gateway"]:
                for age_s in None, LIFETIME_S + 1, -3600:
                    introduce(name, age_s)
            delete("/acme/early")
            lapses_at = time.time() + LEFT_S
            introduce("ops", LIFETIME_S - LEFT_S)
            delete("/acme/timely")
            need(within(10, lambda: "/acme/timely" in gone()), "a delete with a good proof did not run")
            time.sleep(max(0, lapses_at + 3 - time.time()))
            delete("/acme/late")
            time.sleep(2)
            return gone() != ["/acme/timely"], f"these are gone: {gone()}"


main(scenario)
