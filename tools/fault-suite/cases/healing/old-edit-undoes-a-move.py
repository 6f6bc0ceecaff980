"""The manual says: "An edit to a `[[node]]` applies once ..., so an old file undoes no `member move`"
(docs/changing.md).

The third machine stands in `east`, with the first. An edit of the file puts it in `north` by mistake, and is logged.
The operator takes that back with `member move --zone east`. After the next restart it must still be in `east`.

CONTROL=1 restarts the nodes once more before the moves.
"""

from harness.case import CONTROL, main, short, wait_for, within
from harness.layouts import on_host, small

HOSTS = ["127.0.1.1 east", "127.0.1.2 west", "127.0.1.3 east"]


def scenario():
    with small(hosts=HOSTS) as cluster:

        def zones():
            return {it["zone"] for it in cluster.nodes().values()}

        def restart():
            cluster.stop(*cluster.members)
            cluster.start(*cluster.members)
            wait_for(30, cluster.is_whole, "the cluster did not start again")

        cluster.start_all(ready=cluster.is_whole)
        cluster.run("settings", "set", "session-ttl", "5m")
        nodes = open(cluster.config).read().split("[[node]]")
        with open(cluster.config, "w") as file:
            file.write("[[node]]".join(it.replace('"east"', '"north"') if "127.0.1.3:" in it else it for it in nodes))
        restart()
        wait_for(20, lambda: "north" in zones() and cluster.is_whole(), "the edit was not logged")
        if CONTROL:
            restart()
        for name in on_host(cluster, "127.0.1.3"):
            cluster.run("member", "move", name, "--zone", "east", "--force")
        wait_for(20, lambda: "north" not in zones() and cluster.is_whole(), "the moves were not made")
        restart()
        is_undone = within(8, lambda: "north" in zones() and cluster.is_whole())
        said = short(cluster.attempt("health", "--may-stop", "east").stdout)
        return bool(is_undone), f"the zones are {sorted(zones())}, and `--may-stop east` says: {said}"


main(scenario)
