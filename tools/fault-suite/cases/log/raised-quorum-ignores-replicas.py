"""A grid of 5 x 1 promises to survive two bad disks, but the log may have been trimmed for the
smaller grid before it.

1. In a grid of 3 x 1, one replica of three is down. A file is created, and the log is trimmed on
   the other two.
2. The grid is reshaped to 5 x 1, with a write quorum of 3.
3. The two replicas lose their disks, and all three start again.

The file must survive, unless the reshape was refused. With CONTROL=1 the grid is 5 x 1 from the
start.
"""

import shutil
import time

from harness.case import CONTROL, main, need, say, within
from harness.cluster import Hosts


def scenario():
    with Hosts("--grid", "5x1" if CONTROL else "3x1", "--replicas", "3", settings=dict(trim_slack_s=1)) as cluster:
        cluster.start_all()
        for number in [] if CONTROL else [4, 5]:
            add = cluster.spawn(
                "member", "add", "acceptor", "--name", f"spare-{number}", "--address", f"127.0.1.{number}:7400"
            )
            cluster.start(f"spare-{number}")
            need(add.wait(30) == 0, "cannot add a spare")
        time.sleep(2)
        cluster.kill("replica-0-2")
        need(cluster.once("mkdir", path="/v")["ok"] and cluster.once("create", path="/v/a")["ok"], "no write")
        time.sleep(5)
        if not CONTROL:
            # Without --force the command would refuse by itself, and the leader would not be asked.
            reshape = cluster.attempt("grid", "reshape", "5x1", "--force", "--timeout", "30")
            say(reshape.stdout, reshape.stderr)
            if reshape.returncode != 0:
                return False, f"the reshape was refused: {' '.join(reshape.stderr.split())[-150:]}"
            time.sleep(5)
        for name in ["replica-0-0", "replica-0-1"]:
            cluster.kill(name)
            shutil.rmtree(cluster.folders[name])
        cluster.start(*cluster.named("replica"))
        survives = within(30, lambda: cluster.once("stat", path="/v/a")["ok"])
        cluster.show()
        applied = max(cluster.part(name, "replica").get("applied", 0) for name in cluster.named("replica"))
        trimmed = cluster.part("acceptor-0-0", "acceptor").get("trimmed")
        return not survives, (
            f"after two disks were lost, the file is {'there' if survives else 'gone'}: the best replica is at "
            f"slot {applied}, and the log is trimmed through {trimmed}"
        )


main(scenario)
