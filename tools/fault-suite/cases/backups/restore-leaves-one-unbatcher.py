"""A restored cluster has as many of each role as the original, so it survives the loss of any one node if that did.

The original's batchers are unbatchers too, and one more unbatcher is added, as under "Growing".

CONTROL=1 adds none.
"""

import os
import signal

from harness.case import CONTROL, main
from harness.cluster import Launched
from harness.layouts import serves
from harness.programs import site


def unbatchers(cluster):
    return [name for name, it in cluster.nodes().items() if "unbatcher" in it["roles"]]


def scenario():
    backup = site.path("backups", "monday")
    with Launched("--lanes", 1, "--batchers", 3, "--unbatchers", 0) as cluster:
        if not CONTROL:
            cluster.run("member", "add", "unbatcher")
        before = unbatchers(cluster)
        cluster.run("backup", "--to", backup)
    site.restore(backup, "restored")
    with Launched(name="restored") as cluster:
        after = unbatchers(cluster)
        os.kill(cluster.pid(after[-1]), signal.SIGKILL)
        survives = serves(cluster, 8)
        return not survives, f"{len(before)} unbatchers became {len(after)}; it serves without one: {survives}"


main(scenario)
