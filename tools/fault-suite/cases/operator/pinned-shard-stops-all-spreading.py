"""A volume must spread over the shards that have room, whatever other volumes were moved by hand.

A shard is added for one small volume, with `volume move`. Another volume then outgrows one shard,
though not two.

CONTROL=1 adds the shard but moves nothing to it. LISTING=1 imports from a file, so that `import`
places boundaries itself. ALONE=1 begins with one shard, so that only the added one has room.
"""

import json
import os
import time

from harness.case import CONTROL, main, need, short
from harness.cluster import Launched
from harness.programs import site

DIRECTORIES, FILES = 400, 1000


def listing(directories):
    return "".join(
        f"d 0 755 0 1 d{d:03}\0" + "".join(f"f 1 644 0 1 d{d:03}/{os.urandom(90).hex()}\0" for _ in range(FILES))
        for d in directories
    )


def scenario():
    shards = "1" if os.environ.get("ALONE") else "2"
    cluster = Launched("--shards", shards, "--replicas", "2", "--lanes", "1", "--unbatchers", "0", name="cluster")
    cluster.down()
    cluster.tune(memory_limit_mib=64)
    cluster.up()
    cluster.run("mkdir", "/small")
    cluster.run("mkdir", "/large")
    shard = cluster.run("shard", "add").strip()
    if not CONTROL:
        cluster.run("volume", "move", "small", shard)
    elif shards == "1":
        cluster.run("shard", "rebalance")

    def report():
        sizes = cluster.shard_sizes()
        troubles = json.loads(cluster.attempt("health", "--json").stdout)["troubles"]
        return f"the shards hold {', '.join(sizes)}; " + "; ".join(it["detail"] for it in troubles)

    if os.environ.get("LISTING"):
        open(site.path("listing"), "w").write(listing(range(DIRECTORIES)))
        done = cluster.attempt("import", site.path("listing"), "--into", "/large")
        if done.returncode != 0:
            return True, f"import exits {done.returncode}: {short(done.stderr)}; {report()}"
        return False, f"all {DIRECTORIES * FILES} files fit; {report()}"

    # Slowly, and with retries, so that the planner has time to make room.
    for first in range(0, DIRECTORIES, 20):
        part, deadline = listing(range(first, first + 20)), time.monotonic() + 45
        while (done := cluster.attempt("import", "-", "--into", "/large", input=part)).returncode != 0:
            if time.monotonic() > deadline:
                need("memory" in done.stderr or "space" in done.stderr, short(done.stderr))
                return True, f"no room after {first * FILES} files, for 45 s; {report()}"
            time.sleep(3)
        time.sleep(1.5)
    return False, f"all {DIRECTORIES * FILES} files fit; {report()}"


main(scenario)
