"""Frontends' hosts come and go: sidecars are added in one change and removed in another, again and again.

The sidecars never start, which the cluster must not mind. After each round the cluster has its first members only. A
round has 6,000 sidecars, or a third as many after a failure, down to 3. After at most 90,000 in all, it must still be
possible to add ten batchers. CONTROL=1 stops after 12,000.
"""

import itertools
import re

from harness.case import CONTROL, main, need, say, short
from harness.cluster import SMALL, Hosts

MOST = 12_000 if CONTROL else 90_000


def scenario():
    with Hosts(*SMALL, "--lanes", 1, in_memory=True) as cluster:
        cluster.start_all()
        gone, count = 0, 6000
        for turn in itertools.count(1):
            if gone >= MOST or count < 3:
                break
            with open(hosts := cluster.path("frontends"), "w") as file:
                file.writelines(f"127.{turn}.{n // 250}.{n % 250 + 1} sidecar\n" for n in range(count))
            added = cluster.attempt("member", "add", "sidecar", "--hosts", hosts, "--no-wait", "--timeout", 5)
            if added.returncode != 0:
                say(f"after {gone}, adding {count} failed:", short(added.stderr))
                count //= 3
                continue
            names = re.findall(r"sidecar-\d+", added.stdout)
            cluster.run("member", "remove", *names)
            gone += len(names)
            say(gone, "sidecars have come and gone")
        need(len(cluster.nodes()) == len(cluster.members), "some sidecars are still members")
        for port in range(7400, 7420, 2):
            address = f"127.200.200.200:{port}"
            done = cluster.attempt("member", "add", "batcher", "--address", address, "--no-wait", "--timeout", 10)
            if done.returncode != 0:
                return True, f"after {gone} sidecars had come and gone, no batcher can be added: {short(done.stderr)}"
        return False, f"after {gone} sidecars had come and gone, batchers can be added"


main(scenario)
