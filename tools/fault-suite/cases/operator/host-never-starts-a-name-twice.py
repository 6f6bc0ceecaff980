"""`gridlog host` must start a node that is added to its machine, even under the name of one that was removed.

CONTROL=1 gives the new node another name.
"""

import shutil
import time

from harness.case import CONTROL, main, short, wait_for
from harness.cluster import ONE_OF_EACH, Hosts

HOST = "127.0.1.1"


def scenario():
    with Hosts(*ONE_OF_EACH, hosts=[HOST]) as cluster:
        cluster.spawn("host", "--host", HOST, "--data", f"{cluster.dir}/{HOST}", "--format")
        wait_for(60, cluster.is_whole, "the cluster did not start")
        add = ["member", "add", "batcher", "--address", f"{HOST}:7500", "--timeout", 15, "--name"]
        cluster.run(*add, "extra")
        cluster.run("member", "remove", "extra", "--force")
        time.sleep(3)
        shutil.rmtree(f"{cluster.dir}/{HOST}/extra")
        done = cluster.attempt(*add, "another" if CONTROL else "extra")
        return done.returncode != 0, short(done.stderr)


main(scenario)
