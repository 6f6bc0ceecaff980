"""A burst of range transfers must take neither its source nor its destination past its stated memory.

Two shards of 40 volumes are about 80% full. One client asks at once for all the data of one shard to
be moved to the other, in 400 transfers. KIND=rename asks for the same in 3,200 renames. CONTROL=1 asks
only for a tenth.
"""

import os
import time

from harness import wire
from harness.case import CONTROL, exceeds, main, need, say
from harness.cluster import ONE_OF_EACH, NodeByNode
from harness.load import long_names
from harness.programs import peak_mib
from harness.wire import blob, frame, partition_of, var

IS_RENAME = os.environ.get("KIND") == "rename"
LIMIT_MIB, VOLUMES, FILES = 256, 40, 16_000
STATED_MIB = LIMIT_MIB + 128
DIRECTORIES = 80 if IS_RENAME else 10
REPLICAS = ["replica-0-0", "replica-1-0"]


def volumes_on(shard):
    return [name for name in (f"v{n}" for n in range(1000)) if partition_of(name) % 2 == shard][:VOLUMES]


def move(source, target, number):
    if IS_RENAME:
        return b"\4" + blob(f"/{source}/{number:03}") + blob(f"/{target}/{number:03}") + b"\0\0\0"
    names = blob(f"{number:03}") + b"\1" + blob(f"{number + 1:03}")
    return b"\x0e" + blob(f"/{source}") + names + var(partition_of(target))


def scenario():
    with NodeByNode(*ONE_OF_EACH, "--shards", "2", "--tls", memory_limit_mib=LIMIT_MIB) as cluster:
        cluster.start_all()
        cluster.run("settings", "set", "auto-split", "paused")
        pairs, each = list(zip(volumes_on(0), volumes_on(1))), FILES // DIRECTORIES
        cluster.load(it for name, _ in pairs for n in range(DIRECTORIES) for it in long_names(f"/{name}/{n:03}", each))
        cluster.load(it for _, name in pairs for it in long_names(f"/{name}/old", 15_000))
        cluster.run("certs", "client", "mover", "--all-volumes")
        session = wire.Session(cluster.members["batcher-0"]["address"], f"{cluster.dir}/certs", "mover")

        def send(writes, seconds):
            requests = [session.write(partitions, command, floor=1) for partitions, command in writes]
            frames = (frame(b"".join(requests[at : at + 500])) for at in range(0, len(requests), 500))
            wire.flood({session: b"".join(frames)}, seconds)

        if not IS_RENAME:
            send([([partition_of(name), 1], b"\x0d" + blob(f"/{name}") + var(1000)) for name, _ in pairs], 3)
        time.sleep(2)
        size = lambda: cluster.part(REPLICAS[1], "replica").get("state_bytes", 0) >> 20
        before = size()
        numbers = range(DIRECTORIES // 10 if CONTROL else DIRECTORIES)
        for _ in range(3):
            send([([*map(partition_of, pair)], move(*pair, number)) for number in numbers for pair in pairs], 3)
        say(cluster.attempt("shard", "list").stdout)
        peaks = [need(peak_mib(cluster.running[name].pid), f"{name} died") for name in REPLICAS]
        need(max(peaks) > STATED_MIB or size() > before, "nothing was moved")
        return exceeds(max(peaks), STATED_MIB), (
            f"{size() - before} MiB were moved; the source took {peaks[0]} MiB and the destination {peaks[1]}, "
            f"against a stated {STATED_MIB}"
        )


main(scenario)
