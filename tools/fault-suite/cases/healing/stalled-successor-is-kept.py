"""A replica dies. Its successor answers, but never finishes its copy, since its host gets no large packets.

The zone's other spare must take its place. With CONTROL=1 the first successor is sound.
"""

import time

from harness.case import CONTROL, main, wait_for, within
from harness.layouts import in_zone, small, troubles, zoned
from harness.network import firewall


def scenario():
    settings = {"journal_floor_kib": 256, "trim_slack_s": 1}
    with small("--spares", 2, hosts=zoned(3, 3, 3), settings=settings) as cluster:
        old = next(it for it in in_zone(cluster, "z1") if it.startswith("replica"))
        first = next(it for it in in_zone(cluster, "z1") if it.startswith("spare"))
        cluster.start_all()
        cluster.run("mkdir", "/v")
        cluster.fill("/v", 50_000)
        cluster.run("healing", "on", "--absence", 2, "--rebuild-after", 4)
        time.sleep(3)
        if not CONTROL:
            firewall(f"ip daddr {cluster.host[first]} meta length gt 4000 drop")
        cluster.kill(old)
        wait_for(30, lambda: cluster.node(first).get("shard") == 0, f"{first} did not become the successor")
        is_replaced = within(40, lambda: (nodes := cluster.nodes()) and old not in nodes, pause=0.5)
        return not is_replaced, f"{old} {'was' if is_replaced else 'was not'} replaced: {troubles(cluster)}"


main(scenario)
