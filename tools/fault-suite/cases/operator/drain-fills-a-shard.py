"""A plan that would fill a shard must be refused.

Two shards with a limit of 32 MiB hold 24 and 7.2 MiB, and the second is drained. Unless that is refused, the large
volume must still take a new file.

CONTROL=1 puts only 5 MiB on the second shard.
"""

import itertools
import time

from harness.case import CONTROL, main, short
from harness.cluster import ONE_OF_EACH, Launched


def fill(cluster, volume, shard, mib):
    cluster.run("mkdir", volume)
    cluster.put(volume, shard)
    for turn in itertools.count():
        left = mib * 2**20 - cluster.part(f"replica-{shard}-0", "replica")["state_bytes"]
        if left < 50_000:
            return
        cluster.fill(volume, int(left / 110), prefix=f"f{turn}")
        time.sleep(0.4)


def scenario():
    with Launched(*ONE_OF_EACH, "--shards", 2, settings={"memory_limit_mib": 32}) as cluster:
        cluster.run("split", "--pause")
        fill(cluster, "/large", 0, 24)
        fill(cluster, "/small", 1, 5 if CONTROL else 7.2)
        is_drained, said = cluster.outcome("shard", "drain", 1)
        time.sleep(3)
        answer = cluster.ask("create", path="/large/new")
        return not answer["ok"], f"the drain {'succeeded' if is_drained else short(said)}, and a create got {answer}"


main(scenario)
