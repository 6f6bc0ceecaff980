"""A node must start although its folder holds a file that is not gridlog's, and that only root may read.

Each node's folder is the top of a file system with quotas, so it has root's `aquota.user`. The nodes run as a user of
their own, and are restarted. With CONTROL=1 the folders have no such file.
"""

import os
import shutil

from harness.case import CONTROL, main, shell, short, wait_for, within
from harness.cluster import ONE_OF_EACH, Hosts

USER = 65534


def scenario():
    with Hosts(*ONE_OF_EACH, hosts=["127.0.1.1"]) as cluster:
        data, serves = f"{cluster.dir}/127.0.1.1", lambda: cluster.once("stat", path="/")["ok"]
        cluster.program = shutil.copy(cluster.program, cluster.root)
        for folder in os.environ["TMPDIR"], cluster.root:
            os.chmod(folder, 0o755)
        shell("chown", "-R", str(USER), cluster.dir)
        command = ["host", "--data", data, "--host", "127.0.1.1"]
        host = cluster.spawn(*command, "--format", user=USER)
        wait_for(30, serves, "the cluster did not start")
        host.terminate()
        host.wait()
        for name in [] if CONTROL else cluster.named("acceptor") + cluster.named("replica"):
            os.close(os.open(f"{data}/{name}/aquota.user", os.O_CREAT | os.O_WRONLY, 0o600))
        cluster.spawn(*command, user=USER)
        if within(30, serves):
            return False, "the cluster serves"
        lines = open(f"{data}/{cluster.named('replica')[0]}.log").read().splitlines()
        return True, f"the cluster does not serve: {short(lines[-1])}"


main(scenario)
