"""A volume that has 448 partitions, even empty ones, must not get `no_space` on one shard while
three others are empty.

CONTROL=1 gives it 100 partitions.
"""

import time

from harness.case import CONTROL, main, say, within
from harness.cluster import ONE_OF_EACH, Launched
from harness.load import long_names

LIMIT, PARTITIONS, PATIENCE = 128, 100 if CONTROL else 448, 60


def scenario():
    with Launched(*ONE_OF_EACH, "--shards", "4", settings=dict(memory_limit_mib=LIMIT)) as cluster:
        ask = cluster.client(timeout=20)
        ask.mkdirs("/v/queue"), ask.mkdirs("/v/new")
        cluster.spread("/v/queue", PARTITIONS - 1)
        for batch in range(70):  # 2.5 MiB each, and 170 MiB in all, of the 512 that the cluster has.
            paths = long_names(f"/v/new/{batch * 37 % 70:02}", 7500)
            if not within(PATIENCE, lambda: cluster.load(paths, must=False), pause=2):
                sizes = cluster.shard_sizes()
                say(cluster.run("status")[-900:])
                error = ask("create", path="/v/new/f").get("error", "ok")
                return True, (
                    f"imports were refused for {PATIENCE} s, and a create gives {error}; the shards hold "
                    f"{', '.join(sizes)} of {LIMIT} MiB each"
                )
            time.sleep(0.3)
        return False, "the volume grew to 170 MiB"


main(scenario)
