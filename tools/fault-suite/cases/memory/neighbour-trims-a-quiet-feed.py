"""One tenant's writes push another tenant's only change out of the feed, if their volumes' names hash alike.

Of the names customer-1, customer-2 and so on, customer-206 and customer-331 are the first two with one home partition.
Under a limit of 256 MiB the feed keeps 16 MiB. customer-331 notes a position, and makes one file. customer-206, which
nobody watches, then overwrites the data of one file 6,000 times.

It demands that customer-331 can resume from its position: "a volume within its share loses nothing, however busy the
others are". In the control the busy volume is customer-207, and is watched.
"""

import os

from harness.case import CONTROL, main, need
from harness.cluster import ONE_OF_EACH, Launched
from harness.tenants import b64, flood, tenant
from harness.wire import partition_of

BUSY, QUIET = "customer-207" if CONTROL else "customer-206", "customer-331"


def scenario():
    need((partition_of(BUSY) == partition_of(QUIET)) != CONTROL, "the names hash otherwise")
    with Launched("--tls", *ONE_OF_EACH, settings=dict(memory_limit_mib=256)) as cluster:
        tenant(cluster, BUSY), tenant(cluster, QUIET)
        if CONTROL:
            cluster.position(f"/{BUSY}")
        position = cluster.position(f"/{QUIET}")
        cluster.run("--as", QUIET, "create", f"/{QUIET}/only"), cluster.run("--as", BUSY, "create", f"/{BUSY}/file")
        write = {"op": "set_attr", "path": f"/{BUSY}/file", "data": b64(os.urandom(3900))}
        need(flood(cluster, BUSY, [write] * 6000) == {"ok": 6000}, "the busy tenant was refused")
        resumes, said = cluster.outcome(
            "--as", QUIET, "watch", f"/{QUIET}", "--from", position, "--count", 1, seconds=10
        )
        return not resumes, f"the quiet tenant's watch gave: {said}"


main(scenario)
