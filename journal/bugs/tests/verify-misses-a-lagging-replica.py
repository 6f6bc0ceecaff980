"""Under load, one of the two replicas of a shard of 2 million files stays over 20 s behind the other.

It runs for a twentieth of the time, as on a machine that is too slow to gain on the log.
`gridlog verify` must compare the two. In the control neither lags.
"""

import os
import signal
import threading
import time

from harness.case import CONTROL, main, now
from harness.cluster import Hosts
from harness.load import Load, workload_file

WORKLOAD = "[clients]\nconnections = 32\n[mix]\nset_attr = 80\nstat = 20\n"
FILES = int(os.environ.get("FILES", "2000000"))


def scenario():
    roles = ["batcher,leader,proxy", "acceptor", "replica", "replica"]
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
        "2",
        "--lanes",
        "1",
    ]
    with Hosts(*layout, hosts=hosts, settings={"memory_limit_mib": 3072}) as cluster:
        cluster.start_all()
        flags = [
            "--workload",
            workload_file(cluster, WORKLOAD),
            "--files",
            FILES,
            "--volumes",
            20,
            "--threads",
            1,
        ]
        cluster.run("bench", *flags, "--load-only")
        slow, load = cluster.named("replica")[0], Load(cluster, flags, 100_000, 150)

        def starve():
            while not CONTROL:
                cluster.send_signal(signal.SIGSTOP, slow)
                time.sleep(0.2)
                cluster.send_signal(signal.SIGCONT, slow)
                time.sleep(float(os.environ.get("RUNS", "0.01")))

        load.at(1)
        cluster.send_signal(signal.SIGCONT if CONTROL else signal.SIGSTOP, slow)
        load.at(21)
        threading.Thread(target=starve, daemon=True).start()
        load.at(23)
        began = now()
        done = cluster.attempt("verify", "--timeout", 100)
        mib = cluster.part(cluster.named("replica")[1], "replica")["state_bytes"] >> 20
        return (
            done.returncode != 0,
            f"on {mib} MiB, after {now() - began:.0f} s: {' '.join(done.stdout.split())}",
        )


main(scenario)
