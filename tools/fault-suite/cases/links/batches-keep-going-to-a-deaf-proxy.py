"""Beside a proxy leader that gets no large packets, 80% of the writes must still be answered.

The active proxy leader receives no packet of over 1,400 bytes, as behind a wrong MTU. The spare
proxy leader is well.

FAULT=thin limits what it receives to 1 Mbit/s instead. CONTROL=1 cuts it off altogether, which is
worse, and which the cluster goes round.
"""

import os

from harness.case import CONTROL, main, percent_below
from harness.load import Dedicated, Load, loaded
from harness.network import firewall, heal, throttle, towards


def scenario():
    with Dedicated() as cluster:
        cluster.start_all()
        load = Load(cluster, loaded(cluster, "[clients]\nconnections = 32\n"), rate=20_000, seconds=25)
        load.at(3)
        nodes = cluster.nodes()
        proxy = max(cluster.named("proxy"), key=lambda name: nodes[name]["counts"].get("slots_chosen", 0))
        if os.environ.get("FAULT") == "thin" and not CONTROL:
            throttle(cluster, [proxy], "1mbit", "dst")
        else:
            firewall(
                towards(cluster.host.values(), [cluster.host[proxy]], "drop" if CONTROL else "meta length > 1400 drop")
            )
        load.at(25)
        heal()
        writes = load.finish().show().writes_against((1, 3), 8, 25)
    return percent_below(writes, 80), (
        f"from 5 to 22 s after {proxy}'s link went bad, {writes}% of the writes were answered"
    )


main(scenario)
