"""The acceptor's syncs take 1.5 s. A directory of 500 files with long names is renamed to another volume.

That must take under 30 s. The planner is paused, so only the rename splits directories.
CONTROL=1 has 40 files, which fit in one vote.
"""

import hashlib

from harness.case import CONTROL, main, need, now
from harness.cluster import ONE_OF_EACH, Hosts
from harness.disks import SlowSyncs

NAMES = [hashlib.shake_128(b"%d" % number).hexdigest(100) for number in range(40 if CONTROL else 500)]


def scenario() -> tuple[bool, str]:
    syncs = SlowSyncs()
    with Hosts(*ONE_OF_EACH, "--shards", "3") as cluster:
        cluster.start_all(lambda name: syncs.env if name.startswith("acceptor") else None, ready=cluster.is_whole)
        cluster.run("split", "--pause")
        cluster.load(["/to/", *(f"/from/large/{name}" for name in NAMES)])
        client = cluster.client(timeout=30)
        client.must("mkdir", path="/to/parent")
        syncs.take(1500)
        began = now()
        error = client.rename("/from/large", "/to/parent/large").get("error")
        need(error in (None, "unknown", "unavailable", "overloaded"), f"the rename gave {error}")
        return error is not None, f"the rename gave {error or 'ok'} after {now() - began:.0f} s"


main(scenario)
