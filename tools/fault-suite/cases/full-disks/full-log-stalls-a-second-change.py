"""A full log must still take changes of membership, since those are the way out of it.

One of two replicas is dead, so the acceptors' disks fill. Several changes are then made, one straight after another.
None may take 15 s.

CONTROL=1 leaves the log with room.
"""

import os

from harness.case import CONTROL, exceeds, main, need, now, short
from harness.cluster import A_HOST_FOR_EACH_NODE, SMALL, Hosts


def fill_log(cluster):
    for _ in range(100):
        files = "".join(f"f 1 644 0 1700000000 {os.urandom(100).hex()}\0" for _ in range(4000))
        cluster.attempt("import", "-", "--into", "/v", input="d 0 755 0 0 \0" + files, seconds=3)
        if len(cluster.full_acceptors()) >= 2:
            return
    need(False, "the log did not fill")


def scenario():
    with Hosts(*SMALL, "--lanes", 1, "--replicas", 2, hosts=A_HOST_FOR_EACH_NODE) as cluster:
        for name in cluster.named("acceptor"):
            cluster.small_disk(cluster.folders[name], 100)
        cluster.start_all(ready=cluster.is_whole)
        cluster.kill("replica-0-1")
        if not CONTROL:
            fill_log(cluster)
        for number in range(1, 11):
            began = now()
            done = cluster.attempt("member", "add", "acceptor", "--address", f"127.0.2.{number}:7400", "--no-wait")
            if done.returncode or exceeds(now() - began, 15):
                return (
                    True,
                    f"change {number} took {now() - began:.0f} s, and gave {done.returncode}: {short(done.stderr)}",
                )
        return False, "ten changes were made"


main(scenario)
