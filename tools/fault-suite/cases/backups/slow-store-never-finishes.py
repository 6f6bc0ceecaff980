"""A backup of 22 MB to a bucket that takes 2 MB/s must end within two minutes.

One volume is being changed meanwhile. CONTROL=1 gives the bucket 4 MB/s.
"""

import os
import threading
import time

from harness.case import CONTROL, main, short
from harness.cluster import Launched
from harness.store import Store

RATE, FILES = 4e6 if CONTROL else 2e6, 100_000


def scenario():
    cluster = Launched("--replicas", "2", "--lanes", "1", "--unbatchers", "0", name="cluster")
    cluster.run("settings", "set", "auto-split", "paused")
    cluster.down()
    cluster.tune(journal_floor_kib=4096)
    cluster.up()
    listing = "".join(f"f 1 644 0 1 {os.urandom(100).hex()}\0" for _ in range(FILES))
    cluster.run("import", "-", "--into", "/v", input=listing)

    # Importing the same names again fills the journal, and leaves the state as large as it is.
    done = threading.Event()

    def write():
        for turn in range(200):
            cluster.attempt(
                "import", "-", "--into", "/v", input=f"f 1 644 0 1 new-{turn}\0" + listing[: len(listing) // 4]
            )
            if done.wait(1):
                return

    writer = threading.Thread(target=write, daemon=True)
    writer.start()
    time.sleep(5)

    sent = []
    store = Store(cluster, lambda size: sent.append(size) or time.sleep(size / RATE))
    began = time.monotonic()
    backup = cluster.attempt("backup", "--to", "s3://vault/monday", env=store.env, seconds=120)
    failure = backup.returncode and short(backup.stderr)
    done.set()
    writer.join()
    line = f"{sum(sent) / 1e6:.0f} MB were sent in {time.monotonic() - began:.0f} s, for a state of about 22 MB"
    return bool(failure), f"{line}: {failure}" if failure else line


main(scenario)
