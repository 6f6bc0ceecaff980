"""An acceptor that restarts under large writes takes more than the 128 MiB that docs/memory.md gives its role.

Eight writers append records of 250 KB of noise to rings. Each acceptor in turn is killed, and started again with its
disk 3 s later, so that it has some hundreds of megabytes to copy. The case demands that no acceptor's peak passes 128
MiB. In the control none is killed.
"""

import contextlib
import subprocess
import threading
import time

from harness.case import CONTROL, exceeds, main, need, say, wait_for
from harness.cluster import SMALL, NodeByNode
from harness.load import noisy_line
from harness.programs import peak_mib

BOUND_MIB = 128


def append(cluster, stream):
    cluster.run("stream", "retain", stream, "--max-bytes", 10**7, "--when-full", "trim")
    writer = cluster.spawn("stream", "append", stream, stdin=subprocess.PIPE)
    with contextlib.suppress(BrokenPipeError):
        while True:
            writer.stdin.buffer.write(noisy_line(250_000))


def scenario():
    layout = [*SMALL, "--replicas", 2, "--lanes", 1, "--machine", "stream"]
    with NodeByNode(*layout, memory_limit_mib=2048, journal_floor_kib=65536) as cluster:
        cluster.start_all()
        for n in range(8):
            threading.Thread(target=append, args=(cluster, f"ring-{n}"), daemon=True).start()
        # With one replica of two away the log is not trimmed, so all that an acceptor misses has to be copied.
        cluster.kill(cluster.named("replica")[1])
        peaks = []
        for name in cluster.named("acceptor"):
            if not CONTROL:
                cluster.kill(name)
            time.sleep(3)
            if not CONTROL:
                cluster.start(name, after_reboot=False)
                wait_for(20, lambda: cluster.log(name).count("started node") == 3, "no start", pause=0.01)
                say(name, "has read its disk in", peak_mib(cluster.running[name].pid), "MiB")
            wait_for(20, lambda: cluster.is_voter(name), f"{name} does not vote")
            peaks.append(need(peak_mib(cluster.running[name].pid), f"{name} has ended"))
        return exceeds(max(peaks), BOUND_MIB), f"the acceptors' peaks were {peaks} MiB, against a bound of {BOUND_MIB}"


main(scenario)
