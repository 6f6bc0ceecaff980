"""A replica that holds the only copy of an earlier log must keep it, even if one byte of it is
damaged.

Every other disk is lost, and the log begins again. The replica comes back before the new log is
trimmed. CONTROL=1 leaves the byte as it was.
"""

import glob
import os
import re
import shutil
import time
from pathlib import Path

from harness.case import CONTROL, main, need, wait_for
from harness.cluster import Launched
from harness.disks import flip_a_bit_of_a_snapshot

LATE = "replica-0-2"


def scenario():
    with Launched("--lanes", "1", chooses_ports=True) as cluster:

        def names_held():
            files = (path for path in Path(cluster.dir, LATE).rglob("*") if path.is_file())
            return {name for path in files for name in re.findall(rb"earlier-\d+-", path.read_bytes())}

        others = [node["name"] for node in cluster.nodes().values() if node["name"] != LATE]
        cluster.down()
        cluster.tune(journal_floor_kib=64)
        cluster.up()
        ask = cluster.client()
        need(ask("mkdir", path="/v")["ok"], "no volume")
        for number in range(600):
            need(ask("create", path=f"/v/earlier-{number}-" + "x" * 200)["ok"], "a file could not be created")
        wait_for(20, lambda: glob.glob(f"{cluster.dir}/{LATE}/replica/pack-*"), "the replica made no checkpoint")
        time.sleep(2)
        cluster.down()

        # The disaster. The late replica's machine is away meanwhile.
        shutil.move(f"{cluster.dir}/{LATE}", f"{cluster.root}/away")
        for name in others:
            shutil.rmtree(f"{cluster.dir}/{name}")
            os.mkdir(f"{cluster.dir}/{name}")
        for name in cluster.named("acceptor"):
            cluster.run("format", "--name", name, "--data", cluster.folders[name])
        for name in others:
            cluster.start(name)
        wait_for(40, lambda: cluster.makes("mkdir", "/v"), "the new log did not begin")

        shutil.move(f"{cluster.root}/away", f"{cluster.dir}/{LATE}")
        if not CONTROL:
            flip_a_bit_of_a_snapshot(cluster, LATE)
        before = names_held()
        need(len(before) >= 590, f"only {len(before)} names can be seen in the replica's files")
        cluster.start(LATE)
        time.sleep(8)
        gone = before - names_held()
        return bool(gone), (
            f"of {len(before)} names of the earlier log, {len(gone)} are gone from the replica's files; health "
            f"exits {cluster.attempt('health').returncode}"
        )


main(scenario)
