"""Under `gridlog up`, `shard add` needs no addresses (sharding.md). It demands that of `up --zones 3`. With CONTROL=1
there are no zones.
"""

from harness.case import CONTROL, main, short
from harness.cluster import Launched


def scenario():
    with Launched("--lanes", 1, *([] if CONTROL else ["--zones", 3])) as cluster:
        is_done, said = cluster.outcome("shard", "add", "--timeout", 30)
        return not is_done, short(said)


main(scenario)
