"""With `--pin`, each lane must have a core to itself, also after a machine's replicas have changed.

Two replicas of one lane run on one machine, on three cores. The first is removed, and another is added there.

CONTROL=1 removes the second.
"""

import collections
import glob
import os
import re
import time

from harness.case import CONTROL, main, need, say, wait_for
from harness.cluster import SMALL, Launched


def lanes(cluster):
    """The cores of each replica's lane."""
    found = {}
    for name, node in cluster.nodes().items():
        for task in glob.glob(f"/proc/{node.get('pid')}/task/*/status") if node.get("replica") else []:
            text = open(task).read()
            if re.search(r"Name:\s+lane", text):
                found[name] = re.search(r"Cpus_allowed_list:\s+(\S+)", text)[1]
    return found


def scenario():
    cores = sorted(os.sched_getaffinity(0))[:3]
    need(len(cores) == 3, "it needs three cores")
    os.sched_setaffinity(0, cores)
    with Launched(*SMALL, "--grid", "1x1", "--replicas", 2, "--lanes", 1, "--pin") as cluster:
        first = lanes(cluster)
        need(
            len(set(first.values())) == 2 and all(map(str.isdigit, first.values())),
            f"at first the lanes are on {first}",
        )
        cluster.run("member", "remove", "replica-0-1" if CONTROL else "replica-0-0", "--force")
        say(cluster.run("member", "add", "replica", "--shard", 0))
        wait_for(30, lambda: len(lanes(cluster)) == 2, "the new replica did not start")
        time.sleep(5)
        last = lanes(cluster)
        return max(
            collections.Counter(last.values()).values()
        ) > 1, f"the lanes were on cores {first}, and are now on {last}"


main(scenario)
