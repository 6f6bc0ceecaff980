"""A shard has 30 million files, which take 2 GiB. Its only replica is killed and started again.

Service must be normal within 2 s. CONTROL=1 has 300,000 files.
"""

from harness.case import CONTROL, exceeds, main, need, now, within
from harness.cluster import ONE_OF_EACH, NodeByNode
from harness.load import workload_file

FILES = 300_000 if CONTROL else 30_000_000


def scenario():
    with NodeByNode(*ONE_OF_EACH[:-1], "2", memory_limit_mib=3072) as cluster:
        cluster.start_all()
        cluster.run("mkdir", "/kept")
        workload = workload_file(cluster, "[mix]\nstat = 100.0\n")
        cluster.run("bench", "--workload", workload, "--files", FILES, "--load-only")
        state_mib, ask = cluster.part("replica-0-0", "replica")["state_bytes"] >> 20, cluster.client(timeout=0.25)
        cluster.kill("replica-0-0")
        cluster.start("replica-0-0")
        began = now()
        need(within(120, lambda: ask("stat", path="/kept")["ok"]), "the shard does not come back")
        return exceeds(now() - began, 2), (
            f"a shard of {state_mib} MiB served again {now() - began:.1f} s after its restart"
        )


main(scenario)
