"""A replica dies, and so does its successor before it has copied the shard. Their zone has a second, sound spare.

That spare must come to serve the shard. The first successor's disk is too small, so it cannot finish before it dies.
With CONTROL=1 it has room, and has finished when it dies.
"""

from harness.case import CONTROL, main, need, wait_for, within
from harness.layouts import in_zone, small, zoned


def scenario():
    with small("--spares", 2, hosts=zoned(4, 4, 4), settings={"journal_floor_kib": 256, "trim_slack_s": 1}) as cluster:
        zone = in_zone(cluster, "z1")
        old, first, second = (it for stem in ("replica", "spare") for it in cluster.named(stem) if it in zone)
        cluster.small_disk(cluster.folders[first], 256 if CONTROL else 4)
        cluster.start_all()
        cluster.run("healing", "on", "--absence", 2, "--rebuild-after", 4)
        cluster.fill("/v", 300_000)
        cluster.kill(second, old)
        wait_for(60, lambda: cluster.node(first).get("shard") == 0, "the replica got no successor")
        need(bool(within(15, lambda: old not in cluster.nodes(), pause=1)) == CONTROL, "the copy ended otherwise")
        cluster.kill(first)
        cluster.start(second)
        serves = cluster.serve(second, seconds=40)
        return not serves, f"the second spare {'serves' if serves else 'did not serve in 40 s'}"


main(scenario)
