"""Sixteen tenants fill a shard with files that have large records, while the acceptor's syncs take 5 ms.
The replica may not pass its stated memory.

They create files with just too little data to be paced as bulk commands. With RENAMES=1 they move files
with 8 KiB of data and extended attributes there from another shard. CONTROL=1 sends a tenth as much.
"""

import base64
import json
import os

from harness import wire
from harness.case import CONTROL, exceeds, main, need
from harness.cluster import A_HOST_FOR_EACH_NODE, SMALL, Hosts
from harness.disks import SlowSyncs
from harness.load import long_names
from harness.programs import peak_mib
from harness.wire import blob, frame, partition_of, var

LIMIT_MIB, TENANTS, BATCHERS, SECONDS = 256, 16, 2, 8
STATED_MIB = LIMIT_MIB + 128
RENAMES = os.environ.get("RENAMES") == "1"
# What one session sends. Its files for renames must fit in the other shard.
EACH = (600 if RENAMES else 3000) // (10 if CONTROL else 1)
MAKE, MOVE = 24, 27


def create(session, path):
    return session.write(
        [partition_of(session.tenant)], var(MAKE) + blob(path) + bytes(6) + b"\1" + blob(bytes(3800)) + b"\0"
    )


def rename(session, source, path):
    command = var(MOVE) + blob(f"/{source}/{path.rsplit('/', 1)[1]}") + blob(path) + bytes(7)
    return session.write([partition_of(source), partition_of(session.tenant)], command)


def stream(session, number, source):
    paths = [f"/{session.tenant}/{number}-{n}" for n in range(EACH)]
    # A refused request is not sent again, so each rename is tried several times.
    paths *= 10 if RENAMES else 1
    requests = [rename(session, source, path) if RENAMES else create(session, path) for path in paths]
    return b"".join(frame(b"".join(requests[at : at + 20])) for at in range(0, len(requests), 20))


def large_file(path):
    value = base64.b64encode(bytes(4000)).decode()
    return json.dumps(dict(path=path, kind="file", mode=0, owner=0, mtime_ms=0, data=value, xattrs={"a": value}))


def scenario():
    layout = ["--batchers", BATCHERS, *SMALL[2:], *"--grid 1x1 --shards 2 --replicas 1 --lanes 1 --tls".split()]
    with Hosts(*layout, hosts=A_HOST_FOR_EACH_NODE, settings=dict(memory_limit_mib=LIMIT_MIB)) as cluster:
        syncs = SlowSyncs()
        cluster.start_all(env=lambda name: syncs.env if "acceptor" in name else None, ready=cluster.is_whole)
        cluster.run("settings", "set", "auto-split", "paused")
        # Even partitions are on the shard that fills.
        even, odd = ([it for it in (f"shop{n}" for n in range(200)) if partition_of(it) % 2 == rest] for rest in (0, 1))
        large, sources = even[0], dict(zip(even[1 : TENANTS + 1], odd))
        for name, source in sources.items():
            cluster.run("certs", "client", name, "--volume", name, "--volume", source)
            cluster.run("mkdir", f"/{name}")
        cluster.load(long_names(f"/{large}", 600_000))
        if RENAMES:
            names = [f"{number}-{n}" for number in range(BATCHERS) for n in range(EACH)]
            cluster.load(large_file(f"/{source}/{name}") for source in sources.values() for name in names)
        batchers = list(enumerate(cluster.members[name]["address"] for name in cluster.named("batcher")))
        streams = {}
        for name, source in sources.items():
            for number, address in batchers:
                session = wire.Session(address, f"{cluster.dir}/certs", name)
                streams[session] = stream(session, number, source)
        syncs.take(5)
        wire.flood(streams, SECONDS, evenly=True)
        syncs.take(0)
        files = sum(int(cluster.run("du", f"/{name}").split()[1]) for name in sources)
        peak = need(peak_mib(cluster.running["replica-0-0"].pid), "the replica died")
        need(files > 100, f"only {files} files arrived")
        return exceeds(peak, STATED_MIB), f"{files} files arrived; the replica took {peak} MiB of {STATED_MIB}"


main(scenario)
