"""In a cluster with home replicas, a shard's replicas freeze, and one read is sent to it through the host's sidecar.

Eight clients write to another shard only. No batcher can reach the dead shard, so none is better off than the
sidecar, and the few other batchers could not carry every host. From 10 to 30 s after that read, the sidecar must
still carry most of those writes.

The cluster is small, with `fan_out = 0`. CONTROL=1 has a `fan_out` that gives no homes.
"""

import contextlib
import signal
import threading
import time

from harness.case import CONTROL, SetUpFailed, main, need, percent_below
from harness.cluster import Hosts

ROLES = "batcher batcher leader proxy acceptor acceptor acceptor replica replica replica sidecar".split()


def scenario():
    hosts = [f"127.0.1.{number} {role}" for number, role in enumerate(ROLES, 1)]
    layout = "--shards 3 --lanes 1 --unbatchers 0 --leaders 1 --proxies 1".split()
    settings = dict(memory_limit_mib=128, fan_out=1000 if CONTROL else 0)
    with Hosts(*layout, hosts=hosts, settings=settings, in_memory=True) as cluster:
        cluster.start_all()
        for shard, volume in enumerate(["/busy", "/other"]):
            cluster.run("mkdir", volume)
            cluster.put(volume, shard)

        def write(ask):
            with contextlib.suppress(OSError, ValueError, SetUpFailed):
                while True:
                    ask("set_attr", path="/busy", mode=0o755)
                    time.sleep(0.02)

        def share_of_sidecar(seconds):
            def counts():
                nodes = cluster.nodes()
                return [
                    nodes[name]["counts"]["writes_admitted"]
                    for name in cluster.named("sidecar") + cluster.named("batcher")
                ]

            before = counts()
            time.sleep(seconds)
            writes = [now - then for now, then in zip(counts(), before)]
            return round(100 * writes[0] / need(sum(writes), "nothing was written"))

        for _ in range(8):
            threading.Thread(target=write, args=[cluster.client()], daemon=True).start()
        time.sleep(3)
        cluster.run("stat", "/other")
        before = share_of_sidecar(3)
        need(before > 90, f"the sidecar carried only {before}% at first")
        cluster.send_signal(signal.SIGSTOP, *cluster.named("replica-1-"))
        need(not cluster.once("stat", timeout=1, path="/other")["ok"], "the frozen shard answered")
        time.sleep(10)
        after = share_of_sidecar(15)
        return (
            percent_below(after, 50),
            f"the sidecar carried {before}% of the healthy shard's writes before, and {after}% from 10 to 30 s after",
        )


main(scenario)
