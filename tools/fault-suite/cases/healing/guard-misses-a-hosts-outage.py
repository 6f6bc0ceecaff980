"""Guards compare all the losses that a layout survives.

In three zones, any host may be lost. Two leader nodes are replaced by new ones on the host of the third, without
`--force`. Unless that is refused, the cluster must still serve without that host. CONTROL=1 replaces each in place.
"""

from harness.case import CONTROL, main
from harness.layouts import add, on_hosts, serves, small, zoned


def scenario():
    with small("--leaders", 3, hosts=zoned(1, 1, 1)) as cluster:
        cluster.start_all()
        kept, *others = cluster.named("leader")
        for number, old in enumerate(others):
            add(cluster, "leader", cluster.host[old if CONTROL else kept], 7600 + 2 * number)
            is_made, said = cluster.outcome("member", "remove", old)
            if not is_made:
                return False, said
        cluster.kill(*on_hosts(cluster, cluster.host[kept]))
        works = serves(cluster)
        return not works, f"no step needed --force, and without {cluster.host[kept]} the cluster serves: {works}"


main(scenario)
