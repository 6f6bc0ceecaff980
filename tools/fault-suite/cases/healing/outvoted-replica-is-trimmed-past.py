"""An outvoted replica may have the only right copy, so it must keep it until the operator has decided.

Two replicas of three have the same wrong name, as after one was rebuilt from the other. The outvoted one is down for
10 s, in which its peers make checkpoints, and is started again. The manual's steps for a wrong majority must bring
back the name that was acknowledged.

CONTROL=1 leaves it running.
"""

import glob
import os
import time

from harness.case import CONTROL, main, need, short, wait_for
from harness.cluster import A_HOST_FOR_EACH_NODE, SMALL, Hosts
from harness.disks import diverge

RIGHT, WRONG = b"the-right-name", b"the-wrong-name"


def scenario():
    with Hosts(*SMALL, "--lanes", 1, hosts=A_HOST_FOR_EACH_NODE, settings={"journal_floor_kib": 256}) as cluster:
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
        wait_for(30, lambda: glob.glob(f"{cluster.checkpoints(right)}/outvoted-*"), "it is only disputed")
        if not CONTROL:
            cluster.stop(right)
        time.sleep(6)
        cluster.checkpoint(*wrong)
        time.sleep(2)
        if not CONTROL:
            cluster.start(right)
        time.sleep(4)

        cluster.stop(right, *wrong)
        for name in wrong:
            os.rename(cluster.checkpoints(name), cluster.path(f"{name}.aside"))
        for verdict in glob.glob(f"{cluster.checkpoints(right)}/outvoted-*"):
            os.remove(verdict)
        cluster.start(right, *wrong)
        if not cluster.serve(right, *wrong):
            return True, f"the shard did not come back: {cluster.node(right).get('waiting')}"
        listing = short(cluster.run("ls", "/v"))
        return listing != RIGHT.decode(), f"after the manual's steps /v has {listing}"


main(scenario)
