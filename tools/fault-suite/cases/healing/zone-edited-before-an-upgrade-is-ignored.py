"""An edited `zone` "is logged as soon as a leader node that has started with the new file leads" (docs/changing.md).

Under 0.2.0 the operator corrects `north` to `east`, and restarts the nodes. The cluster is then upgraded. `east` has
two acceptors of three, so it must not be called safe to stop. With CONTROL=1 no node of 0.2.0 starts with the edit.
"""

from harness.case import CONTROL, main, need, wait_for, within
from harness.releases import FORMAT_4, NEW, Stopped


def scenario():
    with Stopped("--unbatchers 0", hosts=["127.0.1.1 east", "127.0.1.2 west", "127.0.1.3 north"]) as cluster:
        cluster.start_all()
        cluster.run("settings", "set", "session-ttl", "5m")
        cluster.wait_until_well()
        text = open(cluster.config).read()
        with open(cluster.config, "w") as file:
            file.write(text.replace('zone = "north"', 'zone = "east"'))
        for program in [NEW] if CONTROL else [FORMAT_4, NEW]:
            cluster.program = program
            cluster.install(program, *cluster.members)
            wait_for(30, cluster.is_whole, "the cluster did not start again")
        need(cluster.give(NEW, "upgrade", "finish")[0], "the upgrade did not finish")
        within(8, lambda: all(it["zone"] != "north" for it in cluster.nodes().values()) and cluster.is_whole())
        is_safe, said = cluster.give(NEW, "health", "--may-stop", "east")
        return is_safe, f"{said} `health` says: {cluster.give(NEW, 'health')[1][:100]}"


main(scenario)
