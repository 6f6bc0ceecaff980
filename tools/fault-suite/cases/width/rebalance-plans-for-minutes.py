"""`shard rebalance` must come to a plan promptly on as many shards as docs/sizing.md plans.

The cluster has 50 shards (SHARDS changes that) and 20,000 small volumes of uneven sizes. A shard is added, as in
docs/sharding.md. It demands that `shard rebalance --dry-run` ends within a minute. With CONTROL=1 there are 10 shards.
"""

import json
import os
import resource

from harness.case import CONTROL, main, need, now
from harness.cluster import ONE_OF_EACH, Launched

SHARDS, SECONDS = 10 if CONTROL else int(os.environ.get("SHARDS", 50)), int(os.environ.get("SECONDS_ALLOWED", 60))


def scenario():
    settings = dict(memory_limit_mib=256, patience_ms=300)
    with Launched(*ONE_OF_EACH, "--shards", SHARDS, settings=settings, in_memory=True, chooses_ports=True) as cluster:
        volumes = "".join(json.dumps({"op": "mkdir", "path": f"/t{n}"}) + "\n" for n in range(20_000))
        cluster.run("pipe", "--in-flight", 200, input=volumes)
        cluster.load(f"/t{n}/file-{k}" for n in range(2000) for k in range(20_000 // (n + 1)))
        cluster.run("shard", "add", "--force")
        began, before = now(), resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
        done = cluster.attempt("shard", "rebalance", "--dry-run", seconds=SECONDS)
        need(done.returncode in (0, 124), done.stderr)
        cpu = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - before
        said = "had printed nothing" if done.returncode else "ended"
        return (
            done.returncode != 0,
            f"on {SHARDS} shards it {said} after {now() - began:.0f} s, with {cpu:.0f} s of CPU",
        )


main(scenario)
