"""A tenant's write beside a rollback ends under a `.rollback-` name at the volume's top, outside the rolled-back path.

Since the backup `current` has become `previous`, and a new `current` is there. Once the rollback has read the tree,
the tenant writes a file in each. The manual lets a directory "that is moved back" take such writes along. Both files
must then still be somewhere in the rolled-back path.

CONTROL=1 writes only in `previous`.
"""

import signal
import subprocess

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched
from harness.holds import start_held
from harness.programs import site

CURRENT, PREVIOUS = "/acme/site/current", "/acme/site/previous"


def scenario():
    with Launched(*ONE_OF_EACH, in_memory=True) as cluster:
        for path in (CURRENT, PREVIOUS):
            cluster.run("mkdir", "-p", path)
        cluster.run("trash", "set", "/acme", "--keep", 172800)
        cluster.run("backup", "--to", yesterday := site.path("yesterday"))
        cluster.run("rm", PREVIOUS)
        cluster.run("mv", CURRENT, PREVIOUS)
        cluster.run("mkdir", CURRENT)
        command = "rollback", "/acme/site", "--from", yesterday
        held = start_held(cluster, "-site%previous", *command, stderr=subprocess.PIPE)
        cluster.run("create", f"{PREVIOUS}/late")
        CONTROL or cluster.run("create", f"{CURRENT}/other")
        held.send_signal(signal.SIGCONT)
        said = held.communicate()[1]
        return "/late" not in cluster.run("find", "/acme/site"), f"{said}; {cluster.run('find', '/acme')}"


main(scenario)
