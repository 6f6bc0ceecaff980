"""A volume that has filled its shard must take writes again once empty shards are added, as
docs/sharding.md says to do.

Its jobs published 80 small directories by rename while the shard was over 60% full, which left 320
split directories. A volume that is out of memory may have only 256 split directories, so the
planner cannot make the split that its cut needs, and it never gets to merging. CONTROL=1 publishes
20 directories.
"""

import time

from harness.case import CONTROL, main, need, say, within
from harness.cluster import ONE_OF_EACH, Launched
from harness.load import in_parallel, long_names

LIMIT, JOBS, PATIENCE = 256, 20 if CONTROL else 80, 75


def scenario():
    with Launched(*ONE_OF_EACH, settings=dict(memory_limit_mib=LIMIT)) as cluster:
        ask = cluster.client(timeout=20)
        for batch in range(7):  # 25 MiB each
            cluster.load(long_names(f"/lake/data/{batch}", 75_000))
        cluster.load(path for job in range(JOBS) for path in long_names(f"/staging/{job}", 300))
        for job in range(JOBS):
            ask.mkdirs(f"/lake/jobs/{job}/attempt/0")
        time.sleep(3)
        publish = lambda ask, job: ask.rename(f"/staging/{job}", f"/lake/jobs/{job}/attempt/0/out")
        need(all(answer["ok"] for answer in in_parallel(cluster, range(JOBS), publish)), "a rename failed")
        for batch in range(7, 40):
            if not cluster.load(long_names(f"/lake/data/{batch}", 15_000), must=False):
                break
        create = lambda: ask("create", path=f"/lake/data/0/new-{time.time()}")
        need(create().get("error") == "no_space", "the volume is not full")

        for _ in range(2):
            cluster.run("shard", "add")
        within(30, lambda: all(node["up"] for node in cluster.status()["nodes"]), pause=0.5)
        time.sleep(3)
        rebalanced = cluster.attempt("shard", "rebalance")
        say(rebalanced.stdout, rebalanced.stderr)
        start = time.monotonic()
        recovered = within(PATIENCE, lambda: create()["ok"], pause=1)
        seconds, planner = time.monotonic() - start, cluster.planner()
        say(cluster.run("shard", "list"), cluster.run("status")[-900:])
        return not recovered, (
            f"{seconds:.0f} s after two shards were added and the rebalance ended, a create gives "
            f"{create().get('error', 'ok')}; the planner has made {planner.get('counts', {}).get('transfers')} "
            f"transfers and given up {planner.get('counts', {}).get('unfinished_moves')} moves"
        )


main(scenario)
