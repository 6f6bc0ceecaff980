"""`member drain` must not put a replica on a spare that cannot hold its shard, or must say so.

Replicas have a limit of 256 MiB, and the shard has about 100. The spare db4 has a limit of 32 MiB. After the drain of
db3, a create must succeed, unless the drain was refused. With CONTROL=1 the spare has 256 MiB too.
"""

import time

from estate import Estate, name_of

from harness.case import CONTROL, main, need, say, short, wait_for
from harness.cluster import tune


def scenario():
    with Estate(
        ["east", "west", "north"],
        "--lanes",
        1,
        "--leaders",
        3,
        "--proxies",
        3,
        "--batchers",
        3,
        "--unbatchers",
        3,
        machines=4,
    ) as cluster:
        cluster.deploy()
        cluster.fill("/acme", 1_000_000)
        cluster.begin("member", "add-spare", "--host", name_of(4), "--zone", "north")
        wait_for(30, lambda: "waiting for" in cluster.order_said(), "no spare was added")
        cluster.copy_files(4)
        tune(cluster.etc(4) / "cluster.toml", memory_limit_mib=256 if CONTROL else 32)
        cluster.boot(4)
        need(cluster.end_order() == 0, short(cluster.order_said()))
        need(cluster.once("create", path="/acme/before", timeout=10)["ok"], "the volume was full already")
        drain = cluster.do("member", "drain", "--host", name_of(3))
        say(drain.said)
        if drain.returncode != 0:
            return False, f"the drain was refused: {short(drain.said)}"
        cluster.copy_everywhere("certs/ca.pem")
        time.sleep(5)
        answer = cluster.once("create", path="/acme/after", timeout=10)
        say(cluster.do("health").said)
        return not answer["ok"], f"the drain exited 0, and a create then gave {answer.get('error', 'ok')}"


main(scenario)
