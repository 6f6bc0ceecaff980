"""Acceptors exit when their untrimmed log has more segments than they may open files.

The acceptors have a hard limit of 64 open files, which stands for 1,024 with a log that is 30 times as long. One
replica of two is down, so the log is not trimmed, while four writers append 1.3 GB of noise to rings. The case demands
what docs/troubleshooting.md promises of a log that cannot grow: reads go on, and writes resume once the replica is
back. It starts dead acceptors again, as `gridlog host` would. The control leaves both replicas up.
"""

import contextlib
import subprocess
import threading
import time

from harness.case import CONTROL, main, need, say, short, within
from harness.cluster import SMALL, NodeByNode
from harness.disks import file_sizes
from harness.load import noisy_line
from harness.programs import PROGRAM

OPEN_FILES, RECORDS = 64, 1300


class Limited(NodeByNode):
    def spawn(self, *args, **more):
        if args[:2] == ("node", "--name") and args[2].startswith("acceptor"):
            return super().spawn(f"--nofile={OPEN_FILES}", PROGRAM, *args, program="prlimit", **more)
        return super().spawn(*args, **more)


def append(cluster, stream):
    writer = cluster.spawn("stream", "append", stream, stdin=subprocess.PIPE)
    with contextlib.suppress(BrokenPipeError):
        for _ in range(RECORDS):
            writer.stdin.buffer.write(noisy_line(250_000))
        writer.stdin.close()
    writer.wait()


def scenario():
    with Limited(*SMALL, "--replicas", 2, "--lanes", 1, "--machine", "stream") as cluster:
        cluster.start_all()
        acceptors, away = cluster.named("acceptor"), cluster.named("replica")[1]
        streams = [f"ring-{n}" for n in range(4)]
        for stream in streams:
            cluster.run("stream", "retain", stream, "--max-bytes", 10**7, "--when-full", "trim")
        if not CONTROL:
            cluster.kill(away)
        writers = [threading.Thread(target=append, args=(cluster, it)) for it in streams]
        [it.start() for it in writers]
        [it.join() for it in writers]
        dead = [name for name in acceptors if not cluster.is_running(name)]
        written = min(sum(file_sizes(f"{cluster.folders[name]}/votes/*")) for name in acceptors)
        need(CONTROL or dead or written >= 4 * RECORDS * 250_000, f"an acceptor's log has only {written} bytes")
        for name in dead:
            say(name, cluster.last_words(name))
        reads = cluster.outcome("stream", "info", streams[0], "--timeout", 5)[0]
        if not CONTROL:
            cluster.start(away)

        def takes_a_write():
            for name in acceptors:
                if not cluster.is_running(name):
                    cluster.start(name, after_reboot=False)
            time.sleep(1)
            return cluster.outcome("stream", "append", streams[0], "--timeout", 3, input="x\n")[0]

        resumed = bool(within(30, takes_a_write))
        still = [name for name in acceptors if not cluster.is_running(name)]
        why = f": {short(cluster.last_words(still[0]))}" if still else ""
        return (
            bool(dead) or not reads or not resumed,
            f"{len(dead)} acceptors exited, reads went on: {reads}, "
            f"writes resumed: {resumed}, {len(still)} cannot start{why}",
        )


main(scenario)
