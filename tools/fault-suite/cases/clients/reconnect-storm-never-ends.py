"""Sessions that all lose their connections at once must be served again within 26 s.

Clients with 8,000 sessions in all send 10,000 requests a second over TLS. The batchers and
unbatchers are killed, and are back a second later.

CONTROL=1 kills nothing.
"""

import resource
import time

from harness.case import CONTROL, main, percent_below
from harness.load import Dedicated, Load, loaded

SESSIONS = 8000
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def scenario():
    with Dedicated() as cluster:
        cluster.start_all()
        flags = loaded(cluster, f"[clients]\nconnections = {SESSIONS}\nrequests_per_packet = 1\n")
        start = int(time.time()) + 35  # Time to open the sessions.
        load = Load(cluster, flags, 10_000, 45, start=start)
        load.at(3)
        victims = [] if CONTROL else cluster.named("batcher") + cluster.named("unbatcher")
        cluster.kill(*victims)
        load.at(4)
        for name in victims:
            cluster.start(name)
        answered = load.finish().show().answered(30, 45)
    return percent_below(answered, 80), (
        f"from 26 to 41 s after the nodes were back, {answered}% of the requests were answered"
    )


main(scenario)
