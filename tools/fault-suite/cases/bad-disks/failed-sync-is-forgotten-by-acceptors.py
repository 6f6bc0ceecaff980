"""As failed-sync-is-forgotten.py, but it is the acceptors whose syncs fail for a moment.

1. The acceptors' disks are thin volumes in one pool, which does not store blocks of zeros. The pool
   is full during a burst of writes, so a sync of each vote log fails, and each acceptor exits, as
   it should.
2. The pool gets room, and the acceptors are started again, as systemd would. `health` says that all
   is well.
3. 50 more files are created and acknowledged, on disks that work.
4. Every node is stopped with SIGTERM, the disks are unmounted and mounted, and every node is
   started.

No disk loses anything whose sync succeeded, so the cluster must serve every file. With CONTROL=1
the pool never fills, and the acceptors are killed instead.
"""

from harness.case import CONTROL, main, need, need_luck, say, wait_for, within
from harness.cluster import Hosts
from harness.disks import Pool
from harness.load import noisy_name

FILES = 50


def scenario():
    with Hosts() as cluster:
        acceptors, pool = cluster.named("acceptor"), Pool(cluster, 192)
        for name in acceptors:
            pool.add_disk(cluster.folders[name])
        cluster.start_all()
        ask, burst = cluster.client(timeout=10), cluster.client(timeout=2)
        need(ask("mkdir", path="/v")["ok"], "no first write")
        deep = "/v"
        for _ in range(14):
            deep += "/" + noisy_name()
            need(burst("mkdir", path=deep)["ok"], "no deep directory")

        def have_exited():
            return [name for name in acceptors if cluster.running[name].poll() is not None]

        pool.reclaim_zeros()
        if not CONTROL:
            pool.fill()
        # A small vote that fails shares its page with the next, whose sync would write it after all.
        for index in range(8):
            burst.send("rename", **{"from": f"{deep}/{noisy_name()}", "to": f"{deep}/{noisy_name()}"})
        if not CONTROL:
            within(20, lambda: have_exited() == acceptors)
            pool.make_room()
        exited = have_exited()
        need_luck(CONTROL or exited, "no sync failed")
        for name in acceptors:
            say(cluster.last_words(name))
        for name in acceptors if CONTROL else exited:
            cluster.kill(name)
            cluster.start(name)
        wait_for(40, cluster.is_well, "the cluster did not recover once the pool had room")

        paths = [f"/v/file-{index}" for index in range(FILES)]
        for path in paths:
            need(ask("create", path=path)["ok"], f"{path} was not created")
        ask.process.kill()
        burst.process.kill()

        cluster.stop(*cluster.running)
        pool.reboot()
        cluster.start(*cluster.members)
        within(30, cluster.is_well)
        cluster.show()

        ask, found = cluster.client(timeout=5), 0
        while found < FILES and ask("stat", path=paths[found])["ok"]:
            found += 1
        standings = [cluster.part(name, "acceptor").get("standing") for name in acceptors]
        return found < FILES, (
            f"{len(exited)} acceptors exited on a failed sync and were restarted; after a clean reboot {found} of "
            f"{FILES} files acknowledged since could be read; the acceptors are {standings}"
        )


main(scenario)
