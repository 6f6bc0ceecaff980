"""Eight workers commit through a `txn` that checks one lock file, each waiting for its answer. One more client keeps
setting the size of a file. The volume has one boundary, so each `txn` has two owners.

A tenth client then sends two transactions that check the lock too: one that sets that file's mode, and one that
acquires two leases. It demands that both succeed, as one that acquires a single lease does under the same load.
The control leaves out the one `gridlog split`.
"""

import threading
from collections import Counter

from harness.case import CONTROL, main, need, now, wait_for
from harness.cluster import ONE_OF_EACH, Launched

WORKERS = 8
CHECK = dict(op="check", path="/v/lock")


def acquire(path):
    return dict(op="lease_acquire", path=path, ttl_ms=60000)


def scenario():
    with Launched(*ONE_OF_EACH) as cluster:
        client, answers = cluster.client(), Counter()
        cluster.load(f"/v/{name}" for name in ["lock", "log", "x", "y", "z", *(f"w{n}" for n in range(WORKERS))])
        if not CONTROL:
            cluster.run("split", "/v", "--at", "m")

        def repeat(own, request):
            while True:
                answers[own(**request).get("error", "ok")] += 1

        commits = [dict(op="txn", ops=[CHECK, dict(op="set_attr", path=f"/v/w{n}")]) for n in range(WORKERS)]
        for request in [*commits, dict(op="set_attr", path="/v/log", size=1)]:
            threading.Thread(target=repeat, args=(cluster.client(), request), daemon=True).start()
        # The workers take turns at the lock, so their rate is that of the disk, which all the cases share.
        for goal in range(50, 501, 50):
            wait_for(10, lambda goal=goal: answers["ok"] > goal, "the workers get no answers")

        def outcome(*steps):
            began = now()
            return client("txn", ops=[CHECK, *steps]).get("error", "ok"), round(now() - began, 2)

        single = outcome(acquire("/v/x"))
        need(single[0] == "ok", f"a transaction with one lease gave {single}")
        double = outcome(acquire("/v/y"), acquire("/v/z"))
        change = outcome(dict(op="set_attr", path="/v/log", mode=0o600), dict(op="create", path="/v/sealed"))
        return {double[0], change[0]} != {"ok"}, (
            f"one lease gave {single}, two leases {double}, a set_attr {change}, and the other clients {dict(answers)}"
        )


main(scenario)
