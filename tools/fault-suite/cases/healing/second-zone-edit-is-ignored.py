"""An edited `zone` "is logged as soon as a leader node that has started with the new file leads" (docs/changing.md).

A machine was listed in `north`. The operator corrects that to `south`, and later to `east`, each time with one restart
of every node. `east` then has two of the three acceptors, so `health --may-stop east` must not call it safe to stop.

CONTROL=1 restarts the nodes once more between the two edits.
"""

from harness.case import CONTROL, main, short, wait_for, within
from harness.layouts import small

HOSTS = ["127.0.1.1 east", "127.0.1.2 west", "127.0.1.3 north"]


def scenario():
    with small(hosts=HOSTS) as cluster:

        def zones():
            return {it["zone"] for it in cluster.nodes().values()}

        def edit(old, new):
            cluster.stop(*cluster.members)
            text = open(cluster.config).read()
            with open(cluster.config, "w") as file:
                file.write(text.replace(f'zone = "{old}"', f'zone = "{new}"'))
            cluster.start(*cluster.members)
            wait_for(30, cluster.is_whole, "the cluster did not start again")

        cluster.start_all()
        cluster.run("settings", "set", "session-ttl", "5m")
        wait_for(20, cluster.is_well, "the cluster did not settle")
        edit("north", "south")
        wait_for(20, lambda: "south" in zones() and cluster.is_well(), "the first edit was not logged")
        if CONTROL:
            edit("south", "south")
        edit("south", "east")
        within(10, lambda: "south" not in zones())
        logged, asked = sorted(zones()), cluster.attempt("health", "--may-stop", "east")
        if asked.returncode:
            return False, short(asked.stdout + asked.stderr)
        cluster.stop(*[name for name, host in cluster.host.items() if host != "127.0.1.2"])
        answer = cluster.once("mkdir", path="/v", timeout=5)
        said = f"the zones are {logged}, health said '{short(asked.stdout)}', and a write then got {answer}"
        return not answer["ok"], said


main(scenario)
