"""A backup from replicas must copy the sound shards, if the operator does without every replica of another.

The acceptors' disks and those of shard 1, or of the shard LOST, are gone. The other shard's replica runs on its own
folder. The restored cluster must have its volume, list no other, and let the lost one be made again.

CONTROL=1 keeps both replicas.
"""

import os
import time

from harness.case import CONTROL, main, short
from harness.cluster import ONE_OF_EACH, Launched, NodeByNode
from harness.programs import site

LOST = int(os.environ.get("LOST", 1))


def scenario():
    backup, gone = site.path("backups", "last"), f"replica-{LOST}-0"
    with NodeByNode(*ONE_OF_EACH, "--shards", 2) as cluster:
        cluster.start_all()
        for volume, shard in ("/v", 1 - LOST), ("/w", LOST):
            cluster.run("mkdir", volume)
            cluster.put(volume, shard)
            cluster.run("create", f"{volume}/file")
        time.sleep(1)
        cluster.wait_until_saved(*cluster.named("replica"))
        kept = [name for name in cluster.named("replica") if CONTROL or name != gone]
        cluster.kill(*[name for name in cluster.members if name not in kept])
        running = ",".join(cluster.members[name]["address"] for name in kept)
        salvage = ["backup", "--from-replicas", "--replicas", running, "--to", backup, "--uneven"]
        if not CONTROL:
            salvage += ["--without", gone]
            if cluster.outcome(*salvage)[0]:
                return True, "a shard was given up without --allow-dropped"
        is_saved, said = cluster.outcome(*salvage, "--allow-dropped")
    if not is_saved:
        return True, short(said)
    site.run(
        "restore", "--from", backup, "--generation", 1, "--dir", site.path("restored"), "--base-port", site.ports()
    )
    with Launched(name="restored") as restored:
        found = restored.ask("stat", path="/v/file")["ok"]
        volumes = [entry["name"] for entry in restored.ask("list", path="/")["entries"]]
        is_made = restored.ask("mkdir", path="/w")["ok"]
    expected = (True, ["v", "w"], False) if CONTROL else (True, ["v"], True)
    return (
        found,
        volumes,
        is_made,
    ) != expected, f"/v/file is there: {found}; the volumes: {volumes}; /w is new: {is_made}"


main(scenario)
