"""A volume that has been deleted keeps memory for good, uncounted, if a leased file was once renamed out of it.

Each job makes a scratch volume, writes a leased file there, renames its directory into a lasting volume, and deletes
the scratch volume. The results are deleted too, so the namespace is empty after each round. The shard's limit is 16
MiB. Once it has warmed up, the replica must not grow by that whole limit. The control takes no leases.
"""

import json

from harness.case import CONTROL, exceeds, main, need, say
from harness.cluster import ONE_OF_EACH, NodeByNode
from harness.programs import resident_mib

LIMIT_MIB, WARMING_ROUNDS, ROUNDS, JOBS = 16, 5, 20, 1000


def steps(job):
    scratch = f"/scratch-{job:07}"
    yield dict(op="mkdir", path=scratch)
    yield dict(op="mkdir", path=f"{scratch}/out")
    yield dict(op="create", path=f"{scratch}/out/file")
    yield (
        dict(op="stat", path=scratch)
        if CONTROL
        else dict(op="lease_acquire", path=f"{scratch}/out/file", ttl_ms=60_000)
    )
    yield {"op": "rename", "from": f"{scratch}/out", "to": f"/results/{job}"}
    yield dict(op="delete", path=scratch)
    yield dict(op="delete", path=f"/results/{job}", recursive=True, break_leases=True)


def scenario():
    with NodeByNode(*ONE_OF_EACH, memory_limit_mib=LIMIT_MIB) as cluster:
        cluster.start_all()
        [replica] = cluster.named("replica")
        cluster.run("mkdir", "/results")

        def memory():
            state = cluster.part(replica, "replica")["state_bytes"] >> 10
            return resident_mib(cluster.running[replica].pid), state

        for round in range(ROUNDS):
            jobs = map(steps, range(round * JOBS, (round + 1) * JOBS))
            lines = "".join(json.dumps(step) + "\n" for stage in zip(*jobs) for step in stage)
            answers = cluster.run("pipe", "--in-flight", 256, input=lines)
            need('"ok":false' not in answers, f"a step failed: {answers[answers.find('false') :][:200]}")
            if round < WARMING_ROUNDS:
                warm, _ = memory()
            say("{} jobs: {} MiB resident, and a state of {} KiB".format((round + 1) * JOBS, *memory()))
        need(cluster.run("ls", "/").split() == ["results/"] and not cluster.run("ls", "/results"), "something is left")
        resident, state = memory()
        return exceeds(resident - warm, LIMIT_MIB), (
            f"with one empty volume and a state of {state} KiB, the replica had grown from {warm} to {resident} MiB"
        )


main(scenario)
