"""A store that is down for 60 s must leave no gap in the archive, and cost no write.

The S3 server is killed while clients write, and is started again a minute later.

CONTROL=1 leaves it up.
"""

import time

from harness.archives import PLACE, Bucket, catch_up, windows
from harness.case import CONTROL, main, need, now
from harness.cluster import SMALL, Launched
from harness.programs import site
from harness.writers import Writers


def scenario():
    bucket = Bucket()
    with Launched(*SMALL, "--lanes", 1, "--shards", 2) as cluster:
        cluster.spawn("archive", "run", "--to", PLACE)
        writers = Writers(cluster, count=1, pause=0.02)
        catch_up(cluster)
        began = now()
        if not CONTROL:
            bucket.kill()
            need(site.attempt("archive", "status", PLACE, "--max-lag", "1h", seconds=20).returncode, "it is still up")
            time.sleep(began + 60 - now())
            bucket.start()
        slot = catch_up(cluster)
        wrong, found = writers.finish(), windows()
        site.run("archive", "status", PLACE, "--max-lag", "30s")
        site.run("restore", "--from", PLACE, "--check", "--at", f"slot:{slot}")
        said = f"the windows are {found}, {len(writers.refused)} writes were refused, and {wrong[:3]} was wrong"
        return bool(len(found) != 1 or writers.refused or wrong), said


main(scenario)
