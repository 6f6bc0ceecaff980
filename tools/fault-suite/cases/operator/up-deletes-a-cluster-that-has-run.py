"""`gridlog up` must delete no node's folder if it finds cluster.toml.new and no cluster.toml.

The operator edits a copy of the configuration under that common name, moves the old file aside, and
`up` is run before the last rename. CONTROL=1 names the copy cluster.toml.edited.
"""

import os
import shutil
import subprocess

from harness.case import CONTROL, main, short, within
from harness.cluster import Launched
from harness.programs import site


def scenario():
    cluster = Launched(name="cluster")
    cluster.run("mkdir", "/acme")
    cluster.run("create", "/acme/report")
    cluster.down()
    folders = lambda: sum(entry.is_dir() for entry in os.scandir(cluster.dir))
    before, copy = folders(), cluster.config + (".edited" if CONTROL else ".new")
    shutil.copy(cluster.config, copy)
    os.rename(cluster.config, cluster.config + ".old")

    up = site.spawn("up", "--dir", cluster.dir, stderr=subprocess.PIPE)
    within(10, lambda: up.poll() is not None)
    up.terminate()
    said, after = short(up.communicate()[1]).replace(site.root, ""), folders()
    if after < before:
        return True, f"{before - after} of {before} nodes' folders were deleted, and `up` said: {said}"
    os.rename(cluster.config + ".old", cluster.config)
    cluster.up()
    if not cluster.ask("stat", path="/acme/report")["ok"]:
        return True, "the file is gone"
    return False, "`up` deleted nothing, and the file is there"


main(scenario)
