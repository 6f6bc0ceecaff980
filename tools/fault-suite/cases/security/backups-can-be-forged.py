"""Somebody who can write to the place of a backup, and has no key of the cluster, puts a forged one there.

The forger backs up a cluster of their own, with another authority. `restore --check` must refuse that where it is run
with the true cluster's configuration and ca.pem. CONTROL=1 only alters a part's bytes.
"""

import glob
import os
import shutil

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched


def scenario():
    with Launched("--tls", *ONE_OF_EACH) as cluster:
        place, forged = cluster.path("backups", "monday"), cluster.path("forged", "monday")
        cluster.run("mkdir", "/acme")
        cluster.run("backup", "--to", place)
        cluster.run("restore", "--from", place, "--check")
        if CONTROL:
            files = filter(os.path.isfile, glob.glob(f"{place}/**", recursive=True))
            parts = [it for it in files if not it.endswith("manifest.json")]
            with open(max(parts, key=os.path.getsize), "ab") as part:
                part.write(b"x")
        else:
            with Launched("--tls", *ONE_OF_EACH) as forgers:
                forgers.run("mkdir", "/planted")
                forgers.run("backup", "--to", forged)
            shutil.rmtree(place)
            shutil.copytree(forged, place)
        done = cluster.attempt("restore", "--from", place, "--check")
        return done.returncode == 0, f"`restore --check` exits {done.returncode}"


main(scenario)
