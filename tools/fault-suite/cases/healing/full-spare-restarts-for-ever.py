"""A replica dies, and the healer's first choice of a blank node has a disk that another program has filled.

A sound blank node is in the same zone. The successor must serve or fail, and must not restart without end. The shard
must get its third replica, or `health` must say that healing is blocked. With CONTROL=1 the disk has room.
"""

import contextlib
import time

from harness.case import CONTROL, exceeds, main, say, wait_for, within
from harness.layouts import small, troubles, zoned


def scenario():
    with small("--spares", 2, hosts=zoned(4, 4, 4)) as cluster:
        old, spare = (
            next(it for it in cluster.named(stem) if cluster.members[it]["zone"] == "z1")
            for stem in ("replica", "spare")
        )
        cluster.small_disk(cluster.folders[spare], 64)
        cluster.start_all()
        cluster.run("healing", "on", "--absence", 2, "--rebuild-after", 4)
        time.sleep(1)
        with (
            open(f"{cluster.folders[spare]}/another-programs-file", "wb", buffering=0) as file,
            contextlib.suppress(OSError),
        ):
            for _ in range(0 if CONTROL else 20_000):
                file.write(bytes(4096))
        cluster.kill(old)
        wait_for(30, lambda: cluster.node(spare).get("shard") == 0, "the replica got no successor")
        is_rebuilt = within(20, lambda: (nodes := cluster.nodes()) and old not in nodes, pause=1)
        starts = cluster.log(spare).count("started")
        say(troubles(cluster), cluster.log(spare)[-1500:])
        return not is_rebuilt or exceeds(starts, 5), (
            f"{old} was {'' if is_rebuilt else 'not '}replaced in 20 s; {spare} started {starts} times, and logged "
            f"{len(cluster.log(spare)) >> 10} KiB; `health` gives {cluster.health()}"
        )


main(scenario)
