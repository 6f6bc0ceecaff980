"""A shard that is too full must take writes again once a shard has been added and volumes moved.

A shard of 10 volumes holds 130% of its limit, here because the limit was lowered. CONTROL=1 makes
it 110%.
"""

import os
import re
import time

from harness.case import CONTROL, main, short, wait_for, within
from harness.cluster import Launched


def scenario():
    cluster = Launched("--replicas", "2", "--lanes", "1", "--unbatchers", "0")
    volumes = [f"v{n}" for n in range(10)]
    for volume in volumes:
        listing = "".join(f"f 1 644 0 1 {os.urandom(90).hex()}\0" for _ in range(22_000))
        cluster.run("import", "-", "--into", "/" + volume, input=listing)
    cluster.down()
    cluster.tune(memory_limit_mib=48 if CONTROL else 40)
    cluster.up()
    wait_for(15, lambda: "no_space" in cluster.attempt("health").stdout, "the shard is not full")
    full = re.search(r"\d+%", cluster.attempt("health").stdout).group()

    shard = cluster.run("shard", "add").strip()
    rebalance = cluster.attempt("shard", "rebalance")
    moved = (
        sum(cluster.attempt("volume", "move", volume, shard).returncode == 0 for volume in volumes[:3])
        if rebalance.returncode
        else 0
    )
    if within(20, lambda: time.sleep(1) or cluster.ask("create", path=f"/v0/{os.urandom(4).hex()}")["ok"]):
        return False, f"a shard at {full} of its limit takes writes again"
    return True, (
        f"a shard at {full} of its limit stays full; {moved} of 3 volumes could be moved, and rebalance says: "
        f"{short(rebalance.stderr)}"
    )


main(scenario)
