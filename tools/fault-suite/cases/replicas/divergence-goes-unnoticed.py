"""Replicas that have applied different values in the same slots must notice it, and stop answering.

The case forks the log on purpose, by rolling back more disks than the grid tolerates: all the
acceptors', and those of two replicas. That may lose writes, as docs/guarantees.md says. The third
replica keeps the other branch. What is judged is only whether the cluster notices, or else goes on
giving two answers to one question. With CONTROL=1 nothing is rolled back.
"""

import os
import shutil
import time

from harness.case import CONTROL, main, need, say, wait_for
from harness.cluster import Hosts

ODD, ATTEMPTS = "replica-0-2", 3


def fork():
    with Hosts() as cluster:

        def restart(names, meanwhile):
            cluster.kill(*cluster.running)
            meanwhile()
            cluster.start(*names)
            wait_for(20, lambda: cluster.once("stat", path="/v")["ok"], "the cluster did not resume")

        rolled_back = [name for name in cluster.named("acceptor") + cluster.named("replica") if name != ODD]

        def save():
            for name in rolled_back:
                shutil.copytree(cluster.folders[name], cluster.folders[name] + ".old")

        def roll_back():
            for name in [] if CONTROL else rolled_back:
                shutil.rmtree(cluster.folders[name])
                os.rename(cluster.folders[name] + ".old", cluster.folders[name])

        cluster.start_all()
        need(cluster.once("mkdir", path="/v")["ok"], "no first write")
        restart(cluster.members, save)
        need(cluster.once("create", path="/v/first")["ok"], "no write on the first branch")
        time.sleep(1.5)
        reached = cluster.part(ODD, "replica")["applied"]
        restart([name for name in cluster.members if name != ODD], roll_back)
        for size in range(7):  # More slots in the same time than on the first branch.
            need(cluster.once("create", path=f"/v/second-{size}")["ok"], "no write on the second branch")
        wait_for(20, lambda: cluster.part("replica-0-0", "replica")["applied"] > reached + 20, "the log does not move")
        cluster.start(ODD)
        time.sleep(20)

        client = cluster.client(timeout=5)
        answers = [client("stat", path="/v/first").get("error", "found") for _ in range(60)]
        cluster.show()
        health, verify = cluster.attempt("health").returncode, cluster.attempt("verify", "--timeout", "5")
        say(verify.stdout, verify.stderr)
        return {"found", "not_found"} <= set(answers), (
            f"20 s after the fork, 60 reads of one file gave {answers.count('found')} times the file and "
            f"{answers.count('not_found')} times not_found; `health` exits with {health}, and `verify` with "
            f"{verify.returncode}"
        )


def scenario():
    # The fork is noticed when the branches' log times happen to differ by about a multiple of 500 ms.
    for _ in range(1 if CONTROL else ATTEMPTS):
        shows, line = fork()
        if shows:
            break
    return shows, line


main(scenario)
