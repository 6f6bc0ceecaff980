"""The log fills while two replicas are down. An acceptor's machine reboots meanwhile, and its seat passes to a spare.

Then every node returns, and the log is trimmed. No acceptor may stay full, and `gridlog health` must say that all is
well. With CONTROL=1 the acceptor keeps its seat.
"""

from harness.case import CONTROL, main, need, say, wait_for, within
from harness.disks import used_mib
from harness.layouts import seats, serves, small, troubles, zoned


def scenario():
    with small("--spares", 1, hosts=zoned(2, 2, 2), settings={"trim_slack_s": 1}) as cluster:
        for name in cluster.named("acceptor"):
            cluster.small_disk(cluster.folders[name], 120)
        cluster.start_all()
        cluster.run("mkdir", "/v")
        replicas, seated = cluster.named("replica")[1:] + cluster.named("spare"), seats(cluster)
        cluster.kill(*replicas)
        for number in range(200):
            cluster.attempt(
                "import", "-", input="".join(f"/v/{number}-{n}-{'x' * 200}\0" for n in range(5000)), seconds=5
            )
            if cluster.full_acceptors():
                break
        victim = min(wait_for(10, lambda: set(seated) & set(cluster.full_acceptors()), "the log did not fill"))
        if not CONTROL:
            cluster.kill(victim)
            wait_for(40, lambda: victim not in seats(cluster), "the seat did not pass")
            cluster.start(victim)
        cluster.start(*replicas)
        need(serves(cluster, 60), "writes did not resume")
        is_well = within(60, cluster.is_well, pause=1)
        say(troubles(cluster), used_mib(cluster.folders[victim]))
        return not is_well, (
            f"{'all is well' if is_well else 'after 60 s'}, with every node up and writes served: `health` gives "
            f"{cluster.health()}, and the full acceptors are {cluster.full_acceptors()}"
        )


main(scenario)
