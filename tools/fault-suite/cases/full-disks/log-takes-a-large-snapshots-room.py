"""Each host has one disk for its acceptor and its replica. The replicas have one snapshot of about
300 MB, and the disks have room for a second copy of it and about 100 MB more.

Two replicas are down while the log fills the disks. The load ends and the replicas return. They must
save the log, so that writes resume. With CONTROL=1 the disks have room for two more copies.
"""

import time

from harness.case import CONTROL, main, need, now, say, shell, wait_for, within
from harness.cluster import THREE_HOSTS, Hosts
from harness.disks import file_sizes, used_mib

NAME, AWAY = "n" * 220, ["replica-0-1", "replica-0-2"]


def scenario():
    with Hosts("--lanes", 1, settings=dict(trim_slack_s=1, memory_limit_mib=2048)) as cluster:
        disks = [f"{cluster.dir}/{host}" for host in THREE_HOSTS]
        for disk in disks:
            cluster.small_disk(disk, 1100 if CONTROL else 710)
        cluster.start_all()
        cluster.run("split", "--pause")
        largest = lambda name: max(file_sizes(f"{cluster.checkpoints(name)}/image-*"), default=0)
        smallest_of_all = lambda: min(map(largest, cluster.named("replica")))
        for part in range(12):
            cluster.fill("/acme", 100_000, prefix=f"{part:02}{NAME}")
        # These are in the log and the journals, but add nothing to the state.
        entries = "d 0 755 0 0 \0" + "".join(f"f 0 644 0 0 again-{n:06}{NAME}\0" for n in range(40_000))
        repeat = lambda: cluster.attempt("import", "-", "--into", "/acme", input=entries, seconds=8)
        if not within(90, lambda: repeat() and smallest_of_all() > 280e6):
            return True, "with every node up, some replica wrote no large snapshot in 90 s"

        time.sleep(10)
        cluster.kill(*AWAY)
        cluster.attempt("create", "/acme/changed")
        wait_for(90, lambda: repeat() and len(cluster.full_acceptors()) >= 2, "the log does not fill the disks")
        time.sleep(3)
        need(not cluster.makes("create", "/acme/refused"), "writes are not refused")
        cluster.start(*AWAY)
        began, goal = now(), cluster.part("replica-0-0", "replica")["applied"]
        trimmed = lambda: min(cluster.part(name, "acceptor").get("trimmed", 0) for name in cluster.named("acceptor"))
        resumed = within(75, lambda: trimmed() >= goal and cluster.makes("create", "/acme/afterwards"))
        cluster.show()
        say({name: used_mib(folder) for name, folder in cluster.folders.items()})
        free = shell("df", "-m", "--output=avail", *disks).split()[1:]
        return not resumed, (
            f"{now() - began:.0f} s after every node was back, the log {'is' if resumed else 'is not'} trimmed; the "
            f"snapshot has {smallest_of_all() >> 20} MiB, and the disks have {', '.join(free)} MiB free"
        )


main(scenario)
