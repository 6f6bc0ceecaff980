"""Each of 16 sidecars sends a frame of 16 MiB, but for its last byte, to a leader, a proxy leader and an
acceptor. None of those may pass its stated memory, and writes must go on.

CONTROL=1 has frames of 1 MiB.
"""

import contextlib

from harness.case import CONTROL, exceeds, main, need
from harness.programs import peak_mib
from harness.sidecars import AbsentSidecars
from harness.wire import frame

STATED_MIB, SERVERS = 128, ["leader-0", "proxy-0", "acceptor-0-0"]


def scenario():
    with AbsentSidecars(16) as cluster:
        cluster.start_servers()
        unfinished, links, taken = frame(bytes((1 if CONTROL else 16) << 20))[:-1], [], 0
        for server in SERVERS:
            for link in cluster.call(server)[1].values():
                links.append(link)
                # A node that has no room for the frame hangs up.
                with contextlib.suppress(OSError):
                    link.socket.sendall(unfinished)
                    taken += 1
        need(taken >= len(SERVERS), "some node took no frame at all")
        writes = cluster.once("mkdir", timeout=20, path="/after")["ok"]
        peak, name = max((need(peak_mib(cluster.running[it].pid), f"{it} died"), it) for it in SERVERS)
        return not writes or exceeds(peak, STATED_MIB), (
            f"writes succeed: {writes}; {name} took {peak} MiB of {STATED_MIB}"
        )


main(scenario)
