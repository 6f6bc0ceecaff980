"""The cluster of docs/deploying.md is in three zones, so by the README and docs/healing.md it must serve through
the loss of a zone and then of one more node.

db3 loses power. Once the healer has acted, one more acceptor is frozen. Requests must be served within 40 s. With
SPARES=1 each zone also has a spare host, as docs/going-live.md advises. With CONTROL=1 it has two working hosts too.
"""

import os
import signal
import time

from estate import Estate

from harness.case import CONTROL, main, need, say, wait_for
from harness.layouts import seats, serves, troubles


def scenario():
    zones = ["east", "west", "north"] * (3 if CONTROL else 2 if os.environ.get("SPARES") else 1)
    with Estate(zones, "--lanes", 1, *(["--spares", 1] if len(zones) > 3 else []), machines=len(zones)) as cluster:
        say(cluster.init_said)
        cluster.deploy()
        say(cluster.do("healing").said)
        before = len(seats(cluster))
        cluster.power_off(*range(3, len(zones) + 1, 3))
        wait_for(40, lambda: 0 < len(seats(cluster)) < before, "the grid did not shrink")
        need(serves(cluster), "two zones do not serve")
        time.sleep(2)
        victim = seats(cluster)[0]
        os.kill(cluster.node(victim)["pid"], signal.SIGSTOP)
        if serves(cluster, 40):
            return False, f"it serves without a zone and {victim}"
        say(troubles(cluster))
        return True, f"healing is on, and nothing is served without a zone and {victim}"


main(scenario)
