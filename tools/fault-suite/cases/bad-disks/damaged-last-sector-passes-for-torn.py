"""A power cut garbles the one sector of a vote log that was being written. Synced votes that it held
must not be dropped in silence.

1. One acceptor of three is down, and files are created one after another.
2. Every node is killed. On one acceptor, the 4 KiB that hold the last vote are filled with noise.
3. Everything starts but the third acceptor, whose disk is sound. No disk was restored from an
   image, so the operator vouches for the two that run, as docs/troubleshooting.md advises. It takes
   --only-copy, since the damaged one last served with the third.
4. The third acceptor returns.

Only one disk is bad, so every acknowledged file must be there. The cluster may wait until step 4.
With ALL=1 no acceptor is ever down and nobody vouches, but the sector is garbled on all three. The
cluster must then stop, or else have every file. With CONTROL=1 the sector before is garbled
instead.
"""

import glob
import os
import random
import time

from harness.case import CONTROL, main, need, need_luck, say, within
from harness.cluster import Hosts

ALL = os.environ.get("ALL") == "1"
SECTOR = 4096


def last_vote(cluster, acceptor, path):
    """The file of the vote log that holds the command for this path, and the command's offset in it."""
    for name in glob.glob(f"{cluster.folders[acceptor]}/votes/segment-*"):
        if (offset := open(name, "rb").read().rfind(os.path.basename(path).encode())) >= 0:
            return name, offset
    return None, 0


def trial():
    with Hosts() as cluster:
        cluster.start_all()
        damaged, behind, sound = acceptors = cluster.named("acceptor")
        ask = cluster.client(timeout=10)
        need(ask("mkdir", path="/v")["ok"], "no first write")
        if not ALL:
            cluster.kill(behind)
        victims, paths = acceptors if ALL else [damaged], []

        # If commits share sectors, the power fails when the last one is partly full.
        def is_partly_full(acceptor):
            return 0.3 < last_vote(cluster, acceptor, paths[-1])[1] % SECTOR / SECTOR < 0.7

        while len(paths) < 100 or (len(paths) < 400 and not all(map(is_partly_full, victims))):
            paths.append(f"/v/file-{len(paths):04}")
            need(ask("create", path=paths[-1])["ok"], f"{paths[-1]} was not created")
        for process in [ask.process, *cluster.running.values()]:
            process.kill()
        cluster.kill(*cluster.running)
        votes = [last_vote(cluster, acceptor, paths[-1]) for acceptor in victims]
        need(sum(name is not None for name, _ in votes) >= min(2, len(victims)), "cannot find the last vote")
        for acceptor, (name, offset) in zip(victims, votes, strict=True):
            # Two votes acknowledge a write, so a third acceptor may have been killed before it wrote its own.
            need_luck(name, f"{acceptor} had yet to vote on the last write")
            with open(name, "r+b") as file:
                os.pwrite(file.fileno(), random.randbytes(SECTOR), (offset // SECTOR - CONTROL) * SECTOR)

        for name in cluster.members:
            if ALL or name != sound:
                cluster.start(name)
        if not ALL:
            time.sleep(3)
            say(cluster.attempt("vouch", "--only-copy", damaged, behind))
            within(8, lambda: cluster.once("stat", timeout=1, path="/v")["ok"])
            cluster.show()
            cluster.start(sound)
        is_well = within(15, cluster.is_well)
        cluster.show()
        noticed = sum("damaged" in cluster.log(name) for name in victims)
        if not cluster.once("stat", path="/v")["ok"]:
            if diverged := [name for name in cluster.named("replica") if cluster.part(name, "replica").get("diverged")]:
                return True, (
                    f"chosen slots were filled again, so {len(diverged)} replicas differ and the shard has stopped"
                )
            need(ALL, "the cluster does not serve, though every node is back")
            return False, f"the cluster has stopped, and {noticed} acceptors say that their logs are damaged"
        ask = cluster.client(timeout=5)
        lost = [path for path in paths if ask("stat", path=path).get("error") == "not_found"]
        return bool(lost), (
            f"{len(lost)} of {len(paths)} acknowledged files are not_found with every node up; {noticed} of "
            f"{len(victims)} damaged acceptors noticed; `health` {'passes' if is_well else 'fails'}"
        )


def scenario():
    """The replicas may have saved the last writes just in time, so it takes three passes to pass."""
    for _ in range(3):
        shows, line = trial()
        if shows:
            break
    return shows, line


main(scenario)
