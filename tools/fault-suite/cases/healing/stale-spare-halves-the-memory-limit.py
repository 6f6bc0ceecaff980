"""A spare host has two blank nodes, one for each shard. No `memory_limit_mib` is set. Its zone loses a replica of each.

A successor's memory limit "must be within 2% of its shard's, or above it", and a host's replicas must fit in it
together. With CONTROL=1 the second blank node is on a host of its own.
"""

import re
import urllib.request

from harness import network
from harness.case import CONTROL, main, need, wait_for, within
from harness.cluster import Hosts


def limit_mib(cluster, name):
    page = urllib.request.urlopen(f"http://{cluster.node(name)['http']}/metrics").read().decode()
    return int(float(re.search(r"^gridlog_\w*limit_bytes\S* (\S+)", page, re.M)[1])) >> 20


def scenario():
    # Loopback addresses would all count as one machine.
    hosts = [f"10.0.{zone}.{host} z{zone}" for zone in (1, 2, 3) for host in (1, 2, 3)]
    for line in [*hosts, "10.0.1.4"]:
        network.address("add", line.split()[0])
    with Hosts("--shards", 2, "--lanes", 1, "--unbatchers", 0, "--spares", 1, hosts=hosts) as cluster:
        cluster.start_all()
        cluster.run("healing", "on", "--absence", 2, "--rebuild-after", 4)
        order = cluster.spawn("member", "add-spare", "--host", "10.0.1.4" if CONTROL else "10.0.1.3", "--zone", "z1")
        cluster.start(*wait_for(10, lambda: set(cluster.nodes()) - set(cluster.members), "no spare was added"))
        need(order.wait(30) == 0, "`add-spare` failed")
        old = [it for it in cluster.named("replica") if cluster.members[it]["zone"] == "z1"]
        before = limit_mib(cluster, old[0])
        cluster.kill(*old)
        within(20, lambda: (nodes := cluster.nodes()) and not set(old) & set(nodes))
        successors = [name for name, it in cluster.nodes().items() if "spare" in name and it.get("replica")]
        after = [limit_mib(cluster, name) for name in successors]
        return min(after) < 0.98 * before, f"the dead replicas had {before} MiB, and their successors have {after}"


main(scenario)
