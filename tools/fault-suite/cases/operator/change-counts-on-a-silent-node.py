"""A change without --force must not stop the service by counting on nodes that are cut off.

Two unbatchers of three lose their links to the other servers, and the third is removed. ROLE=proxy
and ROLE=leader give the third of that role a new address. With CONTROL=1 only one is cut off.
"""

import os
import time

from harness.case import CONTROL, main, need, short, within
from harness.cluster import A_HOST_FOR_EACH_NODE, Hosts
from harness.network import cut

ROLE = os.environ.get("ROLE", "unbatcher")


def scenario():
    layout = "--lanes 1 --unbatchers 3 --proxies 3 --leaders 3".split()
    with Hosts(*layout, hosts=A_HOST_FOR_EACH_NODE) as cluster:
        cluster.start_all()
        cluster.run("mkdir", "/v")
        last, *others = cluster.named(ROLE)[: 2 if CONTROL else 3]
        cut(cluster, others, [name for name in cluster.members if name not in others])
        time.sleep(12)
        need(within(30, lambda: cluster.makes("create", "/v/f")), "the cluster does not serve with what is left")
        order = ["remove", last] if ROLE == "unbatcher" else ["move", last, "--address", "127.0.3.1:7400"]
        change = cluster.attempt("member", *order, "--timeout", 10)
        time.sleep(2)
        if within(30, lambda: cluster.makes("create", "/v/g")):
            return False, f"member {order[0]} exits {change.returncode}, and the cluster serves"
        return True, f"no write is served after member {order[0]} exits {change.returncode}: {short(change.stderr)}"


main(scenario)
