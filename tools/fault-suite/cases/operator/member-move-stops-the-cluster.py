"""`member move` must not stop the cluster by restarting an acceptor that the quorum cannot spare.

One acceptor of three is dead. The operator gives a second one a new, valid address, and `gridlog
up` starts it there at once. CONTROL=1 leaves all three alive.
"""

import os
import signal
import time

from harness.case import CONTROL, main, short
from harness.cluster import Launched
from harness.programs import site


def scenario():
    cluster = Launched(name="cluster")
    cluster.run("mkdir", "/acme")
    if not CONTROL:
        os.kill(cluster.nodes()["acceptor-0-0"]["pid"], signal.SIGKILL)
    time.sleep(3)
    cluster.run("create", "/acme/before")
    moved = cluster.attempt(
        "member", "move", "acceptor-0-1", "--address", "127.0.0.1:" + site.ports(), "--timeout", "10"
    )
    time.sleep(3)
    if cluster.attempt("create", "/acme/after", "--timeout", "20").returncode != 0:
        is_up = cluster.nodes()["acceptor-0-1"]["up"]
        return True, (
            f"no write succeeded in 20 s, with the moved acceptor up: {is_up}; the command said: {short(moved.stderr)}"
        )
    return False, f"the move exited {moved.returncode}, and the cluster serves"


main(scenario)
