"""`backup --from-replicas` must not pass over a replica that is still loading, and copy an older
one.

One replica has been down for a while. The acceptors are then lost. The operator starts every
replica, as docs/backup.md says, and takes the backup as soon as they all answer. CONTROL=1 first
waits until they have loaded.
"""

import os
import shutil
import signal
import time
import urllib.request

from harness.case import CONTROL, main, need, need_luck, short, wait_for
from harness.cluster import Launched
from harness.programs import site

FILES = 4_000_000


def status(node):
    try:
        return urllib.request.urlopen(f"http://{node['http']}/status", timeout=2).read().decode()
    except OSError:
        return ""


def scenario():
    old = Launched("--replicas", "2", "--lanes", "1", name="old")
    old.run("settings", "set", "auto-split", "paused")
    old.run("mkdir", "/acme")
    nodes = old.nodes()
    time.sleep(2)
    os.kill(nodes["replica-0-1"]["pid"], signal.SIGKILL)
    with open(site.path("list"), "w") as listing:
        listing.writelines(f"/d{i // 1000:05}/file-{i:09}\0" for i in range(FILES))
    old.run("import", site.path("list"), "--into", "/acme")
    acknowledged = old.ask("quota_get", path="/acme")["used_names"]
    time.sleep(3)  # Far longer than "the last moments": all of it is on replica-0-0's disk.
    old.down()
    for name in nodes:
        if name.startswith("acceptor"):
            shutil.rmtree(f"{old.dir}/{name}")

    replicas = [nodes["replica-0-1"], nodes["replica-0-0"]]
    for replica in replicas:
        old.start(replica["name"])
        wait_for(20, lambda: status(replica), "a replica did not start", pause=0.02)
        if CONTROL or replica["name"] == "replica-0-1":
            wait_for(60, lambda: "loading the checkpoint" not in status(replica), "a replica did not load")
    need_luck(CONTROL or "loading the checkpoint" in status(replicas[1]), "the replica loaded too quickly")
    done = old.attempt(*old.salvage(), "--to", site.path("backups", "last"))
    if done.returncode != 0:
        need(not CONTROL, short(done.stderr))
        return False, "the backup refused: " + short(done.stderr)

    site.restore(site.path("backups", "last"), "new")
    restored = Launched(name="new").ask("quota_get", path="/acme").get("used_names", 0)
    if restored < acknowledged:
        said = short(done.stdout + done.stderr).replace(site.root, "")
        return True, (
            f"the restored cluster has {restored} of {acknowledged} acknowledged names, and the backup said only: "
            f"{said}"
        )
    return False, f"the restored cluster has all {acknowledged} names"


main(scenario)
