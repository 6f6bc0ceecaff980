"""A change without --force must not stop the service by counting on nodes that have just failed.

Two unbatchers of three lose their links to the other servers, and the third is removed at once.
ROLE=proxy gives the third proxy leader a new address. ROLE=acceptor does that to one acceptor, when
another has lost its links to the proxy leaders and batchers, or with FAULT=disk when its disk has hung.
With CONTROL=1 the fault leaves enough nodes, and the change must be made.
"""

import contextlib
import os
import time

from harness.case import CONTROL, main, need, short, within
from harness.cluster import A_HOST_FOR_EACH_NODE, Hosts
from harness.disks import hung_disks, own_disk
from harness.network import cut

ROLE, IS_DISK = os.environ.get("ROLE", "unbatcher"), os.environ.get("FAULT") == "disk"


def scenario():
    layout = "--lanes 1 --unbatchers 3 --proxies 3".split()
    with Hosts(*layout, hosts=A_HOST_FOR_EACH_NODE) as cluster, contextlib.ExitStack() as faults:
        last, *failed = cluster.named(ROLE)[: 2 if CONTROL else 3]
        peers = [name for name in cluster.members if name not in failed]
        if ROLE == "acceptor":
            failed, peers = [last] if CONTROL else failed[:1], cluster.named("proxy") + cluster.named("batcher")
        if IS_DISK:
            own_disk(cluster, failed[0], 1024)
        cluster.start_all()
        cluster.run("mkdir", "/v")
        if IS_DISK:
            faults.enter_context(hung_disks(cluster, *failed))
            time.sleep(0.5)  # A sync that was under way still ends. A disk counts as hung only after 3 s.
        else:
            cut(cluster, failed, peers)
        # A seat may move only within its machine.
        address = f"{cluster.host[last]}:7500" if ROLE == "acceptor" else "127.0.3.1:7400"
        order = ["remove", last] if ROLE == "unbatcher" else ["move", last, "--address", address]
        change = cluster.attempt("member", *order, "--timeout", 30)
        said = f"member {order[0]} exits {change.returncode}: {short(change.stderr)}"
        if not within(30, lambda: cluster.makes("create", "/v/f")):
            return True, f"no write is served after {said}"
        if CONTROL:
            return change.returncode != 0, said
        need(change.returncode != 0, "the change was made, and did no harm")
        return "would stop serving" not in change.stderr, said


main(scenario)
