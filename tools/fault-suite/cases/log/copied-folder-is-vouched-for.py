"""A plain `gridlog vouch` must not count for a copy of a folder, since the original could be vouched for too.

The power fails, the first host's folders are copied to a new machine, and the third host stays down. After plain words
for the other two, the cluster must wait, and `vouch` must say to delete the original. With `--only-copy` it must serve.
After another power cut the folder is no longer a copy, so plain words must count. With CONTROL=1 the folders are only
renamed, and the first words must count.
"""

import os
import shutil

from harness.case import CONTROL, main, wait_for
from harness.cluster import THREE_HOSTS, Hosts
from harness.layouts import on_host, serves


def scenario():
    with Hosts(*"--batchers 3 --leaders 3 --proxies 3 --unbatchers 0 --lanes 1".split()) as cluster:
        first, second, _ = (on_host(cluster, host) for host in THREE_HOSTS)
        acceptors = cluster.named("acceptor")[:2]

        def start_and_vouch():
            cluster.start(*first, *second)
            wait_for(20, lambda: all(cluster.part(it, "acceptor") for it in acceptors), "the acceptors did not start")
            return cluster.attempt("vouch", *acceptors).stderr

        cluster.start_all()
        cluster.stop(*cluster.members)
        for name in first:
            original, cluster.folders[name] = cluster.folders[name], f"{cluster.folders[name]}.new"
            (os.rename if CONTROL else shutil.copytree)(original, cluster.folders[name])
        is_warned = "delete the original" in start_and_vouch()
        if (is_warned, serves(cluster, 20 if CONTROL else 4)) != (not CONTROL, bool(CONTROL)):
            return True, f"the first words {'did not count' if CONTROL else 'counted, or came with no advice'}"

        cluster.run("vouch", "--only-copy", acceptors[0])
        if not serves(cluster, 20):
            return True, "`vouch --only-copy` did not count"
        cluster.start(*set(cluster.members) - set(cluster.running))
        wait_for(60, cluster.is_well, "the cluster did not recover")
        wait_for(10, lambda: not any(cluster.part(it, "acceptor")["has_partners"] for it in acceptors), "partners stay")
        cluster.stop(*cluster.members)
        start_and_vouch()
        is_served = serves(cluster, 20)
        return not is_served, f"after a vote there, plain words {'counted' if is_served else 'did not count'}"


main(scenario)
