"""A shard of only 10,000 files has taken a few million writes. All its replicas are killed and
started again at once.

Service must be normal within 2 s. CONTROL=1 does the same with `journal_floor_kib` at 16 MiB.
"""

import subprocess
import time

from harness.case import CONTROL, exceeds, main, now, wait_for, within
from harness.cluster import A_HOST_FOR_EACH_NODE, Hosts
from harness.load import bench

# The load stops just before a checkpoint would be due, or after so many writes if checkpoints come sooner.
JOURNAL_BYTES, WRITES = 470 << 20, 6_000_000
LOAD = """
[namespace]
files = 10000
volumes = 1
name_bytes = [12, 12]
[mix]
set_attr = 50.0
rename = 50.0
[clients]
connections = 8
"""
SETTINGS = dict(trim_slack_s=1, journal_floor_kib=16384 if CONTROL else None)


def scenario():
    with Hosts(
        "--lanes", 2, "--replicas", 2, "--unbatchers", 0, in_memory=True, settings=SETTINGS, hosts=A_HOST_FOR_EACH_NODE
    ) as cluster:
        cluster.start_all(ready=cluster.is_whole)
        cluster.run("settings", "set", "auto-split", "paused")
        ask = cluster.client(timeout=0.25)
        # An attempt that timed out may have run.
        wait_for(10, lambda: ask("mkdir", path="/kept").get("error") in (None, "exists"), "cannot write")
        load = bench(cluster, LOAD, "--rate", 150_000, "--seconds", 200, "--threads", 1)
        written = lambda: sum(node["counts"]["writes_admitted"] for node in cluster.status()["nodes"] if node["up"])
        disk_bytes = lambda: int(
            subprocess.getoutput(f"du -sb {cluster.folders['replica-0-0']} 2>/dev/null").split()[0]
        )
        wait_for(160, lambda: disk_bytes() > JOURNAL_BYTES or written() > WRITES, "too few writes were made")
        load.kill()
        time.sleep(2)
        count, state_mib = written(), cluster.node("replica-0-0")["replica"]["state_bytes"] / 2**20
        cluster.kill(*cluster.named("replica"))
        cluster.start(*cluster.named("replica"))
        began = now()
        within(60, lambda: ask("stat", path="/kept")["ok"])
        return exceeds(now() - began, 2), (
            f"a shard with {state_mib:.0f} MiB of state and {count} past writes served again {now() - began:.1f} "
            "s after its restart"
        )


main(scenario)
