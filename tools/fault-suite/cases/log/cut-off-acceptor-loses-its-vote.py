"""An acceptor that is cut off during two changes of membership must still vote afterwards.

1. acceptor-0-2 is cut off, and the operator changes a logged setting twice. A `member replace` or a
   move of a volume also makes two changes.
2. acceptor-0-0 dies, and the cut heals.

Two acceptors of three are then alive, and neither has ever restarted, so the cluster must serve.
With CONTROL=1 the membership is not changed.
"""

import time

from harness.case import CONTROL, main, need, within
from harness.cluster import Hosts
from harness.network import firewall, heal


def scenario():
    hosts = ("127.0.1.1 acceptor", "127.0.1.2 acceptor", "127.0.1.3 acceptor", "127.0.1.4")
    with Hosts(hosts=hosts) as cluster:
        cluster.start_all(ready=cluster.is_whole)  # `health` warns that one host has every replica.
        need(cluster.once("mkdir", path="/v")["ok"], "no first write")
        away = cluster.host["acceptor-0-2"]
        firewall(f"ip saddr {away} drop", f"ip daddr {away} drop", hook="output")
        time.sleep(2)
        for ttl in [] if CONTROL else ["100s", "110s"]:
            cluster.run("settings", "set", "session-ttl", ttl)
        need(cluster.once("create", path="/v/a")["ok"], "no write with one acceptor cut off")
        cluster.kill("acceptor-0-0")
        heal()
        within(30, lambda: cluster.once("stat", path="/v/a")["ok"])
        read, write = cluster.once("stat", path="/v/a"), cluster.once("create", path="/v/b")
        cluster.show()
        standing = cluster.part("acceptor-0-2", "acceptor").get("standing")
        return not (read["ok"] and write["ok"]), (
            f"after the cut had healed, a read gave {read.get('error', 'its answer')} and a write "
            f"{write.get('error', 'succeeded')}; acceptor-0-2, which never restarted, stands as '{standing}'"
        )


main(scenario)
