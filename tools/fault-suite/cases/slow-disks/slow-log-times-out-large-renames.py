"""Every acceptor's syncs take 700 ms, or SYNC_MS. Clients that are willing to wait rename four
directories of 500 files to another volume, which is on another shard. Meanwhile an operator moves
half of another such directory with `gridlog split`. All must succeed.

CONTROL=1 leaves the disks as they are.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from harness.case import CONTROL, main, now, short
from harness.load import Dedicated, in_parallel

SYNC_MS = int(os.environ.get("SYNC_MS", 700))
# A client finds the cluster and opens a session, and its rename takes four trips of two syncs each.
TIMEOUT = 10 + 24 * SYNC_MS // 1000


def scenario():
    with Dedicated(shards=2) as cluster:
        cluster.start_all()
        cluster.load([f"/from/{job}/{file}" for job in range(4) for file in range(500)] + ["/to/"])
        cluster.load(f"/wide/d/{file:03}" for file in range(500))
        cluster.put("/from", 0)
        cluster.put("/to", 1)
        cluster.slow_syncs(cluster.named("acceptor"), 0 if CONTROL else SYNC_MS)

        def rename(client, job):
            client.must("mkdir", path=f"/to/before-{job}")
            began = now()
            answer = client.rename(f"/from/{job}", f"/to/{job}")
            return answer.get("error", "ok"), round(now() - began, 1)

        split = ThreadPoolExecutor().submit(cluster.attempt, "split", "/wide/d", "--at", "250", seconds=3 * TIMEOUT)
        results = in_parallel(cluster, range(4), rename, clients=4, timeout=TIMEOUT)
        split = "ok" if split.result().returncode == 0 else short(split.result().stderr)
        cluster.slow_syncs(cluster.named("acceptor"), 0)
    return split != "ok" or any(word != "ok" for word, _ in results), (
        f"the renames' answers and seconds were {results}; the split gave: {split}"
    )


main(scenario)
