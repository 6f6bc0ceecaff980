"""One acceptor of three is down, and a second is restarted cleanly, on its own machine and its own
disk.

Two acceptors with intact disks are then alive, which is a quorum, so reads and writes should go on.
With CRASH=1 the second is killed instead of being stopped. With CONTROL=1 it is not restarted.
"""

import os
import signal
import time

from harness.case import CONTROL, main, need, within
from harness.cluster import Hosts


def scenario():
    with Hosts() as cluster:
        cluster.start_all()
        need(cluster.once("mkdir", path="/v")["ok"], "no first write")
        cluster.kill("acceptor-0-0")
        time.sleep(2)
        need(cluster.once("create", path="/v/a")["ok"], "no write with one acceptor down")
        if not CONTROL:
            cluster.stop("acceptor-0-1", how=signal.SIGKILL if os.environ.get("CRASH") == "1" else signal.SIGTERM)
            cluster.start("acceptor-0-1", after_reboot=False)
        within(30, lambda: cluster.once("stat", path="/v/a")["ok"])
        read, write = cluster.once("stat", path="/v/a"), cluster.once("create", path="/v/b")
        cluster.show()
        return not (read["ok"] and write["ok"]), (
            f"with two acceptors of three alive, a read gave {read.get('error', 'its answer')} and a write "
            f"{write.get('error', 'succeeded')}"
        )


main(scenario)
