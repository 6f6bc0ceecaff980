"""A node is a replica and also one of the two leaders. It is away for longer than `--rebuild-after`, and returns.

The healer may replace its replica. It must not leave the cluster with one leader, which an operator may do only with
--force. So the cluster must serve when the other leader is then lost. With CONTROL=1 the two roles are two nodes.
"""

from harness.case import CONTROL, main, need, within
from harness.layouts import serves, small, zoned


def scenario():
    with small("--spares", 1, "--leaders", 1, hosts=zoned(3, 3, 3)) as cluster:
        cluster.start_all()
        zone = next(it for it in ("z1", "z2") if it != cluster.members["leader-0"]["zone"])
        added = []
        for port, roles in enumerate(["replica", "leader"] if CONTROL else ["replica,leader"]):
            place = ["--address", f"127.0.{zone[1]}.9:{7400 + 2 * port}", "--zone", zone]
            added.append(cluster.run("member", "add", roles, *place, "--no-wait").strip())
        cluster.start(*added)
        need(cluster.serve(added[0]), "the new replica does not serve")
        cluster.run("healing", "on", "--absence", 2, "--rebuild-after", 4)
        cluster.kill(*added)
        within(30, lambda: (nodes := cluster.nodes()) and added[0] not in nodes)
        cluster.start(*added)
        leaders = [name for name, it in cluster.nodes().items() if "leader" in it["roles"]]
        is_well = within(10, cluster.is_well)
        cluster.kill("leader-0")
        is_served = serves(cluster, 15)
        return not is_served, (
            f"the leaders were then {leaders}, "
            f"and `health` said that {'all' if is_well else 'not all'} was well; without "
            f"leader-0 the cluster {'served' if is_served else 'served nothing for 15 s'}"
        )


main(scenario)
