"""`latest` and `status --max-lag` must reach as far as plain `status` does.

A shard of two replicas gets its first volume. Later one of them is down, and that shard's archiver restarts twice, so
its two newest bases are unproven. The base before them reaches the end.

CONTROL=1 gives the shard its volume before the archive begins.
"""

import glob
import time

from harness.archives import catch_up, windows
from harness.case import CONTROL, main, say, short, wait_for
from harness.cluster import SMALL, Launched
from harness.programs import end, site

FOLDER = site.path("vault", "prod")


def scenario():
    with Launched(*SMALL, "--lanes", 1, "--replicas", 2) as cluster:
        cluster.run("split", "--pause")
        cluster.run("mkdir", "/acme")
        cluster.run("shard", "add")
        if CONTROL:
            cluster.put("acme", 1)

        def run(shard):
            return cluster.spawn("archive", "run", "--to", FOLDER, "--shard", shard)

        def bases():
            return len(glob.glob(f"{FOLDER}/*/bases/1-*/manifest.json"))

        first, second = run(0), run(1)
        catch_up(cluster, FOLDER)
        time.sleep(3)
        cluster.put("acme", 1)
        time.sleep(5)
        with cluster.frozen(next(it for it in cluster.nodes() if it.startswith("replica-1"))):
            for _ in range(2):
                end(second)
                before, second = bases(), run(1)
                wait_for(60, lambda: bases() > before, "no base follows a restart")
                time.sleep(2)
            cluster.run("create", "/acme/late")
            time.sleep(3)
            end(first), end(second)
    whole, quick = (site.attempt("archive", "status", FOLDER, *it) for it in ([], ["--max-lag", "1h"]))
    site.run("restore", "--check", "--from", FOLDER, "--at", f"slot:{windows(FOLDER)[-1][1]}")
    done = site.attempt("restore", "--check", "--from", FOLDER, "--at", "latest")
    say(whole.stdout, quick.stdout, quick.stderr)
    said = f"`status` exits {whole.returncode} with {windows(FOLDER)}, --max-lag {quick.returncode}"
    said += f", `latest` {done.returncode}"
    return whole.returncode == 0 and bool(quick.returncode or done.returncode), f"{said}: {short(done.stderr)}"


main(scenario)
