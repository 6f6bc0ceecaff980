"""An operator adds a shard to a healing cluster, and starts its three machines one after another, 20 s apart.

The shard is empty, so it holds up no trimming, and no replica has been absent for 5 minutes. The healer must leave it
alone, and `shard add` must succeed. With CONTROL=1 the machines start together.
"""

import subprocess
import time

from harness.case import CONTROL, main, say, short, wait_for
from harness.layouts import small, troubles, zoned


def scenario():
    with small("--spares", 1, hosts=zoned(3, 3, 3)) as cluster:
        cluster.start_all()
        sites = [it for zone in (1, 2, 3) for it in ("--address", f"127.0.{zone}.9:7400@z{zone}")]
        order = cluster.spawn("shard", "add", *sites, "--timeout", 90, stderr=subprocess.PIPE)
        of_shard = lambda: [name for name, it in cluster.nodes().items() if it["shard"] == 1]
        added = wait_for(20, of_shard, "the shard was not added")
        for name in added:
            cluster.start(name)
            time.sleep(0 if CONTROL else 20)
        said = short(order.communicate()[1])
        say(
            troubles(cluster),
            *(line for it in cluster.named("leader") for line in cluster.log(it).splitlines(True) if "healing" in line),
        )
        left = of_shard()
        return left != added or order.returncode != 0, (
            f"the shard was added as {added} and is now {left}; {cluster.run('healing')} "
            f"`shard add` exited {order.returncode}: {said[-90:]}"
        )


main(scenario)
