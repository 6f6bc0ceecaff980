"""Under load, the busiest proxy leader's host withholds 64% of its processor, for 160 ms at a time.

The acceptors' syncs take 20 ms, so between its stalls that proxy looks as quick as the other two. From 3 s on there
must be no more elections, and 99% of the load must be answered. The control starves nothing.
"""

import signal
import time

from harness.case import CONTROL, main
from harness.cluster import Hosts
from harness.disks import SlowSyncs
from harness.load import Load, loaded

WORKLOAD = "[clients]\nconnections = 32\n[mix]\nset_attr = 50\nstat = 50\n"
STARVED_AT, JUDGED_AT, SECONDS = 3, 6, 21


def scenario():
    counts = {"batcher": 3, "leader": 2, "proxy": 3, "acceptor": 3, "replica": 3}
    roles = [role for role, count in counts.items() for _ in range(count)]
    hosts = [f"127.0.1.{number} {role}" for number, role in enumerate(roles, 1)]
    layout, syncs = ["--lanes", "1", "--batchers", "3", "--unbatchers", "0", "--proxies", "3"], SlowSyncs()
    with Hosts(*layout, hosts=hosts, settings={"memory_limit_mib": 1024}, in_memory=True) as cluster:
        cluster.start_all(env=lambda name: syncs.env if name.startswith("acceptor") else None)

        def counts(prefix, counter):
            nodes = cluster.nodes()
            return {name: nodes[name]["counts"][counter] for name in cluster.named(prefix)}

        def starve_until(second):
            while time.time() < load.start + second:
                if not CONTROL:
                    cluster.send_signal(signal.SIGSTOP, victim)
                time.sleep(0.16)
                cluster.send_signal(signal.SIGCONT, victim)
                time.sleep(0.09)

        flags = loaded(cluster, WORKLOAD, volumes=20)
        syncs.take(20)
        load = Load(cluster, flags, 20_000, SECONDS)
        load.at(STARVED_AT)
        chosen = counts("proxy", "slots_chosen")
        victim = max(chosen, key=chosen.get)
        starve_until(JUDGED_AT)
        before = sum(counts("leader", "elections_won").values())
        starve_until(SECONDS)
        elections = sum(counts("leader", "elections_won").values()) - before
        answered = load.finish().show().answered(JUDGED_AT, SECONDS)
        return elections > 0 or answered < 99, (
            f"{elections} more elections; {answered}% of the load was answered, "
            f"in a mean of {load.mean_ms(JUDGED_AT, SECONDS)} ms against {load.mean_ms(1, STARVED_AT)} before"
        )


main(scenario)
