"""An `undelete` brings an entry back with the ID that the trash listed, also after an uneven restore.

A directory is renamed to another shard and deleted there, after the first shard's end.

CONTROL=1 has both shards end after that.
"""

import shutil
import time

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched, NodeByNode
from harness.programs import site

EARLY = "replica-0-0"


def scenario():
    backup = site.path("backups", "last")
    with NodeByNode(*ONE_OF_EACH, "--shards", 2) as cluster:
        cluster.start_all()
        cluster.load(["/a/", "/a/d/", "/b/"])
        cluster.put("/a", 0)
        cluster.put("/b", 1)
        time.sleep(1)
        cluster.wait_until_saved(*cluster.named("replica"))
        with cluster.frozen(EARLY):
            shutil.copytree(cluster.checkpoints(EARLY), cluster.path("early"))
        client = cluster.client()
        client.must("trash_set", path="/b", keep_s=3600)
        client.rename("/a/d", "/b/d")
        client.must("delete", path="/b/d")
        time.sleep(1)
        cluster.wait_until_saved(*cluster.named("replica"))
        cluster.kill(*cluster.members)
        if not CONTROL:
            shutil.rmtree(cluster.checkpoints(EARLY))
            shutil.move(cluster.path("early"), cluster.checkpoints(EARLY))
        cluster.start(*cluster.named("replica"))
        time.sleep(2)
        cluster.wait_until_up(*cluster.running)
        cluster.run(*cluster.salvage(), "--uneven", "--to", backup)
    site.restore(backup, "restored")
    with Launched(name="restored") as cluster:
        client = cluster.client()
        listed = client.must("trash_list", path="/b")["entries"][0]["id"]
        client.must("undelete", id=listed, to="/b/d")
        found = client.must("stat", path="/b/d")["id"]
        return found != listed, f"the trash listed the ID {listed}, and the directory came back as {found}"


main(scenario)
