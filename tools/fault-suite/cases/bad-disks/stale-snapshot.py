"""One snapshot file of one replica goes back to an earlier version, as when a disk loses a rename.

The replica must catch up or rebuild before it answers. Its peers are down for a while, so that it
has to answer. With HASH=current the file `state-hash` is left as it is. With MOVE=1 the volume is
moved to another shard while the peers are down, and must still have its file when they are back.
CONTROL=1 changes no file.
"""

import glob
import os
import time

from harness.case import CONTROL, main, need
from harness.cluster import SMALL, NodeByNode
from harness.disks import only_file_with

VICTIM, PEERS = "replica-0-0", ["replica-0-1", "replica-0-2"]
MOVE = os.environ.get("MOVE") == "1"


def move_without_peers(cluster, ask):
    cluster.attempt("volume", "move", "acme", "1", "--timeout", "10")
    cluster.start(*PEERS)
    need(cluster.serve(*PEERS), "the peers do not come back")
    cluster.attempt("shard", "finish", "--timeout", "20")
    time.sleep(5)
    seen = ask("stat", path="/acme/report")
    need(seen["ok"] or seen["error"] == "not_found", f"the volume cannot be read: {seen}")
    is_verified, _ = cluster.outcome("verify")
    return not seen["ok"], (
        f"with every node up after the move, the acknowledged file is {seen.get('error', 'there')}, and `gridlog "
        f"verify` {'passes' if is_verified else 'fails'}"
    )


def scenario():
    with NodeByNode(*SMALL, "--shards", "2" if MOVE else "1", journal_floor_kib=64) as cluster:
        cluster.start_all()
        for volume in "/acme", "/churn":
            cluster.run("mkdir", volume)
            cluster.put(volume, 0)
        ask, folder = cluster.client(), cluster.checkpoints(VICTIM)
        need(ask("create", path="/acme/early-file")["ok"], "cannot create a file")
        cluster.checkpoint(VICTIM)
        time.sleep(1)
        packs = [only_file_with(b"early-file", f"{folder}/pack-*")]
        kept = packs + ([] if os.environ.get("HASH") == "current" else glob.glob(f"{folder}/state-hash"))
        old = {path: open(path, "rb").read() for path in kept}

        first = ask("create", path="/acme/report", size=1)
        need(first["ok"], "cannot create a file")
        cluster.checkpoint(VICTIM, *PEERS)
        time.sleep(2)
        cluster.kill(VICTIM, *PEERS)
        for path, contents in {} if CONTROL else old.items():
            open(path, "wb").write(contents)

        cluster.start(VICTIM)
        cluster.serve(VICTIM, seconds=8)
        if MOVE:
            return move_without_peers(cluster, ask)
        hasty = cluster.client(timeout=3)
        seen, second = hasty("stat", path="/acme/report"), hasty("create", path="/acme/report", size=2)
        cluster.start(*PEERS)
        need(cluster.serve(*PEERS), "the peers do not come back")
        time.sleep(2)
        if seen.get("error") == "not_found" or second["ok"]:
            return True, (
                f"an acknowledged file is {seen.get('error', 'there')}, and a second create of it (size 2) is "
                f"{'acknowledged' if second['ok'] else second['error']}; with the peers back its size is "
                f"{ask('stat', path='/acme/report').get('size')}"
            )
        if not cluster.is_running(VICTIM):
            cluster.start(VICTIM)
        if not cluster.serve(VICTIM):
            return True, "the replica does not rebuild itself beside two sound peers: " + cluster.last_words(VICTIM)
        return False, "the replica gave no wrong answer, and serves again"


main(scenario)
