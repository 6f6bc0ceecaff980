"""While the log is full, a split directory cannot be listed or counted, though "reads go on".

Two replicas are down, so the acceptors' small disks fill. In the control the directory is not split.
With WIDE=1 it is in 18 partitions, so a count is tried before a read.
"""

import os

from harness.case import CONTROL, main, say, wait_for
from harness.cluster import SMALL, NodeByNode


def scenario():
    with NodeByNode(*SMALL, "--lanes", 1) as cluster:
        for name in cluster.named("acceptor"):
            cluster.small_disk(cluster.folders[name], 100)
        cluster.start_all()
        cluster.load(["/acme/a", "/acme/z"])
        if not CONTROL:
            for name in "bcdefghijklmnopqr" if os.environ.get("WIDE") else "m":
                cluster.run("split", "/acme", "--at", name)
        cluster.kill("replica-0-1", "replica-0-2")
        cluster.run("ls", "/acme")
        listing = "".join(f"/other/{number:0250}\0" for number in range(40_000))
        is_refused = lambda: cluster.attempt("import", "-", "--timeout", 2, input=listing).returncode
        wait_for(120, lambda: is_refused() and cluster.full_acceptors(), "the log did not fill", pause=0)
        cluster.run("stat", "/acme/a"), cluster.run("stat", "/acme/z")
        failed = []
        for command in "ls", "quota get", "du", "export":
            is_done, said = cluster.outcome(*command.split(), "/acme", "--timeout", 3)
            say(command, said)
            failed += [command] * (not is_done)
        return bool(failed), f"`stat` works, and these failed: {failed}"


main(scenario)
