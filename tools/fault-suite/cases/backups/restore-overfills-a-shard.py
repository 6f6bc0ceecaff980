"""A restored cluster must take writes if it has the layout and the memory of the original.

A cluster that `shard rebalance` has evened out is restored with the same layout and the same memory
limit.

Its eight volumes were all dealt to shard 0 at first. With CONTROL=1, four were dealt to each shard.
"""

import os
import time

from harness.case import CONTROL, main, short, wait_for, within
from harness.cluster import Launched, tune
from harness.programs import site


def sizes(cluster):
    time.sleep(4)
    return " and ".join(cluster.shard_sizes())


def scenario():
    old = Launched("--shards", "2", "--replicas", "2", "--lanes", "1", "--unbatchers", "0", name="old")
    for n in range(40):
        old.run("mkdir", f"/v{n}")
    rows = [line.split() for line in old.run("volume", "list").splitlines()[1:]]
    first, second = [[row[0] for row in rows if row[1] == shard] for shard in "01"]
    volumes = first[:4] + (second[:4] if CONTROL else first[4:8])
    for volume in volumes:
        old.run(
            "import",
            "-",
            "--into",
            "/" + volume,
            input="".join(f"f 1 644 0 1 {os.urandom(90).hex()}\0" for _ in range(30_000)),
        )
    old.run("shard", "rebalance")
    old.down()
    old.tune(memory_limit_mib=40)
    old.up()
    before = sizes(old)
    wait_for(10, lambda: old.attempt("health").returncode == 0, f"the original is not well, with {before}")
    old.run("backup", "--to", site.path("backup"))
    old.down()

    site.restore(site.path("backup"), "new", "--lanes", "1")
    tune(site.path("new", "cluster.toml"), memory_limit_mib=40)
    new = Launched(name="new")
    after = sizes(new)

    def refused():
        return sum(not new.ask("create", path=f"/{volume}/{os.urandom(4).hex()}")["ok"] for volume in volumes)

    line = f"at a limit of 40 MiB the shards held {before}, and hold {after} once restored"
    if not refused():
        return False, line

    # The remedy that `gridlog health` gives.
    new.run("shard", "add")
    rebalance = new.attempt("shard", "rebalance")
    within(30, lambda: time.sleep(2) or not refused())
    return True, (
        f"{line}; 30 s after shard add and shard rebalance, {refused()} of 8 volumes refuse writes; rebalance "
        f"exits {rebalance.returncode}: {short(rebalance.stderr)}"
    )


main(scenario)
