"""A member sidecar's key must not harm the replicas with a session and ordinary commands.

Its batch gives two commands the same offset, so that two new directories would get one ID. No
record is of a kind that only replicas write. CONTROL=1 gives each command an offset of its own.
"""

import json
import re
import time

from harness import wire
from harness.case import CONTROL, main, need, within
from harness.cluster import Launched
from harness.keys import remove_unrevoked
from harness.programs import site
from harness.wire import blob, var

GUESSES, SESSIONS = 20, 2**53 - 1
ADMIN = wire.principal("admin", "admin")


def batch(log, partition, responder, first_guess):
    reply_to = var(0) + bytes(8) + var(0)
    opening = var(0) + reply_to + var(responder, ADMIN)
    records = b""
    for index in range(GUESSES):  # The batch's position decides the ID of the session.
        session = (wire.xxh3(log) % SESSIONS + first_guess + index) % SESSIONS + 1
        sender = var(0) + bytes(8) + var(ADMIN, session, 0)
        for seq, name in enumerate(["one", "two"], 1):
            offset = 2 * index + (seq - 1 if CONTROL else 0)
            mkdir = var(0) + blob("/acme/" + name) + var(0, 0)
            records += var(partition) + blob(sender) + blob(var(0, seq, offset, 1)) + blob(mkdir)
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
    forged = batch(members.log[1:], wire.partition_of("acme"), members.names["replica-0-0"], last + 1)
    with cluster.frozen(stolen):
        link = wire.Line(nodes["proxy-0"]["address"], certs, stolen, members.names[stolen], proxy)
        link.send(wire.introduction(members, certs, "admin", stolen))
        link.send(members.log + var(members.epoch, 2, 0, 12345) + forged)
        time.sleep(3)

    def ask(op, **fields):
        line = json.dumps({"op": op, **fields}) + "\n"
        return json.loads(cluster.attempt("pipe", "--timeout", "3", input=line).stdout or "{}")

    ids = [ask("stat", path="/acme/" + name).get("id") for name in ["one", "two"]]
    made = [ask("create", path=f"/acme/{name}/of-{name}").get("ok") for name in ["one", "two"]]
    remove_unrevoked(cluster, stolen)
    copied = cluster.attempt("backup", "--to", site.path("copy"), "--timeout", "5").returncode == 0
    into = ["--dir", site.path("restored"), "--base-port", site.ports()]
    restore = site.attempt("restore", "--from", site.path("copy"), "--generation", 1, *into)
    for name in ["one", "two"]:
        cluster.attempt("split", "/acme/" + name, "--at", "m", "--timeout", "3")
    cluster.down()
    site.spawn("up", "--dir", cluster.dir, "--restart")
    serves = within(30, lambda: cluster.attempt("stat", "/acme/report", "--timeout", "3").returncode == 0)
    logs = "".join(cluster.log(name) for name in nodes if name.startswith("replica"))
    said = (
        f"the directories have the IDs {ids}, creates in them succeed: {made}; a backup succeeds: {copied}, and "
        "restores: "
        f"{restore.returncode == 0}; replicas panicked {logs.count('panicked')} times "
        f"{re.findall(r'panicked at ([^ ]*):', logs)[:1]}; after a restart, reads succeed: {serves}"
    )
    if not serves or "panicked" in logs or restore.returncode or (ids[0] == ids[1] and ids[0]):
        return True, said
    need(not CONTROL or all(ids), "the batch did not run: " + said)
    return False, said


main(scenario)
