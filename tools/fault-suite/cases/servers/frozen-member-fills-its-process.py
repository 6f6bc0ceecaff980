"""While one member of a server is frozen under a load of long paths, its siblings' messages to it must not pile up.

The replica and then the batcher are held for 8 s each. The load is more than 10 MB a
second, and the process must stay within the sum of its members' bounds. CONTROL=1 freezes nothing.
"""

import contextlib
import time

from harness.case import CONTROL, exceeds, main, need, within
from harness.load import bench
from harness.programs import peak_mib
from harness.servers import Servers

# A replica with a limit of 128 MiB, and 128 MiB for each of its two siblings.
BOUND_MIB = 256 + 2 * 128
# The queues of the two siblings may take 38 MiB each, and the replica then catches up.
GROWTH_MIB = 96
LOAD = """[namespace]
files = 20000
volumes = 64
volume_skew = 0.0
name_bytes = [200, 250]
[mix]
set_attr = 100.0
[popularity]
volumes = 0.0
[clients]
connections = 16
"""


def scenario():
    with Servers(memory_limit_mib=128, trim_slack_s=1, journal_floor_kib=4096, feed_mib=4) as cluster:
        cluster.start_servers()
        bench(cluster, LOAD, "--rate", 30_000, "--seconds", 60, "--threads", 1)
        written = lambda: sum(node["counts"]["writes_admitted"] for node in cluster.status()["nodes"])
        need(within(30, lambda: written() > 100_000), "the load does not run")
        # Its proxy leader is the one most likely to be in use.
        host = cluster.host[cluster.leader()]
        before = peak_mib(cluster.pid(host))
        for role in ("replica", "batcher"):
            with contextlib.nullcontext() if CONTROL else cluster.frozen_member(host, cluster.member(host, role)):
                time.sleep(8)
        after = need(peak_mib(cluster.pid(host)), "the server died")
        is_back = within(60, cluster.is_whole)
        return exceeds(after, min(BOUND_MIB, before + GROWTH_MIB)) or not is_back, (
            f"the process went from {before} to {after} MiB (bound {BOUND_MIB}, or {GROWTH_MIB} more), and its "
            f"members {'came back' if is_back else 'did not come back'}"
        )


main(scenario)
