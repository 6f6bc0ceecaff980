"""Every sync of every replica takes 2.5 s, and the links to the replicas carry 1 MB/s. A light load of
writes goes on. A volume of about 5 MB is then copied.

COPY says how: `rebuild` (of an empty replica), `move` or `backup`. It must end within 200 s. CONTROL=1
leaves the disks and links fast.
"""

import os
import threading
import time

from harness.case import CONTROL, main, need, now, wait_for
from harness.cluster import SMALL, NodeByNode
from harness.disks import SlowSyncs
from harness.network import SlowLink

COPY, LIMIT, VICTIM = os.environ.get("COPY", "rebuild"), 200, "replica-0-0"


def keep_writing(ask):
    try:
        for number in range(10**6):
            ask("create", path=f"/acme/new-{number}")
            time.sleep(0.05)
    except BaseException:  # The cluster has been stopped.
        pass


def scenario():
    with NodeByNode(*SMALL, "--shards", "2", "--replicas", "3", journal_floor_kib=1024, trim_slack_s=1) as cluster:
        replicas, syncs = cluster.named("replica"), SlowSyncs()
        links = [SlowLink(cluster, name, 1e9) for name in replicas]
        for name in cluster.members:
            cluster.start(name, env=syncs.env if name in replicas else None)
        need(cluster.serve(*replicas, seconds=60), "the replicas do not serve")
        cluster.run("split", "--pause")
        cluster.run("mkdir", "/acme")
        cluster.put("/acme", 0)
        cluster.fill("/acme", 100_000)
        filled = cluster.part(VICTIM, "replica")["applied"]
        trimmed = lambda: min(cluster.part(name, "acceptor").get("trimmed", 0) for name in cluster.named("acceptor"))
        wait_for(60, lambda: trimmed() >= filled, "the log is not trimmed")
        threading.Thread(target=keep_writing, args=[cluster.client()], daemon=True).start()
        if not CONTROL:
            syncs.take(2500)
            for link in links:
                link.rate = 1e6
        time.sleep(3)
        began = now()
        if COPY == "rebuild":
            cluster.kill(VICTIM)
            cluster.empty(VICTIM)
            cluster.start(VICTIM, env=syncs.env)
            ended, said = cluster.serve(VICTIM, seconds=LIMIT), cluster.node(VICTIM).get("waiting")
        elif COPY == "move":
            ended, said = cluster.outcome("volume", "move", "acme", "1", "--timeout", str(LIMIT), seconds=LIMIT + 20)
        else:
            ended, said = cluster.outcome("backup", "--to", cluster.path("backup"), seconds=LIMIT)
        if ended:
            return False, f"the {COPY} took {now() - began:.0f} s"
        cluster.show()
        return True, f"the {COPY} had not ended after {now() - began:.0f} s: {said}"


main(scenario)
