"""Two healthy machines of three must serve.

The layout is that of docs/deploying.md, or with SERVERS=1 that of `--servers 3`. db3 is cut off until the healer has
shrunk the grid, which takes 10 to 13 s. It then returns as db2 loses power. Requests must be served within 40 s. With
CONTROL=1 healing is off.
"""

import os
import time

from estate import Estate

from harness.case import CONTROL, main, need, say, short, wait_for
from harness.layouts import seats, serves, troubles


def scenario():
    layout = ["--servers", 3, "--cores", 4] if os.environ.get("SERVERS") else []
    with Estate(["east", "west", "north"], "--lanes", 1, *layout, machines=3) as cluster:
        cluster.deploy()
        if CONTROL:
            cluster.run("healing", "off")
        cluster.unplug(3)
        time.sleep(15) if CONTROL else wait_for(40, lambda: len(seats(cluster)) == 2, "the grid did not shrink")
        need(serves(cluster), "two machines do not serve")
        cluster.plug(3)
        cluster.power_off(2)
        if serves(cluster, 40):
            return False, "db1 and db3 serve"
        say(troubles(cluster))
        for order in (
            ["vouch", *[it for it in cluster.names_on(1) + cluster.names_on(3) if "acceptor" in it]],
            ["grid", "reshape", "3x1", "--force"],
        ):
            say(*order, "said:", short(cluster.do(*order, seconds=20).said))
        if serves(cluster, 5):
            return True, "nothing was served for 40 s, until an operator stepped in"
        up = sum(it["up"] for it in cluster.nodes().values())
        return (
            True,
            f"{up} nodes on two machines are up, and serve nothing after 40 s, nor after `vouch` and `grid reshape`",
        )


main(scenario)
