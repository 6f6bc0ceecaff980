"""A node of this release must not open a format 3 folder while a node of that format runs and can be reached.

A cluster of that format has had two of its three machines replaced, and `seeds` is up to date. The
operator then upgrades the machine that is left, as if the upgrade were a rolling one. Its nodes must exit and change
nothing, so that the old program starts on their folders again.

FORMAT=4 does the same with release 0.2.0. CONTROL=1 replaces no machine.
"""

import os
import time

from harness.case import CONTROL, main, need, short, wait_for
from harness.cluster import THREE_HOSTS, Hosts
from harness.programs import PROGRAM
from harness.releases import FORMAT_3, FORMAT_4

OLD, NEW = FORMAT_4 if os.environ.get("FORMAT") == "4" else FORMAT_3, PROGRAM
KEPT, SUCCESSORS = THREE_HOSTS[0], dict(zip(THREE_HOSTS[1:], ["127.0.1.4", "127.0.1.5"]))


class Site(Hosts):
    program = OLD


def scenario():
    cluster = Site("--lanes", "1")
    cluster.start_all()
    cluster.run("mkdir", "/v")
    for name, node in cluster.members.items():
        if not CONTROL and cluster.host[name] != KEPT:
            address = node["address"].replace(cluster.host[name], SUCCESSORS[cluster.host[name]])
            replace = cluster.spawn("member", "replace", name, "--name", f"new-{name}", "--address", address)
            wait_for(30, lambda: cluster.node(f"new-{name}"), "a node was not added")
            cluster.start(f"new-{name}")
            need(replace.wait(60) == 0, f"{name} was not replaced")
            cluster.stop(name)
    seeds = [node["address"] for node in cluster.nodes().values()]
    text = "".join(line for line in open(cluster.config) if not line.startswith("seeds"))
    open(cluster.config, "w").write(f"seeds = {seeds}\n{text}")

    names = [name for name, host in cluster.host.items() if host == KEPT]
    running = {}
    cluster.stop(*names)
    for program in (NEW, OLD):
        cluster.program = program
        cluster.start(*names, after_reboot=False)
        time.sleep(8)
        running[program] = sum(map(cluster.is_running, names))
        said = cluster.last_words(names[0])
        cluster.stop(*names)
    return running[OLD] < len(names), (
        f"of {len(names)} nodes, {running[NEW]} ran with the new program, "
        f"and {running[OLD]} with the old one afterwards"
        + (f": {short(said)}" if running[OLD] < len(names) else "")
    )


main(scenario)
