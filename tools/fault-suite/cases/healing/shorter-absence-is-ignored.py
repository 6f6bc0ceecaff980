"""An operator raises `--absence` for planned work, and sets it back to 10 s afterwards. Then a zone fails.

`gridlog healing` says that healing is on, after 10 s. So the grid must shrink in about 13 s, and the cluster must serve
when a second acceptor's machine reboots a minute after the zone. With CONTROL=1 the absence was never raised.
"""

import time

from harness.case import CONTROL, main, need, now, say, within
from harness.layouts import in_zone, seats, serves, small, troubles, zoned


def scenario():
    with small("--spares", 1, hosts=zoned(3, 3, 3)) as cluster:
        cluster.start_all()
        cluster.run("healing", "on", "--absence", 11 if CONTROL else 7200)
        time.sleep(3)
        said = cluster.run("healing", "on", "--absence", 10)
        need("after 10 s" in said, said)
        time.sleep(3)
        cluster.kill(*in_zone(cluster, "z1"))
        began = now()
        has_shrunk = within(60, lambda: len(seats(cluster)) == 4, pause=0.5)
        took = now() - began
        say(troubles(cluster))
        victim = next(it for it in seats(cluster) if it not in in_zone(cluster, "z1"))
        cluster.kill(victim)
        cluster.start(victim)
        is_served = serves(cluster, 30)
        return not (has_shrunk and is_served), (
            f"{took:.0f} s after the zone's loss the grid had {'' if has_shrunk else 'not '}shrunk; after a reboot of "
            f"{victim} the cluster {'served' if is_served else 'served nothing for 30 s'}"
        )


main(scenario)
