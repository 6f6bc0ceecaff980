"""A store that refuses every base must not keep a replica from making checkpoints.

Each attempt at a base holds the replica's files for some seconds, and a store that refuses at once ends the attempt in
milliseconds. Here the folder of the bases' parts is read-only.

CONTROL=1 lets the store take them.
"""

import glob
import os
import shutil
import time

from harness.archives import catch_up
from harness.case import CONTROL, main, now
from harness.cluster import ONE_OF_EACH, Launched
from harness.programs import end, site


def scenario():
    vault = site.path("vault")
    with Launched(*ONE_OF_EACH, settings=dict(journal_floor_kib=64)) as cluster:
        cluster.run("mkdir", "/churn")
        archiver = cluster.spawn("archive", "run", "--to", vault)
        catch_up(cluster, vault)
        end(archiver)
        (timeline,) = glob.glob(f"{vault}/*-*")
        shutil.rmtree(f"{timeline}/bases")
        shutil.rmtree(f"{timeline}/parts")
        if not CONTROL:
            os.mkdir(f"{timeline}/parts", 0o700)
            cluster.mount(f"{timeline}/parts", "-t", "tmpfs", "-o", "ro", "tmpfs")
        cluster.spawn("archive", "run", "--to", vault)
        time.sleep(2)

        def checkpoints():
            return cluster.node("replica-0-0")["counts"]["compactions"]

        before, until = checkpoints(), now() + 60
        while checkpoints() < before + 2 and now() < until:
            cluster.fill("/churn", 2000, prefix=f"{now()}")
            time.sleep(0.3)
        return checkpoints() < before + 2, f"the replica made {checkpoints() - before} checkpoints"


main(scenario)
