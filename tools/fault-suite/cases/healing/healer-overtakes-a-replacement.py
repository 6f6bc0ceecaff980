"""`member replace --host` must replace a dead machine, also if installing the new one takes as long as healing does.

The machine has only a replica. The healer rebuilds that on a spare while the command waits for the new machine.

The command must succeed, and leave the shard with three replicas. CONTROL=1 turns healing off.
"""

import subprocess

from harness.case import CONTROL, main, short, wait_for
from harness.cluster import Hosts

HOSTS = [f"127.0.{zone}.{n} z{zone} {role}" for zone in (1, 2, 3) for n, role in ((1, ""), (2, "replica"), (3, ""))]
NEW = "127.0.9.9"


def scenario():
    layout = "--lanes", 1, "--spares", 1, "--grid", "3x1"
    with Hosts(*layout, hosts=HOSTS, settings={"memory_limit_mib": 256}) as cluster:
        cluster.start_all()
        cluster.run("healing", *(["off"] if CONTROL else ["on", "--absence", 2, "--rebuild-after", 5]))
        lost = next(name for name in cluster.named("replica") if cluster.host[name].endswith(".2"))
        order = "member", "replace", "--host", cluster.host[lost], "--with", NEW
        command = cluster.spawn(*order, stderr=subprocess.PIPE)
        wait_for(20, lambda: any("-for-" in name for name in cluster.nodes()), "no twin is added")
        cluster.kill(lost)
        wait_for(60, lambda: CONTROL or lost not in (cluster.nodes() or [lost]), "the healer does nothing")
        cluster.spawn("host", "--host", NEW, "--data", cluster.path("new"))
        said = command.communicate(timeout=60)[1]
        replicas = [name for name, node in cluster.nodes().items() if "replica" in node["roles"]]
        is_replaced = command.returncode == 0 and len(replicas) == 3 and any("-for-" in it for it in replicas)
        return not is_replaced, f"the shard has {replicas}, and the command said: {short(said)}"


main(scenario)
