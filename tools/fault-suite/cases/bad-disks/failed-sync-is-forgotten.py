"""The replicas' syncs fail for a moment, they are restarted, and much later the cluster is
rebooted.

1. The replicas' disks are thin volumes in one pool. The pool is full for a few seconds, so a sync
   of each journal fails, and each replica exits, as it should.
2. The pool gets room, and the replicas are started again, as systemd would. `health` says that all
   is well.
3. 200 more files are created and acknowledged, on disks that work.
4. Every node is stopped with SIGTERM, the disks are unmounted and mounted, and every node is
   started.

No disk loses anything whose sync succeeded, so every file must be there. With CONTROL=1 the pool
never fills, and the replicas are killed instead.
"""

from harness.case import CONTROL, main, need, need_luck, say, wait_for, within
from harness.cluster import Hosts
from harness.disks import Pool
from harness.load import noisy_name

FILES = 200


def scenario():
    with Hosts("--replicas", "3") as cluster:
        replicas, pool = cluster.named("replica"), Pool(cluster, 256)
        for name in replicas:
            pool.add_disk(cluster.folders[name])
        cluster.start_all()
        ask, burst = cluster.client(timeout=10), cluster.client(timeout=2)
        need(ask("mkdir", path="/v")["ok"] and ask("create", path="/v/early")["ok"], "no first write")
        deep = "/v"
        for _ in range(14):
            deep += "/" + noisy_name()
            need(burst("mkdir", path=deep)["ok"], "no deep directory")

        def have_exited():
            return [name for name in replicas if cluster.running[name].poll() is not None]

        if not CONTROL:
            pool.fill()
        # A failed write of several pages, since the kernel sometimes stores a small one after all.
        for _ in range(8):
            burst.send("rename", **{"from": f"{deep}/{noisy_name()}", "to": f"{deep}/{noisy_name()}"})
        if not CONTROL:
            within(20, lambda: have_exited() == replicas)
            pool.make_room()
        exited = have_exited()
        need_luck(CONTROL or exited, "no sync failed")
        for name in replicas:
            say(cluster.last_words(name))
        for name in replicas if CONTROL else exited:
            cluster.kill(name)
            cluster.start(name)
        wait_for(40, cluster.is_well, "the cluster did not recover once the pool had room")

        paths = [f"/v/file-{index}" for index in range(FILES)]
        for path in paths:
            need(ask("create", path=path)["ok"], f"{path} was not created")
        last = max(cluster.part(name, "replica")["applied"] for name in replicas)
        within(
            20,
            lambda: all(cluster.part(name, "acceptor").get("trimmed", 0) >= last for name in cluster.named("acceptor")),
        )
        need(cluster.is_well(), "the cluster was not well before the reboot")
        ask.process.kill()
        burst.process.kill()

        cluster.stop(*cluster.running)
        pool.reboot()
        cluster.start(*cluster.members)
        within(30, cluster.is_well)
        cluster.show()
        say(cluster.attempt("health").stdout)

        ask, found = cluster.client(timeout=5), 0
        while found < FILES and ask("stat", path=paths[found])["ok"]:
            found += 1
        applied = [cluster.part(name, "replica").get("applied") for name in replicas]
        trimmed = [cluster.part(name, "acceptor").get("trimmed") for name in cluster.named("acceptor")]
        return found < FILES, (
            f"{len(exited)} replicas exited on a failed sync and were restarted; after a clean reboot {found} of "
            f"{FILES} files acknowledged since could be read; replicas at slots {applied}, log trimmed through "
            f"{trimmed}"
        )


main(scenario)
