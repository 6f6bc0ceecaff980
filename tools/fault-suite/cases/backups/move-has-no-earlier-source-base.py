"""A restore across a move must pass over a damaged base of the source, as it does for any other.

Both shards have two bases. A volume moves from shard 0 to shard 1, and a part of shard 0's newest base is then altered.
The slot of the handover must restore from the base before.

CONTROL=1 restores the slot before the handover, with the same damage.
"""

import glob
import os
import re
import time

from harness.archives import catch_up
from harness.case import CONTROL, main, need_luck, short
from harness.cluster import SMALL, Launched
from harness.programs import end, site

FOLDER = site.path("vault", "prod")


def bases(shard):
    names = (os.path.basename(it).split("-") for it in glob.glob(f"{FOLDER}/*/bases/{shard}-*"))
    return sorted((int(slot), name) for _, slot, name in names)


def scenario():
    with Launched(*SMALL, "--lanes", 1, "--shards", 2, "--replicas", 2) as cluster:
        cluster.run("split", "--pause")
        cluster.run("mkdir", "/acme")
        cluster.put("acme", 0)
        for is_last in False, True:
            archiver = cluster.spawn("archive", "run", "--to", FOLDER)
            time.sleep(4)
            if is_last:
                cluster.put("acme", 1)
                time.sleep(3)
            catch_up(cluster, FOLDER)
            end(archiver)
    records = glob.glob(f"{FOLDER}/*/epochs/*/manifest.json")
    handover = max(int(re.search(r'"slot": ?(\d+)', open(it).read())[1]) for it in records)
    need_luck(all(slot != handover for slot, _ in bases(1)), "the destination has a base of the handover")
    for part in glob.glob(f"{FOLDER}/*/parts/{bases(0)[-1][1]}/*/*"):
        zeros = bytes(os.path.getsize(part))
        open(part, "wb").write(zeros)
    done = site.attempt("restore", "--check", "--from", FOLDER, "--at", f"slot:{handover - CONTROL}")
    return done.returncode != 0, f"the restore exits {done.returncode}: {short(done.stderr)}"


main(scenario)
