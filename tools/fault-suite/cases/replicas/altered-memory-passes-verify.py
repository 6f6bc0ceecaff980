"""One bit of a name goes bad in the memory of a replica. `gridlog verify` must not pass while the
replica still holds the wrong name, and the replica must come right without an operator.

With ASK=0 nobody runs `verify`, and the replica must notice by itself. With ASK=checkpoint it is the
only replica, and is restarted after more writes, so its disk must not have taken the wrong name.
With ASK=write the file is deleted at once, so that two replicas differ, and both must serve again.
CONTROL=1 changes no bit.
"""

import os
import time

from harness.case import CONTROL, main, need, within
from harness.cluster import SMALL, NodeByNode
from harness.disks import spoil_memory

ASK = os.environ.get("ASK", "1")
BAD, LIMIT = "replica-0-0", 30
RIGHT, WRONG = "a-rather-unusual-name-0", "a-rather-unusual-name-1"


def is_right(cluster):
    return cluster.outcome("ls", "/acme", "--timeout", 3) == (True, RIGHT + "\n")


def is_healed(cluster):
    return cluster.makes("create", f"/acme/{RIGHT}") and cluster.outcome("verify")[0]


def scenario():
    replicas = 2 if ASK in ("1", "write") else 1
    with NodeByNode(*SMALL, "--replicas", str(replicas), journal_floor_kib=64) as cluster:
        cluster.start_all()
        cluster.run("mkdir", "/acme")
        cluster.run("create", f"/acme/{RIGHT}")
        time.sleep(2)
        need(is_right(cluster), "the listing is wrong before the fault")
        if not CONTROL:
            spoil_memory(cluster, BAD, RIGHT.encode(), WRONG.encode())

        if ASK == "1":
            has_passed, _ = cluster.outcome("verify")
            cluster.kill("replica-0-1")
            if has_passed and WRONG in cluster.outcome("ls", "/acme", "--timeout", 10)[1]:
                return True, f"`gridlog verify` passed, and then {BAD} listed a name that nobody made"
        if ASK == "write":
            cluster.attempt("rm", f"/acme/{RIGHT}", "--timeout", 3)
            if not within(2 * LIMIT, lambda: is_healed(cluster)):
                return True, f"after {2 * LIMIT} s `gridlog verify` says: {cluster.outcome('verify')[1]}"
        if ASK == "checkpoint":
            cluster.run("create", "/acme/z")
            cluster.run("rm", "/acme/z")
            cluster.checkpoint(BAD)
            cluster.kill(BAD)
            cluster.start(BAD)
        if not within(LIMIT, lambda: is_right(cluster), pause=0.5):
            return True, f"after {LIMIT} s the listing is {cluster.outcome('ls', '/acme', '--timeout', 3)[1]!r}"
        if ASK == "1":
            cluster.start("replica-0-1")
            need(cluster.serve("replica-0-1"), "the sound replica did not come back")
        has_passed, said = cluster.outcome("verify")
        return not has_passed, f"the replica came right, and `gridlog verify` then said: {said.strip()}"


main(scenario)
