"""One bit of a name goes bad in the memory of a replica, and a client lists the directory at once.
It must not be given the wrong name. CONTROL=1 changes no bit.
"""

import time

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, NodeByNode
from harness.disks import spoil_memory

RIGHT, WRONG = "a-rather-unusual-name-0", "a-rather-unusual-name-1"


def scenario():
    with NodeByNode(*ONE_OF_EACH) as cluster:
        cluster.start_all()
        cluster.run("mkdir", "/acme")
        cluster.run("create", f"/acme/{RIGHT}")
        time.sleep(2)
        if not CONTROL:
            spoil_memory(cluster, "replica-0-0", RIGHT.encode(), WRONG.encode())
        listing = cluster.run("ls", "/acme").strip()
        return listing != RIGHT, f"the listing is {listing!r}"


main(scenario)
