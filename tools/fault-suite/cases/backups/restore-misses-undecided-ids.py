"""Every file that a restore undoes must have an ID in a range that it prints, or its contents are never erased.

Clients create files in transactions over two partitions, during a backup. Slow syncs keep some of those undecided.

CONTROL=1 does not split the volume.
"""

import itertools
import re
import threading
import time

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched, NodeByNode
from harness.disks import SlowSyncs
from harness.programs import site


def scenario():
    backup, made, stop = site.path("backups", "monday"), set(), threading.Event()

    def write(ask, me):
        for number in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
            answer = ask.must("txn", ops=[{"op": "create", "path": f"/v/{it}-{me}-{number}"} for it in "az"])
            made.update(it["id"] for it in answer["results"])

    with NodeByNode(*ONE_OF_EACH, "--shards", 2) as cluster:
        cluster.start(*cluster.members, env=SlowSyncs(10).env)
        cluster.run("mkdir", "/v")
        if not CONTROL:
            cluster.run("split", "/v", "--at", "m")
        writers = [threading.Thread(target=write, args=(cluster.client(), me)) for me in range(16)]
        for writer in writers:
            writer.start()
        time.sleep(0.5)
        cluster.run("backup", "--to", backup)
        stop.set()
        for writer in writers:
            writer.join()
    said = site.restore(backup, "restored")
    ranges = [range(int(first), int(last) + 1) for first, last in re.findall(r"any (?:ID )?from (\d+) to (\d+)", said)]
    alive = set()
    with Launched(name="restored") as cluster:
        ask, after = cluster.client(), {}
        while entries := ask.must("list", path="/v", **after)["entries"]:
            alive |= {entry["id"] for entry in entries}
            after = {"after": entries[-1]["name"]}
    wrong = sorted(it for it in made if (it in alive) == any(it in undone for undone in ranges))
    return bool(
        wrong
    ), f"{len(ranges)} ranges were printed, and these files are alive inside or undone outside: {wrong}"


main(scenario)
