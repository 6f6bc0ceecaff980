"""A backup that fails must have no manifest, since scripts and operators take that for a finished one.

The only surviving folder of shard 1 is from before a volume was moved to it, so a backup from replicas fails.

CONTROL=1 keeps the replica's present folder, and the backup succeeds.
"""

import os
import shutil
import time

from harness.case import CONTROL, main, need, short, wait_for
from harness.cluster import ONE_OF_EACH, NodeByNode
from harness.programs import site


def scenario() -> tuple[bool, str]:
    backup = site.path("backups", "last")
    with NodeByNode(*ONE_OF_EACH, "--shards", 2) as cluster:
        cluster.start_all()
        cluster.run("mkdir", "/a")
        cluster.put("/a", 0)
        cluster.fill("/a", 100)
        time.sleep(1)
        cluster.stop("replica-1-0")
        shutil.copytree(cluster.folders["replica-1-0"], cluster.path("image"))
        cluster.start("replica-1-0")
        need(cluster.serve("replica-1-0"), "the replica did not return")
        cluster.put("/a", 1)
        time.sleep(4)
        cluster.wait_until_saved(*cluster.named("replica"))
        cluster.kill(*cluster.members)
        cluster.start("replica-0-0")
        cluster.start("replica-1-0", folder=None if CONTROL else cluster.path("image"))
        wait_for(20, lambda: sum(it["up"] for it in cluster.nodes().values()) == 2, "the replicas did not start")
        is_saved, said = cluster.outcome(*cluster.salvage(), "--uneven", "--allow-dropped", "--to", backup)
    has_manifest = os.path.exists(f"{backup}/manifest.json")
    restores = site.outcome("restore", "--from", backup, "--check")[0]
    line = f"succeeded: {is_saved}; has a manifest: {has_manifest}; restores: {restores}; {short(said)}"
    return not is_saved == has_manifest == restores, line


main(scenario)
