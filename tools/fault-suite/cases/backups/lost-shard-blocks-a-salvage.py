"""A backup from replicas must copy the sound shards, if the operator does without every replica of another.

The acceptors' disks and those of shard 1 are lost. The replica of shard 0 runs on its own folder.

CONTROL=1 keeps the replica of shard 1 too.
"""

import time

from harness.case import CONTROL, main, short
from harness.cluster import ONE_OF_EACH, Launched, NodeByNode
from harness.programs import site


def scenario():
    backup = site.path("backups", "last")
    with NodeByNode(*ONE_OF_EACH, "--shards", 2) as cluster:
        cluster.start_all()
        cluster.run("mkdir", "/v")
        cluster.put("/v", 0)
        cluster.run("create", "/v/file")
        time.sleep(1)
        kept = ["replica-0-0", "replica-1-0"] if CONTROL else ["replica-0-0"]
        cluster.kill(*[name for name in cluster.members if name not in kept])
        consent = ["--uneven", "--allow-dropped", *([] if CONTROL else ["--without", "replica-1-0"])]
        is_saved, said = cluster.outcome("backup", "--from-replicas", "--to", backup, *consent)
    if not is_saved:
        return True, short(said)
    site.run("restore", "--from", backup, "--dir", site.path("restored"), "--base-port", site.ports())
    with Launched(name="restored") as restored:
        answer = restored.ask("stat", path="/v/file")
        return not answer["ok"], f"the restored cluster answered {answer}"


main(scenario)
