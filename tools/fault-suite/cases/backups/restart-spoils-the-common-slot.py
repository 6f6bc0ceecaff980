"""After the acceptors are lost, the replicas must give a backup of one slot, whatever checkpoints they have written.

The replica of shard 1 stops, and that of shard 0 then writes a checkpoint. All the rest is killed, and the replicas
alone are started. `backup --from-replicas` may give up the last writes, but must succeed without `--uneven`.

CONTROL=1 leaves out the checkpoint.
"""

import base64
import os

from harness.case import CONTROL, main, need, short, wait_for
from harness.cluster import SMALL, NodeByNode
from harness.programs import site

AHEAD, BEHIND = "replica-0-0", "replica-1-0"


def scenario():
    floor = 1 << 20 if CONTROL else 64
    with NodeByNode(*SMALL, "--shards", 2, "--replicas", 1, "--lanes", 1, journal_floor_kib=floor) as cluster:
        cluster.start_all()
        cluster.run("mkdir", "/acme")
        cluster.put("/acme", 0)
        ask = cluster.client()
        ask.must("create", path="/acme/file")
        cluster.wait_until_saved(AHEAD, BEHIND)
        cluster.kill(BEHIND)

        def checkpoints():
            return cluster.node(AHEAD)["counts"]["compactions"]

        # The first may have begun before the other shard stopped.
        wanted = checkpoints() + 2

        def has_written():
            for _ in range(20):
                ask.must("set_attr", path="/acme/file", data=base64.b64encode(os.urandom(3000)).decode())
            return CONTROL or checkpoints() >= wanted

        wait_for(60, has_written, "no checkpoint was written")
        cluster.kill(*[name for name in cluster.members if name != BEHIND])
        cluster.start(AHEAD, BEHIND)
        done = cluster.attempt(*cluster.salvage(), "--allow-dropped", "--to", site.path("backups", "last"))
    need(done.returncode == 0 or "no slot in common" in done.stderr, short(done.stderr))
    return done.returncode != 0, short(done.stdout + done.stderr)


main(scenario)
