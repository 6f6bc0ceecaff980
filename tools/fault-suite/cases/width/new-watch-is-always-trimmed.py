"""A new watch of a busy, spread volume must get its changes, and so must `export`, however many shards there are.

This is what follows from `new-watch-asks-lanes-one-by-one`. The cluster has 50 shards of 8 lanes, and a read takes
about 20 ms. Ten partitions each take 120 writes of 4 KiB a second, so that a lane keeps about 4 s of changes. It
demands that one of two new watches gives a change, and that one of two exports exits 0. With CONTROL=1 there are 5
shards.
"""

import base64
import os
import subprocess
import threading
import time

from far import Far

from harness.case import CONTROL, main, short
from harness.cluster import Client

DATA = base64.b64encode(os.urandom(4096)).decode()


def write(client, is_done):
    while not is_done.is_set():
        for n in range(120):
            client.send("set_attr", path=f"/v/d/{n % 10}-{n // 10}", data=DATA)
        time.sleep(0.1)


def scenario():
    with Far(shards=5 if CONTROL else 50, lanes=8, patience_ms=300) as cluster:
        client, is_done = cluster.client(), threading.Event()
        cluster.run("split", "--pause")
        client.mkdirs("/v/d")
        for n in range(9, -1, -1):
            cluster.run("split", "/v/d", "--at", n)
        for n in range(120):
            client.must("create", path=f"/v/d/{n % 10}-{n // 10}")
        cluster.round_trip(18)
        writer = Client(cluster.spawn("pipe", "--in-flight", 200, stdin=subprocess.PIPE))
        thread = threading.Thread(target=write, args=[writer, is_done], daemon=True)
        thread.start()
        watches = [cluster.attempt("watch", "/v/d", "--count", 1, seconds=60) for _ in range(2)]
        exports = [cluster.attempt("export", "/v/d", seconds=60) for _ in range(2)]
        is_done.set()
        thread.join()
        failed = [all(it.returncode != 0 for it in runs) for runs in (watches, exports)]
        codes = [it.returncode for it in watches + exports]
        return any(
            failed
        ), f"exit statuses {codes}; watch: {short(watches[-1].stderr)}; export: {short(exports[-1].stderr)}"


main(scenario)
