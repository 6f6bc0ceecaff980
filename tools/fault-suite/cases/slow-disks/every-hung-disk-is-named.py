"""`gridlog health` must name each acceptor and replica while its disk hangs, and pass once that is mended.

The cluster is idle, and its grid has two columns, so most acceptors are given nothing to vote on. At the
end a replica's disk hangs for good, and `member replace` must mend that. CONTROL=1 kills each node instead.
"""

import json

from harness.case import CONTROL, main, wait_for, within
from harness.cluster import Hosts
from harness.disks import hung_disks, own_disk

PATIENCE_S = 30


def scenario():
    with Hosts("--lanes", 1, "--grid", "3x2") as cluster:
        names = cluster.named("acceptor") + ["replica-0-0"]
        for name in names:
            own_disk(cluster, name, 400)
        cluster.start_all(ready=cluster.is_whole)
        wait_for(PATIENCE_S, cluster.is_well, "the cluster is not well before the faults")

        def is_named(name):
            troubles = json.loads(cluster.attempt("health", "--json").stdout)["troubles"]
            kind = "node_down" if CONTROL else "disk_stalled"
            return any(it["kind"] == kind and name in it["subjects"] for it in troubles)

        for name in names:
            cluster.kill(*[name] if CONTROL else [])
            with hung_disks(cluster, name):
                if not within(PATIENCE_S, lambda: is_named(name)):
                    return True, f"the disk of {name} hangs, and health says {cluster.health()}"
            cluster.start(*[name] if CONTROL else [])
            if not within(PATIENCE_S, cluster.is_well):
                return True, f"the disk of {name} works again, and health says {cluster.health()}"

        with hung_disks(cluster, "replica-0-0"):
            replace = cluster.spawn("member", "replace", "replica-0-0", "--name", "new", "--address", "127.0.1.4:7400")
            cluster.start("new")
            is_mended = within(2 * PATIENCE_S, lambda: replace.poll() == 0 and cluster.is_well())
            return not is_mended, f"all were named; after `member replace`, health says {cluster.health()}"


main(scenario)
