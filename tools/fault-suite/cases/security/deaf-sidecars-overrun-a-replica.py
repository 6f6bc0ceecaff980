"""240 sidecars ignore their windows, flood a full replica with reads for seven tenants each, and read no
answer. The replica may not pass its stated memory.

CONTROL=1 has four sidecars.
"""

import contextlib

from harness.case import CONTROL, exceeds, main, need, now
from harness.load import long_names
from harness.programs import peak_mib
from harness.sidecars import AbsentSidecars
from harness.wire import blob, frame, introduction, partition_of, var

LIMIT_MIB, SECONDS = 64, 8
STATED_MIB = LIMIT_MIB + 128


def reads(members, node):
    partition, listing = partition_of("acme"), blob(b"\x0a" + blob("/acme") + b"\0\1" + var(1000))
    queries = (var(partition, 0) + blob(var(node * 7 + n % 7, node) + bytes(8) + var(n)) + listing for n in range(200))
    return frame(members.log + var(members.epoch, 4, 2, members.epoch, 0) + blob(b"".join(queries)) + var(0)) * 300


def scenario():
    with AbsentSidecars(4 if CONTROL else 240, memory_limit_mib=LIMIT_MIB) as cluster:
        cluster.start_servers()
        need(not cluster.load(long_names("/acme", 270_000), must=False), "the shard is not full")
        members, links = cluster.call("replica-0-0")
        cluster.run("certs", "gateway")
        for name in cluster.sidecars:  # A gateway acts for any tenant.
            links[members.names[name]].send(introduction(members, f"{cluster.dir}/certs", "gateway", name))
        left = {link.socket: memoryview(reads(members, node)) for node, link in links.items()}
        for socket in left:
            socket.setblocking(False)
        end = now() + SECONDS
        while now() < end:
            for socket, data in left.items():
                with contextlib.suppress(OSError):
                    left[socket] = data[socket.send(data[: 1 << 16]) :] if data else data
        peak = need(peak_mib(cluster.running["replica-0-0"].pid), "the replica died")
        return exceeds(peak, STATED_MIB), f"the replica took {peak} MiB of {STATED_MIB}"


main(scenario)
