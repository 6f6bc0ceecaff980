"""`gridlog watch` exits if its shard is down when it starts, though it is said to wait out outages.

The shard's replica is down for twice the command's timeout. The watch resumes from a position before one change.

It demands that the change is printed once the shard is back. The control starts the watch before the outage.
"""

import subprocess
import time

from harness.case import CONTROL, main, need, short
from harness.cluster import ONE_OF_EACH, NodeByNode


def scenario():
    with NodeByNode(*ONE_OF_EACH) as cluster:
        cluster.start_all()
        cluster.run("mkdir", "/v")
        command = ["watch", "/v", "--from", cluster.position("/v"), "--count", 1, "--timeout", 2]
        replica = cluster.named("replica")[0]
        if not CONTROL:
            cluster.kill(replica)
        watch = cluster.spawn(*command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        time.sleep(1)
        cluster.kill(replica)
        time.sleep(4)
        cluster.start(replica)
        need(cluster.serve(replica), "the shard did not return")
        cluster.run("create", "/v/file")
        said = watch.communicate(timeout=30)[0]
        return "create /v/file" not in said, f"exit status {watch.returncode}: {short(said)}"


main(scenario)
