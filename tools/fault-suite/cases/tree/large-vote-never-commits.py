"""On 16 shards, a rename between volumes that is within every documented limit must get a definite
answer. It locks its whole subtree while it waits.

The directory has 3,200 split directories, with about 850 KB of routes. The planner is paused so
that they stay, as large or busy ones would. A prompt and definite refusal counts as good behaviour.
CONTROL=1 uses 4 shards.
"""

import threading
import time

from harness.case import CONTROL, main, need
from harness.cluster import ONE_OF_EACH, Launched
from harness.load import in_parallel, long_names

SHARDS, JOBS, NAME = 4 if CONTROL else 16, 190, "/" + "n" * 255


def scenario():
    with Launched(*ONE_OF_EACH, "--shards", str(SHARDS)) as cluster:
        cluster.run("split", "--pause")
        ask = cluster.client(timeout=15)
        ask.mkdirs("/lake/tree"), ask.mkdirs("/other")
        # The contents of each job stay in its own volume's partition, so /lake/tree gets holders on all shards.
        cluster.load(path for job in range(JOBS) for path in long_names(f"/staging{job}/out", 300))
        cluster.load(f"/lake/tree/{job}" + NAME * depth + "/" for job in range(JOBS) for depth in range(16))
        publish = lambda ask, job: ask.rename(f"/staging{job}/out", f"/lake/tree/{job}" + NAME * 15 + "/out")
        need(all(answer["ok"] for answer in in_parallel(cluster, range(JOBS), publish)), "a rename failed")

        other, waits, answers = cluster.client(timeout=20), [], []
        renaming = threading.Thread(target=lambda: answers.append(ask.rename("/lake/tree", "/other/tree")), daemon=True)
        renaming.start()
        while renaming.is_alive():
            start = time.monotonic()
            other("create", path=f"/lake/tree/f{len(waits)}")
            waits.append(time.monotonic() - start)
            time.sleep(0.05)
        error = answers[0].get("error", "ok")
        return error in ("unknown", "unavailable"), (
            f"the rename gave {error}; meanwhile creates below the directory took up to {max(waits, default=0):.1f} s"
        )


main(scenario)
