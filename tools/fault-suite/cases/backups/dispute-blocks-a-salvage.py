"""A backup from replicas must take the operator's side of a dispute, since `member remove` needs the acceptors.

A shard's two replicas differ, and the acceptors are lost. The operator trusts one, and does without the other.

CONTROL=1 leaves out the dispute.
"""

import time

from harness.case import CONTROL, main, short, wait_for
from harness.cluster import A_HOST_FOR_EACH_NODE, SMALL, Hosts
from harness.disks import diverge
from harness.programs import site

WRONG, RIGHT = "replica-0-0", "replica-0-1"


def scenario():
    with Hosts(*SMALL, "--lanes", 1, "--replicas", 2, hosts=A_HOST_FOR_EACH_NODE) as cluster:
        cluster.start_all(ready=cluster.is_whole)
        cluster.run("mkdir", "/v")
        cluster.run("create", "/v/the-right-name")
        time.sleep(1)
        if not CONTROL:
            diverge(cluster, WRONG, b"the-right-name", b"the-wrong-name")
            wait_for(30, lambda: cluster.has_diverged(RIGHT), "there is no dispute")
        cluster.kill(*cluster.named("acceptor"), WRONG)
        running = cluster.members[RIGHT]["address"]
        is_saved, said = cluster.outcome(
            "backup",
            "--from-replicas",
            "--replicas",
            running,
            "--without",
            WRONG,
            "--trust",
            RIGHT,
            "--to",
            site.path("b", "last"),
        )
        return not is_saved, short(said)


main(scenario)
