"""An outvoted replica may have the only right copy, so it must keep it until the operator has decided.

Two replicas of three have the same wrong name, as after one was rebuilt from the other. The volume is moved to another
shard. Unless that is refused, the manual's steps for a wrong majority must bring back the name that was acknowledged.

Before the move, the outvoted replica is stopped and the leader node restarts. CONTROL=1 leaves out that restart.
"""

import glob
import os
import time

from harness.case import CONTROL, main, need, short, wait_for
from harness.cluster import A_HOST_FOR_EACH_NODE, SMALL, Hosts
from harness.disks import diverge

RIGHT, WRONG = b"the-right-name", b"the-wrong-name"


def scenario():
    with Hosts(*SMALL, "--lanes", 1, "--shards", 2, hosts=A_HOST_FOR_EACH_NODE) as cluster:
        cluster.start_all(ready=cluster.is_whole)
        cluster.run("mkdir", "/v")
        shard = cluster.shard_of("/v")
        right, *wrong = cluster.named(f"replica-{shard}")
        cluster.run("create", f"/v/{RIGHT.decode()}")
        time.sleep(1)
        cluster.wait_until_saved(right, *wrong)
        cluster.kill(right, *wrong)
        for name in wrong:
            diverge(cluster, name, RIGHT, WRONG)
        need(cluster.serve(*wrong), "the majority does not serve")
        cluster.start(right)
        wait_for(30, lambda: cluster.has_diverged(right), "the replica was not outvoted")
        time.sleep(2)
        cluster.stop(right)
        for name in [] if CONTROL else cluster.named("leader"):
            cluster.stop(name)
            cluster.start(name)
        time.sleep(3)
        moved = cluster.outcome("volume", "move", "v", 1 - shard, "--timeout", 30)
        if not moved[0]:
            return False, moved[1]
        time.sleep(3)

        cluster.stop(right, *wrong)
        for name in wrong:
            os.rename(cluster.checkpoints(name), cluster.path(f"{name}.aside"))
        for verdict in glob.glob(f"{cluster.checkpoints(right)}/outvoted-*"):
            os.remove(verdict)
        cluster.start(right, *wrong)
        need(cluster.serve(right, *wrong), "the shard did not come back")
        listing = short(cluster.run("ls", "/v"))
        return listing != RIGHT.decode(), f"the move gave {moved}, and after the manual's steps /v has {listing}"


main(scenario)
