"""Tenants that have one volume each send transactions of 255 KiB that name 120 partitions. No
replica may pass its stated memory.

The case speaks the wire protocol itself, since the client library names only the partitions that a
command needs. TENANTS (16) and BATCHERS (2) set the sizes. CONTROL=1 names 2 partitions.
"""

import os
import random
import time

from harness import wire
from harness.case import CONTROL, exceeds, main, need
from harness.cluster import SMALL, NodeByNode
from harness.programs import peak_mib
from harness.wire import blob

TENANTS, BATCHERS = int(os.environ.get("TENANTS", 16)), int(os.environ.get("BATCHERS", 2))
LIMIT_MIB, PARTICIPANTS, SECONDS = 64, 2 if CONTROL else 120, 12
STATED_MIB = LIMIT_MIB + 128 + 8 * min(TENANTS, 16)


def send(session):
    """Sends an import of nonsense, which is refused only once it has been logged and voted on."""
    command = b"\x0c" + blob(f"/{session.tenant}".encode()) + b"\1" + blob(b"\0" * 16 + os.urandom((255 << 10) - 16))
    session.line.send(session.write(random.sample(range(1, 65535), PARTICIPANTS), command))


def peak_of(cluster, name):
    return need(peak_mib(cluster.running[name].pid), f"{name} died")


def scenario():
    layout = ["--batchers", str(BATCHERS), *SMALL[2:], "--replicas", "2", "--lanes", "1", "--tls"]
    with NodeByNode(*layout, memory_limit_mib=LIMIT_MIB) as cluster:
        cluster.start_all()
        for n in range(TENANTS):
            cluster.run("certs", "client", f"shop{n}", "--volume", f"shop{n}")
            cluster.run("mkdir", f"/shop{n}")
        batchers = [cluster.members[f"batcher-{b}"]["address"] for b in range(BATCHERS)]
        sessions = [wire.Session(it, f"{cluster.dir}/certs", f"shop{n}") for n in range(TENANTS) for it in batchers]
        admitted = lambda: sum(node["counts"]["writes_admitted"] for node in cluster.nodes().values() if node["up"])
        before, end = admitted(), time.monotonic() + SECONDS
        while time.monotonic() < end:
            for session in sessions:
                send(session)
            time.sleep(0.25)
        time.sleep(2)
        count, live = admitted() - before, max(peak_of(cluster, f"replica-0-{n}") for n in range(2))
        cluster.kill("replica-0-0")
        cluster.start("replica-0-0")
        need(cluster.serve("replica-0-0", seconds=60), "the replica does not come back")
        replay = peak_of(cluster, "replica-0-0")
        return exceeds(max(live, replay), STATED_MIB), (
            f"{TENANTS} tenants at {BATCHERS} batchers had {count} transactions admitted in {SECONDS} s; a "
            f"replica took {live} MiB, and {replay} MiB in its next restart, against a stated {STATED_MIB}"
        )


main(scenario)
