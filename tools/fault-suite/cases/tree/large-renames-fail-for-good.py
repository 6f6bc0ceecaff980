"""On a shard that is over 60% full, what renames have split must still be merged, or else the
routing table fills and large renames fail for good.

Jobs write 75 KB of names in /staging and publish the directory by renaming it into /lake. To be
quick, each target is 100 names deep, so that a job leaves 100 split directories and not one.
CONTROL=1 runs the same jobs on a shard that is 20% full.
"""

import time

from harness.case import CONTROL, main, say, within
from harness.cluster import ONE_OF_EACH, Launched
from harness.load import in_parallel, long_names

LIMIT, JOBS, DEPTH, PATIENCE = 512, 340, 100, 60


def scenario():
    with Launched(*ONE_OF_EACH, settings=dict(memory_limit_mib=LIMIT)) as cluster:
        for volume in range(1 if CONTROL else 12):  # 25 MiB each
            cluster.load(long_names(f"/other{volume}", 75_000))
        cluster.load(path for job in range(JOBS) for path in long_names(f"/staging/{job}", 300))
        cluster.load(f"/lake/{job}" + "/d" * depth + "/" for job in range(JOBS) for depth in range(DEPTH))
        time.sleep(3)
        publish = lambda ask, job: ask.rename(f"/staging/{job}", f"/lake/{job}" + "/d" * (DEPTH - 1) + "/out")
        first_answers = in_parallel(cluster, range(JOBS), publish, clients=32)
        left = [job for job, answer in enumerate(first_answers) if not answer["ok"]]
        say(cluster.run("shard", "list"))

        ask, answers = cluster.client(timeout=5), []
        while left and within(PATIENCE, lambda: answers.append(publish(ask, left[0])) or answers[-1]["ok"], pause=10):
            left.pop(0)
        planner = cluster.planner()
        say(cluster.run("status")[-500:])
        if left:
            return True, (
                f"after {JOBS - len(left)} renames the next gave {answers[-1]['error']} for {PATIENCE} s, with no "
                f"other load; {planner.get('split_directories')} split directories are left"
            )
        return False, f"all {JOBS} renames succeeded"


main(scenario)
