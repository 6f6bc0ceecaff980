"""One rename of a spread directory to a deep path must not take a replica past its stated memory,
or stop another volume's writes.

The directory is empty and is spread over 200 partitions. Each of them stores a placeholder for each
of the target's 2,000 ancestors. CONTROL=1 renames it to a shallow path instead.
"""

import time

from harness.case import CONTROL, exceeds, main, need
from harness.cluster import ONE_OF_EACH, Launched
from harness.programs import peak_mib

LIMIT, PARTITIONS, DEPTH = 64, 200, 2000
PROMISED = LIMIT + 128  # docs/memory.md, "What the process takes"


def scenario():
    with Launched(*ONE_OF_EACH, settings=dict(memory_limit_mib=LIMIT)) as cluster:
        ask = cluster.client(timeout=60)
        ask.mkdirs("/v/spread")
        ask.mkdirs("/neighbour")
        cluster.spread("/v/spread", PARTITIONS)
        parent = "/v" + "/d" * (2 if CONTROL else DEPTH)
        ask.mkdirs(parent)
        replica = cluster.pid("replica-0-0")
        before = peak_mib(replica)
        need(before < PROMISED, f"the replica has {before} MiB already")
        renamed = ask.rename("/v/spread", f"{parent}/spread")
        time.sleep(6)
        after = peak_mib(replica) or 0
        other = ask("create", path="/neighbour/f")
        return exceeds(after, PROMISED) or after == 0 or not other["ok"], (
            f"the rename gave {renamed.get('error', 'ok')}; the replica went from {before} to {after} MiB (limit "
            f"{LIMIT}, promised at most {PROMISED}); a create in another, empty volume gave "
            f"{other.get('error', 'ok')}"
        )


main(scenario)
