"""A zone is lost, and then a replica of a second. `health` says that the log is not trimmed, so the operator adds a
replica.

That is step 2 of "If a zone is lost". The new replica is in the zone of the one that is left. Either trimming must
resume, or `health` must go on saying that it has stopped. With CONTROL=1 the new replica is in the second zone.
"""

import time

from harness.case import CONTROL, main, need, say, wait_for
from harness.layouts import in_zone, seats, small, troubles, zoned

WARNING = "not trimmed"


def scenario():
    with small(hosts=zoned(2, 2, 2), settings={"trim_slack_s": 1}) as cluster:
        cluster.start_all()
        cluster.kill(*in_zone(cluster, "z1"))
        wait_for(30, lambda: len(seats(cluster)) == 4, "the grid did not shrink")
        cluster.kill(*(it for it in in_zone(cluster, "z2") if it.startswith("replica")))
        wait_for(10, lambda: WARNING in troubles(cluster), "`health` does not say that trimming has stopped")
        zone = 2 if CONTROL else 3
        place = ["--address", f"127.0.{zone}.9:7400", "--zone", f"z{zone}"]
        cluster.start(new := cluster.run("member", "add", "replica", *place, "--no-wait").strip())
        need(cluster.serve(new), "the new replica does not serve")
        slot = cluster.part(new, "replica")["applied"]
        time.sleep(40)
        trimmed = max(cluster.part(it, "acceptor").get("trimmed", 0) for it in seats(cluster))
        say(said := troubles(cluster))
        return trimmed < slot and "trim" not in said, (
            f"40 s after {new} served at slot {slot}, the log was trimmed through {trimmed}; `health` "
            f"{'speaks' if 'trim' in said else 'says nothing'} of trimming, and gives {cluster.health()}"
        )


main(scenario)
