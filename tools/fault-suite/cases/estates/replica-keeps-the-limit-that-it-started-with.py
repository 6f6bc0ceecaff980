"""The replicas on a machine must share 70% of its memory, as they are now and not as they were at a start.

No `memory_limit_mib` is set. Each machine has 512 MiB, so a replica that is alone has a limit of 256. The shard is a
third full. `member replace` puts a new replica on db3 in the place of db3's own. A create must then succeed. With
SHARD=1 a second shard is added on the three machines instead, and db3 is later restarted, which `--may-stop` allows. If
all was well before that restart, a create must succeed after it. With CONTROL=1 the new replicas are on other machines.
"""

import os
import re
import time

from estate import Estate, name_of

from harness.case import CONTROL, main, need, say, short, wait_for


def limits(cluster):
    names = [name for name, it in cluster.nodes().items() if "replica" in it["roles"]]
    pattern = r"^gridlog_\w*limit_bytes\S* (\S+)"
    return {it: int(float(re.search(pattern, cluster.page(it), re.M)[1])) >> 20 for it in names}


def scenario():
    with Estate(["east", "west", "north"], "--lanes", 1, machines=6, settings={"memory_limit_mib": None}) as cluster:
        cluster.memory_mib = 512
        cluster.deploy()
        cluster.fill("/acme", 1_400_000)
        wait_for(20, cluster.is_well, "it is not well")
        need(set(limits(cluster).values()) == {256}, f"the limits are {limits(cluster)}")
        if os.environ.get("SHARD"):
            new = [4, 5, 6] if CONTROL else [1, 2, 3]
            sites = [f"--address={name_of(n)}:7440@{zone}" for n, zone in zip(new, ["east", "west", "north"])]
            need(cluster.with_new_machines(new, "shard", "add", *sites) == 0, short(cluster.order_said()))
            wait_for(10, cluster.is_well, "it is not well")
            say(limits(cluster))
            cluster.run("health", "--may-stop", name_of(3))
            cluster.halt(3)
            cluster.boot(3)
            need(cluster.serve("replica-0-2"), "the replica did not return")
        else:
            new = 4 if CONTROL else 3
            cluster.run("certs", "node", "replica-new")
            order = ["member", "replace", "replica-0-2", "--name", "replica-new", "--address", f"{name_of(new)}:7440"]
            need(cluster.with_new_machines([new], *order) == 0, short(cluster.order_said()))
            cluster.copy_everywhere("certs/ca.pem")
        time.sleep(5)
        answer = cluster.once("create", path="/acme/after", timeout=10)
        say(cluster.do("health").said)
        return not answer[
            "ok"
        ], f"a create gave {answer.get('error', 'ok')}, and the limits in MiB are {limits(cluster)}"


main(scenario)
