"""Another program fills the acceptors' disks, which have btrfs, while small writes go on.

Writes may be refused, but the acceptors must stay up and reads must go on: that is what their reserve is for. An
acceptor that exits is started again, as `gridlog host` would do. Once there is room, writes must resume.
With CONTROL=1 the disks have ext4.
"""

import contextlib
import os
import time

from harness.case import CONTROL, main, now, say, within
from harness.cluster import Hosts
from harness.disks import own_disk
from harness.filesystems import btrfs_disk

MIB, READS = 400, 10


def fill(folder):
    with open(f"{folder}/ballast", "ab", buffering=0) as file:
        for size in 1 << 20, 4096:
            with contextlib.suppress(OSError):
                while True:
                    file.write(b"x" * size)
            with contextlib.suppress(OSError):
                os.fsync(file.fileno())


def scenario():
    with Hosts() as cluster:
        acceptors = cluster.named("acceptor")
        for name in acceptors:
            own_disk(cluster, name, MIB) if CONTROL else btrfs_disk(cluster, cluster.folders[name], MIB)
        cluster.start_all()
        cluster.run("mkdir", "/v")
        exits = 0

        def tend():
            nonlocal exits
            for name in acceptors:
                if not cluster.is_running(name):
                    say(name, cluster.last_words(name))
                    exits += 1
                    cluster.start(name, after_reboot=False)

        def go_on(seconds):
            end = now() + seconds
            while now() < end:
                for name in acceptors:
                    fill(cluster.folders[name])
                writer.send("mkdir", path=f"/v/{now()}")
                tend()
                time.sleep(0.1)

        writer, answered = cluster.client(timeout=1), 0
        go_on(5)
        for _ in range(READS):
            answered += cluster.once("stat", path="/v", timeout=2)["ok"]
            go_on(0.5)
        kinds, seen = cluster.health()[1], exits
        for name in acceptors:
            os.remove(f"{cluster.folders[name]}/ballast")
        resumes = within(60, lambda: tend() or cluster.makes("mkdir", "/after"), pause=1)
        return seen > 0 or answered < READS or not resumes, (
            f"on full disks acceptors exited {seen} times, "
            f"{answered} of {READS} reads were answered, and `health` gave "
            f"{kinds}; with room again, writes {'resume' if resumes else 'do not resume'}"
        )


main(scenario)
