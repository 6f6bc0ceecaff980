"""A proxy leader that was started with `--listen` is given an address on another host. Such a node runs on where it was.

The two hosts must not be taken for one machine, and the move must be one change of membership. The first host is then
switched off, and the node starts on the second. With CONTROL=1 the node has no `--listen`.
"""

import time

from harness.case import CONTROL, main, say
from harness.cluster import THREE_HOSTS
from harness.layouts import add, on_host, serves, small, troubles


def scenario():
    with small(*"--leaders 3 --proxies 3 --batchers 3".split(), hosts=THREE_HOSTS) as cluster:
        first, second, _ = THREE_HOSTS
        cluster.start_all()
        cluster.flags["moved"] = [] if CONTROL else ["--listen", f"{first}:7500"]
        add(cluster, "proxy", first, 7500, "--name", "moved")
        time.sleep(1)
        before = cluster.status()["epoch"]
        cluster.run("member", "move", "moved", "--address", f"{second}:7500")
        time.sleep(5)
        changes = cluster.status()["epoch"] - before
        during = cluster.health()[1]
        cluster.kill(*on_host(cluster, first), "moved")
        time.sleep(4)
        del cluster.flags["moved"]
        cluster.start("moved")
        time.sleep(4)
        is_served, kinds = serves(cluster), cluster.health()[1]
        say(troubles(cluster))
        return changes > 1 or "copies_in_one_place" in kinds or not is_served, (
            f"the move made {changes} changes in 5 s, and `health` showed {during}; without the first host the cluster "
            f"{'serves' if is_served else 'serves nothing'}, and `health` shows {kinds}"
        )


main(scenario)
