"""`gridlog health` must say `log_stalled` if no slot is chosen, and its remedy must work.

The disks of two acceptors of three hang, which is another trouble to mend first. With CAUSE=link, the links
between the proxy leaders and the acceptors lose every large packet, and a large write is sent. With
CAUSE=election, the leader is killed once the disks hang, so that its successor waits for them to promise.
CONTROL=1 leaves out the fault, and demands that the log is not called stalled.
"""

import contextlib
import os

from harness.case import CONTROL, main, within
from harness.cluster import Hosts
from harness.disks import hung_disks, own_disk
from harness.network import cut, heal

PATIENCE_S = 30
ROLES = ["batcher,unbatcher,leader,replica", "proxy", "acceptor"]


@contextlib.contextmanager
def bad_links(cluster):
    cut(cluster, cluster.named("proxy"), cluster.named("acceptor"), "ip length > 3000 drop")
    listing = "".join(f"f 1 644 0 1 {n:0200}\0" for n in range(200))
    cluster.attempt("import", "-", "--into", "/v", "--timeout", "1", input=listing)
    yield
    heal()


@contextlib.contextmanager
def hung_election(cluster, hung):
    leader = cluster.leader()
    with hung_disks(cluster, *hung):
        cluster.kill(leader)
        yield
    cluster.start(leader)


def scenario():
    hosts = [f"127.0.{group}.{n} {roles}" for group, roles in enumerate(ROLES, 1) for n in (1, 2, 3)]
    with Hosts("--lanes", 1, hosts=hosts) as cluster:
        hung = cluster.named("acceptor")[:2]
        for name in hung:
            own_disk(cluster, name, 400)
        cluster.start_all()
        cluster.run("mkdir", "/v")
        seen = set()

        def is_named():
            seen.update(cluster.health()[1])
            return "log_stalled" in seen

        if CONTROL:
            return bool(within(5, is_named)), f"with no fault, health named {sorted(seen)}"
        faults = {"link": bad_links(cluster), "election": hung_election(cluster, hung)}
        with faults.get(os.environ.get("CAUSE"), hung_disks(cluster, *hung)):
            if not within(PATIENCE_S, is_named):
                return True, f"the log stands still, and health named only {sorted(seen)}"
        is_mended = within(PATIENCE_S, cluster.is_well) and cluster.once("create", 20, path="/v/after")["ok"]
        return not is_mended, f"health named {sorted(seen)}, and once the cause is mended it says {cluster.health()}"


main(scenario)
