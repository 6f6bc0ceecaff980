"""A batch from a member sidecar's key must not crash the replicas, at once or at a later restart.

The batch opens a session, begins a `quota_set` of a directory that does not exist, and casts a
replica's vote that says that it does. CONTROL=1 leaves out the vote.
"""

import struct
import time

from harness import wire
from harness.case import CONTROL, main, within
from harness.cluster import Launched
from harness.keys import remove_unrevoked
from harness.programs import site
from harness.wire import blob, var

GUESSES, SESSIONS = 20, 2**53 - 1
ADMIN = wire.principal("admin", "admin")


def batch(log, epoch, partition, responder, first_guess):
    reply_to = var(0) + bytes(8) + var(0)
    opening = var(0) + reply_to + var(responder, ADMIN)
    command = var(8) + blob("/acme/missing") + var(1, 5, 0)
    # The facts Entry(Target, a directory) and Limits.
    facts = var(1, 1, 0, 1, 1, 99, 0, 0o755, 0, 0, 1, 0, 1, 1, 0) + var(2, 0, 0)
    records = b""
    for index in range(GUESSES):  # The batch's position decides the IDs of the session and the transaction.
        position = first_guess + index
        session = (wire.xxh3(log) % SESSIONS + position) % SESSIONS + 1
        bodies = [
            var(0, 1, partition) + reply_to + var(ADMIN, session, 1, 0, 1) + blob(command),
            var(1, position + 1 + 2 * index, session, 0, 0) + blob(facts),
        ]
        for offset, body in enumerate(bodies[:1] if CONTROL else bodies, 2 * index):
            records += var(1 << 16) + blob(struct.pack("<H", partition)) + blob(var(offset, epoch)) + blob(body)
    return var(1 + 2 * GUESSES, 1) + blob(opening) + var(1, 0, responder) + blob(records)


def scenario():
    cluster = Launched("--tls", "--sidecars", "1", "--restart", name="cluster")
    cluster.run("settings", "set", "auto-split", "paused")
    cluster.run("mkdir", "/acme")
    time.sleep(2)
    last = cluster.ask("create", path="/acme/report")["id"]
    nodes, certs = cluster.nodes(), cluster.dir + "/certs"
    stolen = next(name for name in nodes if name.startswith("sidecar"))

    proxy = wire.Line(nodes["proxy-0"]["address"], certs, stolen)
    members = proxy.membership()
    forged = batch(members.log[1:], members.epoch, wire.partition_of("acme"), members.names["replica-0-0"], last + 1)
    with cluster.frozen(stolen):
        link = wire.Line(nodes["proxy-0"]["address"], certs, stolen, members.names[stolen], proxy)
        link.send(wire.introduction(members, certs, "admin", stolen))
        link.send(members.log + var(members.epoch, 2, 0, 12345) + forged)
        time.sleep(3)

    remove_unrevoked(cluster, stolen)
    cluster.down()
    site.spawn("up", "--dir", cluster.dir, "--restart")
    serves = within(30, lambda: cluster.attempt("stat", "/acme/report", "--timeout", "3").returncode == 0)
    panics = sum(cluster.log(name).count("panicked") for name in nodes if name.startswith("replica"))
    if not serves or panics:
        copied = cluster.attempt("backup", "--to", site.path("copy"), "--timeout", "5").returncode == 0
        return True, (
            f"replicas panicked {panics} times; after the removal and a restart, reads succeed: {serves}, and a "
            f"backup succeeds: {copied}"
        )
    return False, "no replica crashed, and the cluster serves"


main(scenario)
