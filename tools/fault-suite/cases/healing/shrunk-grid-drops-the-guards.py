"""While the healer has shrunk a grid to 2 x 1, a change that adds a single point of failure must still need --force.

Three hosts are in three zones, and an acceptor is down. The operator removes a replica of three, and a leader of two.
Both are refused on the whole cluster. The acceptor then returns, and the grid grows. CONTROL=1 gives the orders
before it is down.
"""

from harness.case import CONTROL, main, say, wait_for, within
from harness.cluster import Hosts


def scenario():
    hosts = [f"127.0.1.{zone} z{zone}" for zone in (1, 2, 3)]
    with Hosts(
        "--lanes", 1, "--unbatchers", 0, "--leaders", 2, hosts=hosts, settings={"memory_limit_mib": 256}
    ) as cluster:
        cluster.start_all()
        acceptor = cluster.named("acceptor")[2]

        def has_rows(count):
            return [len(it) for it in cluster.status().get("grid", {}).get("columns", [])] == [count]

        if not CONTROL:
            cluster.kill(acceptor)
            wait_for(60, lambda: has_rows(2), "the grid did not shrink")
        standby = next(it for it in cluster.named("leader") if it != cluster.leader())
        outcomes = {name: cluster.outcome("member", "remove", name) for name in ("replica-0-2", standby)}
        say(outcomes)
        if not CONTROL:
            cluster.start(acceptor)
            wait_for(60, lambda: has_rows(3), "the grid did not grow")
        within(10, cluster.is_well)
        removed = [name for name, (is_done, _) in outcomes.items() if is_done]
        return bool(removed), f"with no --force it removed {removed}; in the end `health` says {cluster.health()}"


main(scenario)
