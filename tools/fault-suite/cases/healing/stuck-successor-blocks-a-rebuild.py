"""A replica dies, and its successor's disk is too small for the shard's checkpoint. Later a replica of another zone
dies.

The log can then not be trimmed, and that zone has a sound blank node. It demands a successor "at once", or at least
that `health` shows `healing_blocked`. With CONTROL=1 the first successor's disk has room.
"""

import time

from harness.case import CONTROL, main, say, wait_for, within
from harness.layouts import small, troubles, zoned


def scenario():
    with small("--spares", 1, hosts=zoned(3, 3, 3), settings={"journal_floor_kib": 256, "trim_slack_s": 1}) as cluster:
        (old, spare), (second, sound) = (
            [
                next(it for it in cluster.named(stem) if cluster.members[it]["zone"] == zone)
                for stem in ("replica", "spare")
            ]
            for zone in ("z1", "z2")
        )
        cluster.small_disk(cluster.folders[spare], 256 if CONTROL else 4)
        cluster.start_all()
        cluster.run("healing", "on", "--absence", 2, "--rebuild-after", 4)
        cluster.run("mkdir", "/v")
        cluster.fill("/v", 300_000)
        time.sleep(5)
        cluster.kill(old)
        wait_for(30, lambda: cluster.node(spare).get("shard") == 0, "the replica got no successor")
        serves = cluster.serve(spare, seconds=15)
        cluster.kill(second)
        is_rebuilt = within(40, lambda: cluster.node(sound).get("shard") == 0, pause=1)
        say(troubles(cluster), cluster.node(spare).get("waiting"), cluster.log(spare)[-1200:])
        status, kinds = cluster.health()
        return not is_rebuilt, (
            f"the first successor {'serves' if serves else 'never served'}; {second} got {'a' if is_rebuilt else 'no'} "
            f"successor in 40 s; `health` shows {kinds}"
        )


main(scenario)
