"""A rolling reboot of three hosts in three zones, done by the book. The first host's reboot takes about 10 s.

It is back, its acceptor votes, `health` says that all is well, and `health --may-stop` exits 0 for the second host.
That host is stopped a second later. The cluster must go on serving. The case times the return to fall in the healer's
last roll call before its verdict. ABSENCE widens that window, which is a tenth of it. With CONTROL=1 the host is back
three calls earlier.
"""

import datetime
import os
import time

from harness.case import CONTROL, main, need, need_luck, say, within
from harness.layouts import on_host, seats, serves, small, troubles, zoned

ABSENCE = float(os.environ.get("ABSENCE", 10))
PERIOD = ABSENCE / 10


def until(moment):
    time.sleep(max(0, moment - time.time()))


def scenario():
    with small(hosts=zoned(1, 1, 1)) as cluster:
        cluster.start_all()
        if ABSENCE != 10:
            cluster.run("healing", "on", "--absence", ABSENCE)
        # A leader node calls the roll as it starts, and then once in each period.
        for name in cluster.named("leader"):
            cluster.stop(name)
            cluster.start(name)
            time.sleep(1)
        time.sleep(2)
        leader = cluster.leader()
        started = [line for line in cluster.log(leader).splitlines() if " started " in line][-1].split()[0]
        began = datetime.datetime.fromisoformat(started).timestamp()
        first = next(cluster.host[it] for it in cluster.named("leader") if it != leader)
        second = next(it for it in set(cluster.host.values()) if it not in (first, cluster.host[leader]))

        last_answered = began + ((time.time() - began) // PERIOD + 2) * PERIOD
        until(last_answered + PERIOD / 2)
        cluster.kill(*on_host(cluster, first))
        until(last_answered + (7 if CONTROL else 10) * PERIOD + 0.06)
        cluster.start(*on_host(cluster, first))
        may_stop = lambda: cluster.is_well() and cluster.attempt("health", "--may-stop", second).returncode == 0
        need(within(5, may_stop, pause=0.01), "the second host may not stop")
        said_at = time.time()
        need_luck(CONTROL or said_at < last_answered + 11.2 * PERIOD, "the host was not back in time")
        time.sleep(PERIOD)
        cluster.stop(*on_host(cluster, second))
        is_served = serves(cluster, 20)
        say(troubles(cluster), *(line for line in cluster.log(leader).splitlines(True) if "healing" in line))
        return not is_served, (
            f"{second} was stopped {PERIOD:.0f} s after `--may-stop` exited 0; "
            f"the grid was then {seats(cluster)}, and the "
            f"cluster {'served' if is_served else 'served nothing for 20 s'}"
        )


main(scenario)
