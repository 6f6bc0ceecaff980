"""The disk of one replica of shard 0 stops completing syncs. A volume is then moved from shard 0 to
shard 1.

The source's two peers are healthy, so the move must finish and all of shard 1 must serve. REPLICAS
(3) sets the size of the shards. CONTROL=1 kills the replica instead of stalling its disk.
"""

import os
import time

from harness.case import CONTROL, main, need
from harness.cluster import SMALL, NodeByNode
from harness.disks import shim

STALLED, REPLICAS, LIMIT = "replica-0-0", int(os.environ.get("REPLICAS", 3)), 30
DISK = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void stall(void) { while (access(getenv("FAULT"), F_OK) == 0) usleep(10000); }
int fsync(int file) { stall(); return syscall(SYS_fsync, file); }
int fdatasync(int file) { stall(); return syscall(SYS_fdatasync, file); }
"""


def scenario():
    with NodeByNode(*SMALL, "--shards", "2", "--replicas", str(REPLICAS)) as cluster:
        cluster.start_all()
        cluster.run("mkdir", "/acme")
        cluster.put("/acme", 0)
        cluster.run("create", "/acme/report")
        disk = dict(LD_PRELOAD=shim(DISK), FAULT=cluster.path("fault"))
        cluster.kill(STALLED)
        cluster.start(STALLED, env=disk)
        need(cluster.serve(STALLED), "the replica does not come back")
        cluster.kill(STALLED) if CONTROL else open(disk["FAULT"], "w").close()
        time.sleep(2)
        moved, _ = cluster.outcome("volume", "move", "acme", "1", "--timeout", str(LIMIT), seconds=LIMIT + 20)
        time.sleep(1)
        destinations = [f"replica-1-{n}" for n in range(REPLICAS)]
        if moved and cluster.serve(*destinations, seconds=LIMIT):
            return False, "the move finished, and every replica of shard 1 serves"
        stuck = {name: cluster.node(name)["waiting"] for name in destinations if cluster.node(name).get("waiting")}
        return True, (
            f"the move {'finished, but' if moved else 'did not finish, and'} after {LIMIT} s these healthy "
            f"replicas still wait: {stuck}"
        )


main(scenario)
