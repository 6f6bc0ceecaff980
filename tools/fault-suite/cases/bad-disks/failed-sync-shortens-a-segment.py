"""The acceptors' syncs fail for a few seconds on XFS, the cluster recovers, and it is then rebooted cleanly.

1. The acceptors' disks are thin volumes in one pool, which is full for 8 s. An acceptor exits at each failed sync,
   and is started again.
2. The pool gets room. Files are created until the acceptors have gone on to a segment that was made ready while the
   pool was full, or else past two segments.
3. Every node is stopped, the disks are unmounted and mounted, and every node is started.

No disk loses anything whose sync succeeded, so no segment may be shorter, and the cluster must serve every file.
With OLD=1 release 0.2.0 does all that and calls its logs damaged, and this release must then serve every file.
With CONTROL=1 the pool never fills, and the acceptors are killed instead.
"""

import glob
import os
import time

from harness.case import CONTROL, main, need, need_luck, now, shell, wait_for, within
from harness.cluster import Hosts
from harness.filesystems import XfsPool
from harness.programs import PROGRAM
from harness.releases import FORMAT_4

FULL_S, IS_OLD = 8, os.environ.get("OLD") == "1"


class Site(Hosts):
    program = FORMAT_4 if IS_OLD else PROGRAM

    def newest_segments(self):
        return [max(glob.glob(f"{self.folders[name]}/votes/segment-*")) for name in self.named("acceptor")]

    def restart_exited(self):
        exited = [name for name in self.named("acceptor") if not self.is_running(name)]
        for name in exited:
            time.sleep(0.3)
            self.start(name, after_reboot=False)
        return len(exited)


def fail_syncs(cluster, pool):
    if CONTROL:
        cluster.kill(*cluster.named("acceptor"))
    else:
        pool.fill()
    load, exits, end = cluster.client(timeout=1), 0, now() + FULL_S
    while now() < end:
        load.send("mkdir", path=f"/v/load-{now()}")
        time.sleep(0.01)
        exits += cluster.restart_exited()
    load.process.kill()
    if not CONTROL:
        pool.make_room()
    need_luck(exits, "no sync failed")
    wait_for(60, lambda: not cluster.restart_exited() and cluster.is_well(), "the cluster did not recover", pause=0.5)


def write_into_next_segment(cluster):
    ask, paths = cluster.client(), []
    while len(paths) < 600:
        for _ in range(10):
            paths.append(f"/v/file-{len(paths)}")
            ask.must("create", path=paths[-1])
        if sum("last,unwritten" in shell("filefrag", "-v", it) for it in cluster.newest_segments()) >= 2:
            break
    ask.process.kill()
    return paths


def scenario():
    with Site() as cluster:
        acceptors, pool = cluster.named("acceptor"), XfsPool(cluster, 192)
        for name in acceptors:
            pool.add_disk(cluster.folders[name])
        cluster.start_all()
        cluster.run("mkdir", "/v")
        fail_syncs(cluster, pool)
        paths = write_into_next_segment(cluster)
        cluster.stop(*cluster.running)
        sizes = {it: os.path.getsize(it) for it in cluster.newest_segments()}
        pool.reboot()
        short = sum(os.path.getsize(it) < size for it, size in sizes.items())
        cluster.start(*cluster.members)
        if IS_OLD and not CONTROL:
            need_luck(short >= 2, "too few segments were shortened")
            need(not within(5, cluster.is_well), "release 0.2.0 came back")
            cluster.stop(*cluster.running)
            cluster.program = PROGRAM
            cluster.start(*cluster.members)
        within(30, cluster.is_well)
        ask, found = cluster.client(timeout=5), 0
        while found < len(paths) and ask("stat", path=paths[found])["ok"]:
            found += 1
        return found < len(paths) or bool(short and not IS_OLD), (
            f"after the reboot {short} of 3 segments are shorter, {found} of {len(paths)} acknowledged files can be "
            f"read, and `health` gives {cluster.health()}"
        )


main(scenario)
