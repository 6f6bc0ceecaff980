"""A tenant's `txn` on large entries of a split volume never commits while other volumes rename a few files.

`quiet` sends one `txn` at a time, which sets the size of 20 files with 8 KiB of data and extended attributes in four
partitions. That takes 10 ms. Then another tenant renames one file with 2 KiB of data between each of 40 pairs of its
own volumes, about 600 times a second in all. That is 3% of the rate at which the log admits such entries, and none is
refused.

It demands that four such transactions succeed. The control makes as many renames between two pairs of volumes.
DEFAULT=1 sets no memory limit, and has 48 steps in eight partitions beside 80 pairs.
"""

import os
import threading
import time

from harness.case import CONTROL, main, need, now
from harness.cluster import ONE_OF_EACH, Launched
from harness.tenants import b64, flood, tenant

DEFAULT = os.environ.get("DEFAULT") == "1"
PARTITIONS, STEPS, FILES = (8, 48, 80) if DEFAULT else (4, 20, 40)
PAIRS = 2 if CONTROL else FILES


def scenario():
    with Launched("--tls", *ONE_OF_EACH, settings=None if DEFAULT else dict(memory_limit_mib=256)) as cluster:
        cluster.run("settings", "set", "auto-split", "paused")  # Or it would merge the small volume again.
        tenant(cluster, "quiet"), tenant(cluster, "other", *(f"{end}{n}" for n in range(PAIRS) for end in "ab"))
        for n in range(1, PARTITIONS):
            cluster.run("split", "/quiet", "--at", n)
        quiet, other, value = cluster.client("--as", "quiet"), cluster.client("--as", "other"), b64(os.urandom(4000))
        steps = [dict(op="set_attr", path=f"/quiet/{n % PARTITIONS}-{n}", size=1) for n in range(STEPS)]
        for step in steps:
            quiet.must("create", path=step["path"], data=value, xattrs={"a": value})
        for n in range(FILES):
            other.must("create", path=f"/a{n % PAIRS}/{n}", data=b64(bytes(2000)))
        quiet.must("txn", ops=steps)
        is_done, renamed = threading.Event(), {}

        def renames():
            while not is_done.is_set():
                for source, target in "ab", "ba":
                    for n in range(FILES):
                        yield {"op": "rename", "from": f"/{source}{n % PAIRS}/{n}", "to": f"/{target}{n % PAIRS}/{n}"}
                    time.sleep(0.065)

        thread = threading.Thread(target=lambda: renamed.update(flood(cluster, "other", renames(), flush=True)))
        thread.start(), time.sleep(1)
        outcomes = []
        for _ in range(4):
            began = now()
            outcomes.append(f"{quiet('txn', ops=steps).get('error', 'ok')} in {now() - began:.2f} s")
            time.sleep(0.3)
        is_done.set(), thread.join()
        need(list(renamed) == ["ok"], f"the renames gave {renamed}")
        return not all(it.startswith("ok") for it in outcomes), f"the transactions: {', '.join(outcomes)}"


main(scenario)
