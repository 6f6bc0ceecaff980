"""A cluster runs as a user of its own. An operator runs it once as root, to look into something, and then as that user.

Root's files now keep the nodes from starting, on every machine alike. They must name the owner as the cause, and
not blame the disk or advise an empty folder. With CONTROL=1 the second run is as the user too.
"""

import os
import shutil

from harness.case import CONTROL, main, shell, short, wait_for, within
from harness.cluster import ONE_OF_EACH, Hosts

USER = 65534


def scenario():
    with Hosts(*ONE_OF_EACH, hosts=["127.0.1.1"], settings={"journal_floor_kib": 256}) as cluster:
        data, serves = f"{cluster.dir}/127.0.1.1", lambda: cluster.once("stat", path="/")["ok"]
        cluster.program = shutil.copy(cluster.program, cluster.root)
        for folder in os.environ["TMPDIR"], cluster.root:
            os.chmod(folder, 0o755)
        shell("chown", "-R", str(USER), cluster.dir)

        def run_as(user, *flags):
            host = cluster.spawn("host", "--data", data, "--host", "127.0.1.1", *flags, user=user)
            wait_for(30, serves, "the cluster did not start")
            for volume in range(4):
                cluster.fill(f"/v{host.pid}-{volume}", 20000)
            host.terminate()
            host.wait()

        run_as(USER, "--format")
        run_as(USER if CONTROL else 0)
        cluster.spawn("host", "--data", data, "--host", "127.0.1.1", user=USER)
        if within(8, serves):
            return False, "the cluster serves"
        logs = [open(f"{data}/{name}.log").read().splitlines() for name in cluster.members]
        said = sorted({line for log in logs for line in log if line.startswith("error")})
        is_misleading = any("disk" in line or "empty folder" in line for line in said)
        names_owner = any("belongs to user 0" in line for line in said)
        return is_misleading or not names_owner, f"the nodes said: {' | '.join(map(short, said))}"


main(scenario)
