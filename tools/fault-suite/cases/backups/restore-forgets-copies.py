"""A restored cluster must go on trimming its log with one replica down, if the original did.

The original has five rows, three replicas and `--copies 2`. It is backed up, and restored with no layout flag. One
replica is stopped in each. `health` must not say of the new cluster that its log is no longer trimmed.

CONTROL=1 gives the restore `--copies 2` again.
"""

import os
import signal
import time

from harness.case import CONTROL, main, need, short
from harness.cluster import SMALL, Launched
from harness.programs import site


def trouble_without_a_replica(cluster):
    os.kill(cluster.pid("replica-0-2"), signal.SIGKILL)
    time.sleep(5)
    return next(
        (line for line in cluster.attempt("health").stdout.splitlines() if "trimmed" in line and line[0] != " "), None
    )


def scenario():
    backup = site.path("backups", "monday")
    with Launched(*SMALL, "--lanes", 1, "--grid", "5x1", "--replicas", 3, "--copies", 2) as cluster:
        cluster.run("mkdir", "/v")
        cluster.run("backup", "--to", backup)
        need(not trouble_without_a_replica(cluster), "the original does not trim without a replica")
    flags = ["--lanes", 1, "--base-port", site.ports(), *(["--copies", 2] if CONTROL else [])]
    site.run("restore", "--from", backup, "--generation", 1, "--dir", site.path("restored"), *flags)
    with Launched(name="restored") as cluster:
        trouble = trouble_without_a_replica(cluster)
        return bool(trouble), short(trouble or "the restored cluster trims without a replica")


main(scenario)
