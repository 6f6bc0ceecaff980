"""A cluster is made with `--copies 4 --replicas 4`. `member remove` must not take it to two copies without `--force`.

CONTROL=1 leaves out `--copies`, and the second removal is refused.
"""

from harness.case import CONTROL, main, short
from harness.layouts import small, zoned


def scenario():
    with small("--replicas", 4, *([] if CONTROL else ["--copies", 4]), hosts=zoned(1, 1, 1, 1)) as cluster:
        cluster.start_all(ready=cluster.is_whole)
        cluster.run("mkdir", "/v")
        for name in cluster.named("replica")[:2]:
            done = cluster.attempt("member", "remove", name)
        left = [name for name in cluster.nodes() if name.startswith("replica")]
        return len(left) == 2, f"{len(left)} replicas are left, and the last removal said: {short(done.stderr)}"


main(scenario)
