"""After an uneven restore, one range without an owner must not make its whole directory impossible
to list.

Of 300 names, 100 are moved to another shard after the last slot that that shard's replica has. The
other 200 were never in doubt. CONTROL=1 keeps that replica up to date.
"""

import os
import shutil
import time

from harness.case import CONTROL, main, need, short
from harness.cluster import Launched
from harness.programs import site


def scenario():
    old = Launched("--shards", "2", "--replicas", "1", name="old")
    old.run("split", "--pause")
    names = [f"{letter}{i:02}" for letter in "amx" for i in range(100)]
    old.run("import", "-", "--into", "/acme", input="".join(f"/{name}\0" for name in names))
    home = int(old.run("volume", "list").splitlines()[1].split()[1])
    other = f"{old.dir}/replica-{1 - home}-0"
    old.run("split", "/acme", "--at", "x")
    time.sleep(1)
    old.wait_until_saved(*old.named("replica"))
    old.down()
    shutil.copytree(other, site.path("behind"))
    old.up()
    old.run("split", "/acme", "--at", "m")
    time.sleep(1)
    old.wait_until_saved(*old.named("replica"))
    old.down()
    if not CONTROL:
        shutil.rmtree(other)
        os.rename(site.path("behind"), other)

    for shard in range(2):
        old.start(f"replica-{shard}-0")
    time.sleep(3)
    old.wait_until_up(*old.running)
    old.run(*old.salvage(), "--uneven", "--to", site.path("backups", "last"))
    said = site.restore(site.path("backups", "last"), "new")
    need(CONTROL or "volume acme" in said, "the restore found no disagreement")
    new = Launched(name="new")
    need(
        new.ask("stat", path="/acme/a00")["ok"] and new.ask("stat", path="/acme/x00")["ok"],
        "the untouched names are gone",
    )
    listing = new.attempt("ls", "/acme", "--timeout", "10")
    listed = sum(name in listing.stdout for name in names if name[0] != "m")
    if listed < 200:
        health = new.attempt("health").stdout.splitlines()[0]
        return True, (
            f"`ls` gave {listed} of the 200 names that were not moved ({short(listing.stderr)}); health says: {health}"
        )
    return False, "`ls` gave all 200 names that were not moved"


main(scenario)
