"""An acceptor whose syncs take 400 ms is restarted, and must become a voter again within a minute.

It is a voter with the same slow disk before the restart. A preloaded library delays its syncs.
SYNC_MS sets another time, and CONTROL=1 has no delay.
"""

import os
import time

from harness.case import CONTROL, main, need, within
from harness.cluster import Hosts
from harness.disks import SlowSyncs

SLOW, SYNC_MS, WAIT = "acceptor-0-0", 0 if CONTROL else int(os.environ.get("SYNC_MS", 400)), 60


def scenario():
    with Hosts() as cluster:
        disk = SlowSyncs()
        cluster.start_all(lambda name: disk.env if name == SLOW else None)
        disk.take(SYNC_MS)
        time.sleep(3)
        need(cluster.once("mkdir", path="/v")["ok"] and cluster.is_voter(SLOW), "it was no voter before the restart")

        def round_of_ballot():
            return int(cluster.part("acceptor-0-1", "acceptor")["promised"].split(".")[1])

        before, began = round_of_ballot(), time.monotonic()
        cluster.stop(SLOW)
        cluster.start(SLOW, env=disk.env)
        is_back = within(WAIT, lambda: cluster.is_voter(SLOW))
        took, elections = time.monotonic() - began, round_of_ballot() - before
        cluster.show()
        return not is_back, (
            f"with syncs of {SYNC_MS} ms the acceptor was {'a voter' if is_back else 'still no voter'} {took:.0f} "
            f"s after its restart, and there had been {elections} elections"
        )


main(scenario)
