"""The manual says to copy a disputed volume and then delete it, so its listings must show the files that it has.

Two volumes each have a split directory. While shard 0's surviving replica is stopped, that is exchanged with another.
After an uneven restore, `export` must give just the files that `stat` finds.

CONTROL=1 leaves out the exchanges.
"""

import time

from harness.case import CONTROL, main
from harness.cluster import SMALL, Launched, NodeByNode
from harness.programs import site

NAMES = ["a0", "a1", "a2", "z0", "z1", "z2"]
# Each volume's home shard and split directory.
VOLUMES = {"/p": (0, "a"), "/q": (1, "a"), "/r": (0, "z"), "/s": (1, "z")}


def scenario():
    backup = site.path("backups", "last")
    with NodeByNode(*SMALL, "--lanes", 1, "--shards", 2) as cluster:
        cluster.start_all()
        ask = cluster.client()
        for volume, (shard, name) in VOLUMES.items():
            cluster.load(f"{volume}/{it[0]}/{it}" for it in NAMES)
            cluster.put(volume, shard)
            cluster.run("split", volume, "--at", "m")
            cluster.run("split", f"{volume}/{name}", "--at", f"{name}1")
        behind, *lost = cluster.named("replica-0")
        time.sleep(1.5)
        cluster.wait_until_saved(*cluster.named("replica"))
        cluster.stop(behind)
        for volume, (_, name) in VOLUMES.items():
            if name == "a":
                cluster.run("split", f"{volume}/a", "--at", "z1")
            if not CONTROL:
                ask.must("rename", **{"from": f"{volume}/a", "to": f"{volume}/z", "exchange": True})
        time.sleep(1)
        cluster.wait_until_saved(*cluster.named("replica-1"))
        cluster.kill(*cluster.members)
        cluster.start(behind, *cluster.named("replica-1"))
        time.sleep(2)
        cluster.wait_until_up(*cluster.running)
        cluster.run(*cluster.salvage(*lost), "--uneven", "--to", backup)
    site.restore(backup, "restored")
    with Launched(name="restored") as cluster:
        ask, hidden, absent = cluster.client(), [], []
        for volume in VOLUMES:
            listing = cluster.run("export", volume)
            for path in (f"{directory}/{name}" for directory in "az" for name in NAMES):
                exists = ask("stat", path=f"{volume}/{path}")["ok"]
                if exists != (path in listing):
                    (hidden if exists else absent).append(f"{volume}/{path}")
        return bool(hidden or absent), f"export left out {hidden}, which exist, and gave {absent}, which do not"


main(scenario)
