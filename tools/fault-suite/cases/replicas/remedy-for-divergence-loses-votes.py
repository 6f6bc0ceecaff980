"""In a plain cluster, two wrong replicas outvote the right one. The operator knows that, and carries
out the remedy on the folder that the status names. The cluster must then serve the right state.

CONTROL=1 moves the `replica` folders, whatever the status says.
"""

import glob
import os

from harness.case import CONTROL, main, need, wait_for
from harness.cluster import NodeByNode
from harness.disks import diverge, files_with

WRONG, RIGHT = ["node-0", "node-1"], "node-2"


def scenario():
    with NodeByNode("--plain", "--lanes", "1") as cluster:
        cluster.start(*cluster.members)
        need(cluster.serve(*cluster.members, seconds=60), "the replicas do not serve")
        cluster.run("mkdir", "/acme")
        cluster.run("create", "/acme/report-0")

        def has_saved(name):
            return files_with(b"report-0", f"{cluster.checkpoints(name)}/journal-*")

        wait_for(30, lambda: all(map(has_saved, cluster.members)), "the command is never saved")
        # Each is spoiled while it runs alone, so that neither is outvoted.
        cluster.kill(*cluster.members)
        for name in WRONG:
            diverge(cluster, name, b"report-0", b"report-1")
            cluster.kill(name)
        cluster.start(*cluster.members)

        def advice():
            return next((it for it in cluster.node(RIGHT).get("waiting", []) if "most of the shard" in it), None)

        names_replica_folder = "`replica` folder" in wait_for(60, advice, "the right replica is not outvoted")
        verdicts = wait_for(30, lambda: glob.glob(f"{cluster.checkpoints(RIGHT)}/outvoted-*"), "no verdict is stored")
        cluster.stop(*cluster.members)
        for name in WRONG:
            folder = cluster.checkpoints(name) if names_replica_folder or CONTROL else cluster.folders[name]
            os.rename(folder, cluster.path(f"{name}.aside"))
        os.remove(*verdicts)
        cluster.start(*cluster.members)
        if not cluster.serve(*cluster.members, seconds=60):
            return True, f"the cluster is down after the remedy: {cluster.health()[1]}"
        if not cluster.once("stat", timeout=30, path="/acme/report-0")["ok"]:
            return True, "the acknowledged file is gone after the remedy"
        return False, "the cluster serves the right state"


main(scenario)
