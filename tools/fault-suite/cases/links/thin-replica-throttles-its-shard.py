"""Beside a replica with a thin link, 90% of the requests must be answered, in 200 ms on average.

One replica of two can send only 8 Mbit/s. Its peer is well, and can carry the whole load.

CONTROL=1 kills that replica instead.
"""

from harness.case import CONTROL, exceeds, main, percent_below
from harness.load import Dedicated, Load, loaded
from harness.network import heal, throttle


def scenario():
    with Dedicated() as cluster:
        cluster.start_all()
        load = Load(cluster, loaded(cluster, "[clients]\nconnections = 32\n"), rate=60_000, seconds=25)
        load.at(3)
        cluster.kill("replica-0-0") if CONTROL else throttle(cluster, ["replica-0-0"], "8mbit", "src")
        load.at(25)
        heal()
        answered, mean_ms = load.finish().show().answered(8, 25), load.mean_ms(8, 25)
    return percent_below(answered, 90) or exceeds(mean_ms, 200), (
        f"from 5 to 22 s after the link became thin, {answered}% of the requests were answered, in {mean_ms} ms "
        "on average"
    )


main(scenario)
