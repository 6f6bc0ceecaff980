"""A volume that fills over half of its shard is moved without `--force`, while one of its two replicas is down.

Both replicas of the other shard then copy it from the one that is left. Unless the move is refused for its memory,
every replica must stay resident in the limit plus 3/7 of it. CONTROL=1 makes no move.
"""

import json

from harness.case import CONTROL, exceeds, main, need
from harness.cluster import SMALL, NodeByNode
from harness.programs import peak_mib

LIMIT_MIB, FILES, DATA = 300, 35_000, "A" * 5460
BOUND_MIB = LIMIT_MIB + LIMIT_MIB * 3 // 7
LAYOUT = "--grid 1x1 --shards 2 --replicas 2 --lanes 1".split()


def scenario() -> tuple[bool, str]:
    with NodeByNode(*SMALL, *LAYOUT, memory_limit_mib=LIMIT_MIB) as cluster:
        cluster.start_all()
        cluster.run("split", "--pause")
        cluster.run("mkdir", "/v")
        source = cluster.shard_of("/v")
        creates = (json.dumps({"op": "create", "path": f"/v/{number:06}", "data": DATA}) for number in range(FILES))
        answers = cluster.run("pipe", "--in-flight", 64, "--timeout", 60, input="\n".join(creates) + "\n")
        need(answers.count('"ok":true') == FILES, "a create failed")
        cluster.kill(f"replica-{source}-1")
        if not CONTROL:
            is_moved, said = cluster.outcome("volume", "move", "v", 1 - source)
            need(is_moved or "during the move" in said, f"the move failed: {said}")
        peaks = {it: peak_mib(cluster.running[it].pid) for it in cluster.named("replica") if it in cluster.running}
        return exceeds(max(peaks.values()), BOUND_MIB), f"the bound is {BOUND_MIB} MiB, and the peaks were {peaks}"


main(scenario)
