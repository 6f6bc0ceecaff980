"""A burst of renames from one shard to another must not take the target past its stated memory.

Each of 500 clients renames one directory of 2,400 empty subdirectories, all at the same moment.
Both shards are about 85% full. CONTROL=1 sends the same renames one at a time. The later ones then
get `no_space`.
"""

import os
import signal
import time

from harness.case import CONTROL, exceeds, main, need, say
from harness.cluster import ONE_OF_EACH, Launched
from harness.load import long_names
from harness.programs import peak_mib

LIMIT, VOLUMES, EACH, CHILDREN = 256, 5, 100, 2400
PROMISED = LIMIT + 128  # docs/memory.md, "What the process takes"


def meek_client(cluster):
    """Hundreds of clients must run at the lowest priority, or they starve the cluster."""
    lowest = lambda: os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    return cluster.client(timeout=20, start_new_session=False, preexec_fn=lowest)


def scenario():
    with Launched(*ONE_OF_EACH, "--shards", "2", settings=dict(memory_limit_mib=LIMIT)) as cluster:
        ask = cluster.client(timeout=20)
        for volume in range(VOLUMES):
            for name, shard in (f"from{volume}", "0"), (f"to{volume}", "1"):
                ask.mkdirs(f"/{name}")
                cluster.attempt("volume", "move", name, shard)
        for volume in range(VOLUMES):
            cluster.load(long_names(f"/to{volume}/old", 135_000))
            cluster.load(f"/from{volume}/{job}/{child:x}/" for job in range(EACH) for child in range(CHILDREN))
        time.sleep(3)
        say(cluster.run("shard", "list"))
        target = cluster.pid("replica-1-0")
        before = peak_mib(target)
        need(before < PROMISED, f"the replica has {before} MiB already")

        renames = [(f"/from{volume}/{job}", f"/to{volume}/{job}") for job in range(EACH) for volume in range(VOLUMES)]
        if CONTROL:
            answers = [ask.rename(*paths) for paths in renames]
        else:
            clients = [meek_client(cluster) for _ in renames]
            for client in clients:  # Opens its session.
                client("mkdir", path="/to0/old")
            batcher = cluster.pid("batcher-0")
            os.kill(
                batcher, signal.SIGSTOP
            )  # For a moment, so that the renames arrive together even on a busy machine.
            for client, (source, to) in zip(clients, renames):
                client.send("rename", **{"from": source, "to": to})
            time.sleep(0.15)
            os.kill(batcher, signal.SIGCONT)
            answers = [client.receive() for client in clients]
        time.sleep(3)
        say(cluster.run("shard", "list"))
        after, done = peak_mib(target) or 0, sum(answer["ok"] for answer in answers)
        need(
            after > PROMISED or all(answer.get("error") in (None, "no_space", "overloaded") for answer in answers),
            "renames timed out, so the machine is too busy",
        )
        return exceeds(after, PROMISED) or after == 0, (
            f"{done} of {len(renames)} renames succeeded; the target's replica went from {before} to {after} MiB "
            f"(limit {LIMIT}, promised at most {PROMISED})"
        )


main(scenario)
