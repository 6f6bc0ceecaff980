"""While other volumes have a steady trickle of large renames, a spread volume that fills one shard
must still be moved to the empty one.

Eight volumes each receive two directories of 75 KB a second. The planner merges those all the time,
and it evens out shards only when it has no job. CONTROL=1 has no such renames.
"""

import threading
import time

from harness.case import CONTROL, main, within
from harness.cluster import ONE_OF_EACH, Launched
from harness.load import long_names

LIMIT, PARTS, BUSY, RING, PATIENCE = 256, 10, 8, 24, 45


def keep_renaming(ask, number, is_over):
    """Takes each of a ring of directories to the next volume and, in the next lap, back."""
    time.sleep(number * 0.7)
    here, there = f"/busy{number}/in", f"/busy{(number + 1) % BUSY}/out"
    for _ in range(20):
        for job in range(RING):
            if is_over.wait(0.5):
                return
            ask.rename(f"{here}/{job}", f"{there}/{job}")
        here, there = there, here


def scenario():
    with Launched(*ONE_OF_EACH, "--shards", "2", settings=dict(memory_limit_mib=LIMIT)) as cluster:
        ask, is_over = cluster.client(timeout=20), threading.Event()
        cluster.load(f"/v/{part}/" for part in range(PARTS))
        for part in range(1, PARTS):
            cluster.run("split", "/v", "--at", str(part))
        cluster.run("volume", "move", "v", "0")
        for number in range(BUSY):
            ask.mkdirs(f"/busy{number}/out")
            cluster.attempt("volume", "move", f"busy{number}", "1")
            cluster.load(path for job in range(RING) for path in long_names(f"/busy{number}/in/{job}", 300))
        for number in range(0 if CONTROL else BUSY):
            threading.Thread(
                target=keep_renaming, args=(cluster.client(timeout=20), number, is_over), daemon=True
            ).start()
        time.sleep(15)

        for batch in range(
            28
        ):  # 10 MiB each, evenly over the parts, and 280 MiB in all, of the 512 that the cluster has.
            paths = [path for part in range(PARTS) for path in long_names(f"/v/{part}", 3000, start=3000 * batch)]
            if not within(PATIENCE, lambda: cluster.load(paths, must=False), pause=2):
                sizes = cluster.shard_sizes()
                error = ask("create", path="/v/0/f").get("error", "ok")
                is_over.set()
                recovered = within(30, lambda: ask("create", path="/v/0/f")["ok"], pause=1)
                return True, (
                    f"imports were refused for {PATIENCE} s, and a create gave {error}; the shards held "
                    f"{' and '.join(sizes)} of {LIMIT} MiB each; once the renames stopped it "
                    f"{'recovered' if recovered else 'did not recover'}"
                )
            time.sleep(0.7)
        is_over.set()
        return False, "the volume grew to 280 MiB"


main(scenario)
