"""In a cluster with home replicas, a shard that nobody uses is frozen. A sidecar is then cut from the shard in use.

Both other batchers reach that shard, so the sidecar's clients must move to them. CONTROL=1 freezes no shard.
"""

import os
import signal

from harness.case import CONTROL, main, need, now, wait_for, within
from harness.cluster import Hosts
from harness.network import cut

ROLES = "batcher batcher leader proxy acceptor acceptor acceptor replica replica replica sidecar".split()
CUT_FROM = os.environ.get("CUT_FROM", "replica")


def scenario():
    hosts = [f"127.0.1.{number} {role}" for number, role in enumerate(ROLES, 1)]
    layout = "--shards 2 --lanes 1 --unbatchers 0 --leaders 1 --proxies 1".split()
    with Hosts(*layout, hosts=hosts, settings=dict(memory_limit_mib=128, fan_out=0), in_memory=True) as cluster:
        cluster.start_all()
        cluster.run("mkdir", "/busy")
        cluster.run("create", "/busy/f")
        unused, ask = 1 - cluster.shard_of("/busy"), cluster.client(timeout=2)
        works = lambda: ask("set_attr", path="/busy/f", mode=0o755)["ok"] and ask("stat", path="/busy/f")["ok"]
        need(not within(8, lambda: not works()), "a call failed before any fault")
        if not CONTROL:
            cluster.send_signal(signal.SIGSTOP, *cluster.named(f"replica-{unused}-"))
        need(not within(8, lambda: not works()), "a call failed before the cut")
        admitted = lambda: cluster.node(cluster.named("sidecar")[0])["counts"]["writes_admitted"]

        def is_at_sidecar():
            before = admitted()
            return need(works(), "a call failed before the cut") and admitted() > before

        wait_for(30, is_at_sidecar, "the client is not at the sidecar")
        cut(cluster, cluster.named("sidecar"), cluster.named(CUT_FROM))
        began = now()
        if within(30, works):
            return False, f"the client was served {now() - began:.1f} s after the cut"
        return True, f"the client was not served in {now() - began:.0f} s; a read gave {ask('stat', path='/busy/f')}"


main(scenario)
