"""A spare that is made a replica must use huge pages, as every other large replica does.

A replica's host is drained, so a spare takes its place. The kernel's flag is read for each replica, with how much of
its memory is in huge pages after 300,000 files.

CONTROL=1 then stops and starts that node.
"""

import re

from harness.case import CONTROL, main, need, wait_for
from harness.cluster import Hosts

HOSTS = [f"127.0.{zone}.{number} z{zone}" for zone in (1, 2, 3) for number in (1, 2)]


def scenario():
    with Hosts(
        "--spares", 1, "--lanes", 1, "--unbatchers", 0, hosts=HOSTS, settings={"memory_limit_mib": 2048}
    ) as cluster:
        cluster.start_all()
        first = cluster.named("replica")
        cluster.run("member", "drain", "--host", cluster.host[first[0]], "--force")
        replicas = [name for name, it in cluster.nodes().items() if it.get("replica")]
        [new] = need(set(replicas) - set(first), "no spare became a replica")
        if CONTROL:
            cluster.stop(new)
            cluster.start(new)
        need(cluster.serve(*replicas), "the replicas do not serve")
        cluster.fill("/acme", 300_000)
        wait_for(30, lambda: cluster.attempt("verify").returncode == 0, "the replicas differ")

        def pages(name):
            text = "".join(open(f"/proc/{cluster.running[name].pid}/{it}").read() for it in ("status", "smaps_rollup"))
            return tuple(int(re.search(rf"{it}:\s+(\d+)", text)[1]) for it in ("THP_enabled", "AnonHugePages"))

        found = {name: pages(name) for name in replicas}
        need(all(found[name][0] for name in replicas if name != new), f"no replica has huge pages: {found}")
        return not found[new][0], f"allowed, and KiB in huge pages: {found}"


main(scenario)
