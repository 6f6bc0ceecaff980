"""A replica that kept a damaged disk from an earlier log must not give wrong answers in the new
one.

Every other disk is lost, and the log begins again. The replica comes back late, with one byte of a
snapshot changed. It may stop or be rebuilt, but a file that the new log acknowledged must be found.
CONTROL=1 leaves the byte as it was.
"""

import os
import shutil
import time

from harness.case import CONTROL, main, need, say, wait_for
from harness.cluster import Launched
from harness.disks import flip_a_bit_of_a_snapshot

LATE = "replica-0-2"


def create(ask, names):
    for name in names:
        need(ask("create", path=f"/v/{name}")["ok"], "a file could not be created")


def padded(prefix, count):
    return [f"{prefix}-{number}-" + "x" * 200 for number in range(count)]


def scenario():
    with Launched("--lanes", "1", chooses_ports=True) as cluster:
        has_checkpoint = lambda name: os.path.exists(f"{cluster.dir}/{name}/replica/base")
        replica = lambda name: cluster.part(name, "replica")

        # The earlier log: a checkpoint, and then a long journal. Only the first needs a small floor.
        names = [node["name"] for node in cluster.nodes().values()]
        cluster.down()
        cluster.tune(journal_floor_kib=64, trim_slack_s=1)
        cluster.up()
        ask = cluster.client()
        need(ask("mkdir", path="/v")["ok"], "no volume")
        create(ask, padded("earlier", 300))
        wait_for(20, lambda: has_checkpoint(LATE), "the replica made no checkpoint")
        cluster.down()
        cluster.tune(journal_floor_kib=None)
        cluster.up()
        create(cluster.client(), [f"earlier-{number}" for number in range(2500)])
        time.sleep(1)
        earlier_end = replica(LATE)["applied"]
        cluster.down()

        # The disaster. The late replica's machine is away meanwhile.
        shutil.move(f"{cluster.dir}/{LATE}", f"{cluster.root}/away")
        others = [name for name in names if name != LATE]
        for name in others:
            shutil.rmtree(f"{cluster.dir}/{name}")
            os.mkdir(f"{cluster.dir}/{name}")
        cluster.tune(journal_floor_kib=64)
        for name in cluster.named("acceptor"):
            cluster.run("format", "--name", name, "--data", cluster.folders[name])
        for name in others:
            cluster.start(name)
        wait_for(40, lambda: cluster.makes("mkdir", "/v"), "the new log did not begin")
        ask = cluster.client()
        create(ask, padded("new", 800))
        is_trimmed = lambda: all(
            node["acceptor"]["trimmed"] > 500 for node in cluster.nodes().values() if node.get("acceptor")
        )
        wait_for(30, is_trimmed, "the new log was not trimmed")
        time.sleep(2)
        create(ask, ["last"])

        shutil.move(f"{cluster.root}/away", f"{cluster.dir}/{LATE}")
        if not CONTROL:
            flip_a_bit_of_a_snapshot(cluster, LATE)
        new_end = replica("replica-0-0")["applied"]
        need(new_end < earlier_end, "the new log has already passed the end of the earlier one")
        cluster.start(LATE)

        # The last file is in no checkpoint. Ask for it until the replica has had time to join and to be compared.
        missed, reads, began = [], 0, time.monotonic()
        while time.monotonic() < began + 15:
            found = ask("stat", path="/v/last")
            reads += 1
            if found.get("error") == "not_found":
                missed.append(time.monotonic())
        late = replica(LATE)
        say(
            f"the earlier log ended at slot {earlier_end}, and the new one was at {new_end}; now {LATE} says",
            {key: late.get(key) for key in ("serving", "of_another_log", "diverged", "applied")},
        )
        if missed:
            return True, (
                f"{len(missed)} of {reads} reads said not_found for an acknowledged file, over "
                f"{missed[-1] - missed[0]:.1f} s"
            )
        if late.get("diverged"):
            return True, f"{LATE} applied the earlier log's slots, and has diverged"
        return False, f"all {reads} reads found the acknowledged file"


main(scenario)
