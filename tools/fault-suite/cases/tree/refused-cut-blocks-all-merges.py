"""The planner must go on merging, so that renames succeed, when a volume has 24,576 split
directories and one partition that is too large.

No shard is crowded. The planner is paused only while the state is built, which stands for a spell
in which renames outran it. CONTROL=1 leaves the partition under a quarter of the limit.
"""

import time

from harness.case import CONTROL, main, say, within
from harness.cluster import ONE_OF_EACH, Launched
from harness.load import in_parallel, long_names

LIMIT, JOBS, DEPTH, PATIENCE = 1024, 340, 100, 75


def scenario():
    with Launched(*ONE_OF_EACH, "--shards", "3", settings=dict(memory_limit_mib=LIMIT)) as cluster:
        cluster.run("split", "--pause")
        time.sleep(3)
        ask = cluster.client(timeout=5)
        for name, shard in ("staging", "1"), ("lake", "0"):
            ask.mkdirs(f"/{name}")
            cluster.attempt("volume", "move", name, shard)
        # A second partition of /lake, which will hold the archive. The jobs go to the first.
        ask.mkdirs("/lake/old/archive")
        cluster.run("split", "/lake", "--at", "old")
        for batch in range(4 if CONTROL else 12):  # 25 MiB each
            cluster.load(long_names("/lake/old/archive", 75_000, start=batch * 75_000))
        cluster.load(path for job in range(JOBS) for path in long_names(f"/staging/{job}", 300))
        cluster.load(f"/lake/{job}" + "/d" * depth + "/" for job in range(JOBS) for depth in range(DEPTH))
        publish = lambda ask, job: ask.rename(f"/staging/{job}", f"/lake/{job}" + "/d" * (DEPTH - 1) + "/out")
        left = [
            job for job, answer in enumerate(in_parallel(cluster, range(JOBS), publish, clients=32)) if not answer["ok"]
        ]
        cluster.run("split", "--resume")

        answers = []
        while left and within(PATIENCE, lambda: answers.append(publish(ask, left[0])) or answers[-1]["ok"], pause=5):
            left.pop(0)
        planner = cluster.planner()
        say(cluster.run("shard", "list"), cluster.run("status")[-900:])
        if left:
            return True, (
                f"a rename gave {answers[-1]['error']} for {PATIENCE} s, with no other load; the planner has "
                f"{planner.get('split_directories')} split directories, and has given up "
                f"{planner['counts']['unfinished_moves']} moves and made {planner['counts']['transfers']} "
                "transfers"
            )
        return False, f"all {JOBS} renames succeeded"


main(scenario)
