"""A shard has two replicas, which is no more than the write quorum, and one of them is down.

The log must still be trimmed, since it otherwise fills the acceptors' disks and stops all writes.
CONTROL=1 has three replicas.
"""

from harness.case import CONTROL, main, within
from harness.cluster import THREE_HOSTS
from harness.layouts import seats, small


def scenario():
    with small("--replicas", 2 + CONTROL, hosts=THREE_HOSTS, settings={"trim_slack_s": 1}) as cluster:
        cluster.start_all()
        down, alive = cluster.named("replica")[:2]
        cluster.kill(down)
        cluster.fill("/v", 20_000)
        slot = max(cluster.part(it, "acceptor")["watermark"] for it in seats(cluster))

        def is_trimmed():
            cluster.run("mkdir", "-p", "/w")
            return any(cluster.part(it, "acceptor")["trimmed"] >= slot for it in seats(cluster))

        trims = within(20, is_trimmed, pause=0.5)
        return not trims, f"with {alive} serving, the log {'was' if trims else 'was not'} trimmed through slot {slot}"


main(scenario)
