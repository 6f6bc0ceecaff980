"""Sixteen tenants that have one volume each send small transactions to a full shard, while the
acceptor's syncs take 200 ms. The replica may not pass its stated memory.

Each transaction names five partitions that are otherwise empty. CONTROL=1 sends a tenth as much.
"""

import random

from harness import wire
from harness.case import CONTROL, exceeds, main, need
from harness.cluster import A_HOST_FOR_EACH_NODE, SMALL, Hosts
from harness.disks import SlowSyncs
from harness.load import long_names
from harness.programs import peak_mib
from harness.wire import blob, frame, partition_of

LIMIT_MIB, TENANTS, BATCHERS, SECONDS = 64, 16, 2, 8
STATED_MIB = LIMIT_MIB + 128
REQUESTS = 20_000 if CONTROL else 200_000


def transaction(session):
    """Deletes a file that does not exist. Even partitions are on the full shard."""
    partitions = [*random.sample(range(2, 65535, 2), 5), random.randrange(1, 65535, 2)]
    return session.write(partitions, b"\3" + blob(f"/{session.tenant}/{session.client}-{session.seq}") + b"\0\0")


def stream(session):
    frames = range(REQUESTS // TENANTS // BATCHERS // 100)
    return b"".join(frame(b"".join(transaction(session) for _ in range(100))) for _ in frames)


def scenario():
    layout = ["--batchers", BATCHERS, *SMALL[2:], *"--grid 1x1 --shards 2 --replicas 1 --lanes 1 --tls".split()]
    with Hosts(*layout, hosts=A_HOST_FOR_EACH_NODE, settings=dict(memory_limit_mib=LIMIT_MIB)) as cluster:
        syncs = SlowSyncs()
        cluster.start_all(env=lambda name: syncs.env if "acceptor" in name else None, ready=cluster.is_whole)
        cluster.run("settings", "set", "auto-split", "paused")
        large, *tenants = [it for it in (f"shop{n}" for n in range(200)) if partition_of(it) % 2 == 0][: TENANTS + 1]
        for name in tenants:
            cluster.run("certs", "client", name, "--volume", name)
            cluster.run("mkdir", f"/{name}")
        need(not cluster.load(long_names(f"/{large}", 270_000), must=False), "the shard is not full")
        batchers = [cluster.members[name]["address"] for name in cluster.named("batcher")]
        sessions = [wire.Session(address, f"{cluster.dir}/certs", name) for name in tenants for address in batchers]
        streams = {session: stream(session) for session in sessions}
        admitted = lambda: sum(node["counts"]["writes_admitted"] for node in cluster.nodes().values() if node["up"])
        before = admitted()
        syncs.take(200)
        wire.flood(streams, SECONDS, evenly=True)
        syncs.take(0)
        count, peak = admitted() - before, need(peak_mib(cluster.running["replica-0-0"].pid), "the replica died")
        need(count > 1000, f"only {count} requests were admitted")
        return exceeds(peak, STATED_MIB), f"{count} requests were admitted; the replica took {peak} MiB of {STATED_MIB}"


main(scenario)
