"""`backup --from-replicas` must not pass over writes that a running replica has only in memory.

The disk of the only replica is full, and it goes on serving. The acceptors are then lost. The backup
must fail, or hold every name. Once the disk has room, it must hold every name. CONTROL=1 leaves the
disk alone.
"""

import os
import subprocess

from harness.case import CONTROL, main, need, short, wait_for
from harness.cluster import ONE_OF_EACH, Launched, NodeByNode
from harness.programs import site

REPLICA = "replica-0-0"
FILES = 50_000


def names_in(backup):
    name = f"from-{backup}"
    site.restore(site.path("backups", backup), name)
    with Launched(name=name) as restored:
        return restored.ask("quota_get", path="/acme").get("used_names", 0)


def scenario():
    old = NodeByNode(*ONE_OF_EACH)
    old.small_disk(old.folders[REPLICA], 64)
    old.start_all()
    old.run("mkdir", "/acme")
    made = old.part(REPLICA, "replica")["applied"]
    wait_for(30, lambda: old.part(REPLICA, "replica")["durable"] >= made, "the volume was not saved")
    ballast = f"{old.folders[REPLICA]}/ballast"
    if not CONTROL:
        subprocess.run(["dd", "if=/dev/zero", f"of={ballast}", "bs=4k"], stderr=subprocess.DEVNULL)
    old.fill("/acme", FILES)
    old.kill(*old.named("acceptor"))

    salvage = [*old.salvage(), "--to"]
    done = old.attempt(*salvage, site.path("backups", "first"), "--timeout", "5")
    if done.returncode == 0:
        names = names_in("first")
        need(CONTROL or names < FILES, "the replica saved its writes although its disk was full")
        return names < FILES, f"the backup succeeded, and has {names} of {FILES} acknowledged names"
    need(not CONTROL, short(done.stderr))
    os.remove(ballast)
    old.run(*salvage, site.path("backups", "second"))
    names = names_in("second")
    return names < FILES, f"the backup refused, and with room on the disk it has {names} of {FILES} names"


main(scenario)
