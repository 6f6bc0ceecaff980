"""A Python process that forks every 2 s never moves its watch off a frozen gateway.

A client has two gateways, and follows a watch on a thread. The gateway in use is frozen, and a file is made.
It demands that the watch gives that change, or an error, within 30 s. The control does not fork.
"""

import os
import signal
import threading
import time

from harness.case import CONTROL, main, now, shell, wait_for
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import gridlog


def scenario():
    with Launched(*ONE_OF_EACH) as cluster:
        gateways, seen = dict(cluster.gateway() for _ in range(2)), []
        cluster.run("mkdir", "/acme")
        files = gridlog.Client(list(gateways))
        reader = threading.Thread(target=seen.extend, args=[files.watch("/acme")], daemon=True)
        reader.start()
        cluster.run("create", "/acme/before")
        wait_for(10, lambda: seen, "the watch saw nothing")
        used = max(gateways, key=shell("ss", "-tnH", "state", "established").count)
        gateways[used].send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        cluster.run("create", "/acme/after")
        began = now()
        while now() < began + 30 and len(seen) < 2 and reader.is_alive():
            if not CONTROL:
                os.waitpid(os.fork() or os._exit(0), 0)
            time.sleep(2)
        is_stuck = len(seen) < 2 and reader.is_alive()
        line = f"after {now() - began:.0f} s the watch has given {len(seen)} of 2 changes"
        gateways[used].send_signal(signal.SIGCONT)
        return is_stuck, line


main(scenario)
