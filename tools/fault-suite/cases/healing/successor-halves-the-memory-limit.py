"""A spare is added on a host that already runs another shard's replica. No `memory_limit_mib` is set.

A successor's memory limit "must be within 2% of its shard's, or above it". So the healer must not use that spare, or
the limit must hold once it is a replica. With CONTROL=1 the spare is on a host of its own.
"""

import re
import urllib.request

from harness import network
from harness.case import CONTROL, main, need, wait_for, within
from harness.cluster import Hosts
from harness.layouts import troubles


def limit_mib(cluster, name):
    page = urllib.request.urlopen(f"http://{cluster.node(name)['http']}/metrics").read().decode()
    return int(float(re.search(r"^gridlog_\w*limit_bytes\S* (\S+)", page, re.M)[1])) >> 20


def scenario():
    # Loopback addresses would all count as one machine.
    hosts = [f"10.0.{zone}.{host} z{zone}" for zone in (1, 2, 3) for host in (1, 2)]
    for line in [*hosts, "10.0.1.3"]:
        network.address("add", line.split()[0])
    with Hosts("--shards", 2, "--lanes", 1, "--unbatchers", 0, hosts=hosts) as cluster:
        cluster.start_all()
        cluster.run("healing", "on", "--absence", 2, "--rebuild-after", 4)
        old, other = (it for it in cluster.named("replica") if cluster.members[it]["zone"] == "z1")
        need(cluster.host[old] != cluster.host[other], "the zone's replicas are on one host")
        before = limit_mib(cluster, old)
        order = cluster.spawn(
            "member", "add-spare", "--host", "10.0.1.3" if CONTROL else cluster.host[other], "--zone", "z1"
        )
        added = wait_for(10, lambda: sorted(set(cluster.nodes()) - set(cluster.members)), "no spare was added")
        cluster.start(*added)
        need(order.wait(30) == 0, "`add-spare` failed")
        cluster.kill(old)
        if not within(20, lambda: (nodes := cluster.nodes()) and old not in nodes):
            return False, f"the spare was not used: {troubles(cluster)}"
        after = limit_mib(cluster, added[1])
        return after < 0.98 * before, (
            f"{old} had a limit of {before} MiB, and its successor has {after}; "
            f"{other} beside it has {limit_mib(cluster, other)}"
        )


main(scenario)
