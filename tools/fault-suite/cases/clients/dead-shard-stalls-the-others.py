"""Both replicas of one shard of two are killed. Clients with the library's default of retrying use
100 volumes, and about 45% of their requests are for the shard that is well. Those should be served
as before.

CONTROL=1 turns `retry_refusals` off.
"""

from harness.case import CONTROL, exceeds, main
from harness.load import Dedicated, Load, loaded


def scenario():
    with Dedicated(shards=2) as cluster:
        cluster.start_all()
        flags = loaded(
            cluster,
            f"[clients]\nconnections = 8\ntimeout_ms = 10_000\nretry_refusals = {str(not CONTROL).lower()}\n",
            volumes=100,
        )
        load = Load(cluster, flags, rate=8000, seconds=28)
        load.at(3)
        cluster.kill(*cluster.named("replica-1"))
        load.finish().show()
    idle = sum(load.answered(second, second + 1) < 5 for second in range(8, 28))
    return exceeds(idle, 2) or exceeds(load.mean_ms(8, 28), 500), (
        f"the healthy shard answered next to nothing in {idle} of 20 seconds, and its answers took "
        f"{load.mean_ms(8, 28)} ms on average"
    )


main(scenario)
