"""A replica comes back with the checkpoint folder of another shard's replica, while its own peers
are down.

Its shard has one bad disk and two sound ones. The replica may refuse the folder, or wait to be
rebuilt, but an acknowledged file must not be `not_found`. If the replica exits and offers to go on
without its file `state-hash`, the case deletes that file. With CONTROL=1 the folder is that of a
peer in its own shard.
"""

import os
import shutil
import time

from harness.case import CONTROL, main, need, within
from harness.cluster import Hosts

VICTIM, PEERS = "replica-0-0", ["replica-0-1", "replica-0-2"]
DONOR = PEERS[0] if CONTROL else "replica-1-0"


def scenario():
    with Hosts("--shards", "2", "--replicas", "3") as cluster:
        cluster.start_all()
        need(cluster.once("mkdir", timeout=10, path="/v")["ok"], "no first write")
        cluster.put("v", 0)
        need(cluster.once("create", path="/v/report", size=1)["ok"], "cannot create a file")
        time.sleep(3)

        cluster.stop(*{VICTIM, DONOR, *PEERS})
        folder = cluster.checkpoints(VICTIM)
        shutil.rmtree(folder)
        shutil.copytree(cluster.checkpoints(DONOR), folder)
        if DONOR not in PEERS:
            cluster.start(DONOR)
        process = cluster.start(VICTIM)
        has_exited = within(2, lambda: process.poll() is not None)
        was_advised = has_exited and "delete the file state-hash" in cluster.log(VICTIM)
        if was_advised:
            os.remove(f"{folder}/state-hash")
            cluster.start(VICTIM)

        within(8, lambda: cluster.part(VICTIM, "replica").get("serving"))
        seen = cluster.once("stat", path="/v/report")
        cluster.show()
        return seen.get("error") == "not_found", (
            f"a read of the acknowledged file gave {seen.get('error', 'the file')}"
            + (", after state-hash was deleted as the replica offered" if was_advised else "")
        )


main(scenario)
