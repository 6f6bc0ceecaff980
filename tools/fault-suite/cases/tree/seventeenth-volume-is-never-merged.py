"""While 16 volumes have a steady trickle of large renames, the split directories of volumes with
later names must still be merged.

Otherwise their routing tables only grow, until large renames are refused. CONTROL=1 has 8 such
volumes.
"""

import threading
import time

from harness.case import CONTROL, main, need, within
from harness.cluster import ONE_OF_EACH, Launched
from harness.load import long_names

BUSY, RING, PATIENCE = 8 if CONTROL else 24, 24, 60


def keep_renaming(ask, number, is_over):
    """Takes each of a ring of directories to the next volume and, in the next lap, back."""
    here, there = f"/busy{number}/in", f"/busy{(number + 1) % BUSY}/out"
    for _ in range(20):
        for job in range(RING):
            if is_over.wait(0.5):
                return
            ask.rename(f"{here}/{job}", f"{there}/{job}")
        here, there = there, here


def is_split(cluster, volume):
    row = next(line for line in cluster.run("volume", "list").splitlines() if line.split()[0].lstrip("/") == volume)
    return "+" in row  # Such as 5353+1, for the home partition and one more.


def scenario():
    with Launched(*ONE_OF_EACH) as cluster:
        ask, is_over = cluster.client(timeout=20), threading.Event()
        ask.mkdirs("/zoo")
        cluster.load(long_names("/yard/job", 300))
        for number in range(BUSY):
            ask.mkdirs(f"/busy{number}/out")
            cluster.load(path for job in range(RING) for path in long_names(f"/busy{number}/in/{job}", 300))
        for number in range(BUSY):
            threading.Thread(
                target=keep_renaming, args=(cluster.client(timeout=20), number, is_over), daemon=True
            ).start()
        time.sleep(15)
        need(ask.rename("/yard/job", "/zoo/job")["ok"], "the rename failed")
        need(is_split(cluster, "zoo"), "the rename split nothing")
        start = time.monotonic()
        merged = within(PATIENCE, lambda: not is_split(cluster, "zoo"), pause=5)
        is_over.set()
        return not merged, (
            f"{time.monotonic() - start:.0f} s after a rename of 75 KB, its volume is "
            f"{'whole again' if merged else 'still split'}"
        )


main(scenario)
