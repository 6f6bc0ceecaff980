"""An emptied replica copies a shard over a link of 5 MB a second, from peers whose disks are too full for a journal.

The log grows by more than the replica's buffer during the copy. The replica must serve within 90 s, while the load
goes on. In the control the peers' disks have room.
"""

import os
import shutil

from harness.case import CONTROL, main, now, within
from harness.cluster import Hosts
from harness.load import Load, workload_file
from harness.network import throttle

WORKLOAD = "[clients]\nconnections = 32\n[mix]\nset_attr = 100\n"
FREE_MIB = int(os.environ.get("FREE_MIB", "50"))


def scenario():
    roles = ["batcher,leader,proxy", "acceptor", "replica", "replica", "replica"]
    hosts = [f"127.0.1.{number} {role}" for number, role in enumerate(roles, 1)]
    layout = [
        "--batchers",
        "1",
        "--unbatchers",
        "0",
        "--proxies",
        "1",
        "--leaders",
        "1",
        "--grid",
        "1x1",
        "--replicas",
        "3",
        "--lanes",
        "1",
        "--copies",
        "2",
    ]
    with Hosts(
        *layout,
        hosts=hosts,
        settings={"memory_limit_mib": 512, "journal_floor_kib": 1024},
    ) as cluster:
        copier, *sources = cluster.named("replica")
        for source in sources:
            cluster.small_disk(cluster.folders[source], 600)
        cluster.start_all()
        flags = [
            "--workload",
            workload_file(cluster, WORKLOAD),
            "--files",
            1_000_000,
            "--volumes",
            20,
            "--threads",
            1,
        ]
        cluster.run("bench", *flags, "--load-only")
        cluster.kill(copier)
        cluster.empty(copier)
        load = Load(cluster, flags, 40_000, 120)
        for second, source in enumerate(sources * 7):
            load.at(second)
            with open(
                f"{cluster.folders[source]}/ballast", "ab", buffering=0
            ) as ballast:
                while (
                    not CONTROL
                    and shutil.disk_usage(ballast.name).free > FREE_MIB << 20
                ):
                    ballast.write(bytes(1 << 20))
        throttle(cluster, sources, "40mbit", "src")
        cluster.start(copier)
        began = now()
        serves = within(
            90, lambda: cluster.part(copier, "replica").get("serving"), pause=0.5
        )
        counts = {
            name: it
            for name, it in cluster.node(copier)["counts"].items()
            if "cop" in name or "rebuild" in name
        }
        return (
            not serves,
            f"after {now() - began:.0f} s: {counts}, {cluster.node(copier).get('waiting')}",
        )


main(scenario)
