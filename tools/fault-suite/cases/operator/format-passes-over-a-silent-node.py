"""`gridlog format` must be refused if a node is up and will not answer.

An acceptor that has served loses its disk, and is formatted while its two peers are frozen. They accept connections.

CONTROL=1 lets the peers run.
"""

import shutil
import signal

from harness.case import CONTROL, main, short
from harness.cluster import Hosts


def scenario():
    with Hosts("--plain", "--lanes", 1) as cluster:
        cluster.start_all()
        cluster.run("mkdir", "/v")
        cluster.kill("node-0")
        shutil.rmtree(cluster.folders["node-0"])
        if not CONTROL:
            cluster.send_signal(signal.SIGSTOP, "node-1", "node-2")
        done = cluster.attempt("format", "--name", "node-0", "--data", cluster.folders["node-0"])
        return done.returncode == 0, short(done.stderr)


main(scenario)
