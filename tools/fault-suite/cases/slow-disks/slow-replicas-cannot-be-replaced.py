"""A dead replica must be replaceable within six attempts, even if the replicas' disks are slow.

Their syncs take 450 ms. DELAY_MS sets another time, and CONTROL=1 makes it 100 ms.
"""

import os
import time

from harness.case import CONTROL, main, need, short, wait_for
from harness.cluster import Hosts
from harness.disks import SlowSyncs

DELAY_MS = 100 if CONTROL else int(os.environ.get("DELAY_MS", 450))


def scenario():
    cluster, slow = Hosts("--lanes", "1"), SlowSyncs(DELAY_MS).env
    cluster.start_all(lambda name: slow if name.startswith("replica") else None)
    cluster.run("mkdir", "/v")
    cluster.kill("replica-0-2")
    cluster.run("member", "add", "replica", "--name", "replica-new", "--address", "127.0.1.4:7400", "--no-wait")
    cluster.start("replica-new", env=slow)
    wait_for(
        40, lambda: cluster.nodes()["replica-new"].get("replica", {}).get("serving"), "the new replica does not serve"
    )
    time.sleep(3)
    need(cluster.ask("create", path="/v/f")["ok"], "cannot create a file")

    for attempt in range(1, 7):
        done = cluster.attempt("member", "replace", "replica-0-2", "--with", "replica-new", "--timeout", "30")
        if done.returncode == 0:
            return False, f"with syncs of {DELAY_MS} ms, the replica was replaced at attempt {attempt}"
    return True, f"with syncs of {DELAY_MS} ms, {attempt} attempts failed: {short(done.stderr)}"


main(scenario)
