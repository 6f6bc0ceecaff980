"""A rollback copies a live directory, and calls its file gone, if a tenant moves it while the tree is read.

The tenant moves `/acme/a/b/trip`, which has not been listed yet, to `/acme/trip`, which has. The rollback may name the
directory, but must not make it again or say that its file "has gone for good, or has been moved out of this tree".

CONTROL=1 moves it just before the rollback.
"""

import signal
import subprocess

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched
from harness.holds import start_held
from harness.programs import site


def scenario():
    with Launched(*ONE_OF_EACH, in_memory=True) as cluster:
        cluster.run("mkdir", "-p", "/acme/a/b/trip")
        cluster.run("create", "/acme/a/b/trip/photo")
        cluster.run("trash", "set", "/acme", "--keep", 172800)
        cluster.run("backup", "--to", yesterday := site.path("yesterday"))
        CONTROL and cluster.run("mv", "/acme/a/b/trip", "/acme/trip")
        held = start_held(cluster, "/acme/a/b", "rollback", "/acme", "--from", yesterday, stderr=subprocess.PIPE)
        CONTROL or cluster.run("mv", "/acme/a/b/trip", "/acme/trip")
        held.send_signal(signal.SIGCONT)
        said = held.communicate()[1]
        return "gone for good" in said or "make 1" in said, f"{said}; {cluster.run('find', '/acme')}"


main(scenario)
