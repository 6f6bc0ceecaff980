"""Two `member replace` commands that both succeed must leave a shard with as many replicas as it had.

They run at the same time under `gridlog up --base-port`, each for another of four replicas.

CONTROL=1 runs them one after the other.
"""

import subprocess

from harness.case import CONTROL, main
from harness.cluster import Launched


def scenario():
    with Launched("--lanes", 1, "--replicas", 4) as cluster:
        commands = []
        for name in ["replica-0-0", "replica-0-1"]:
            commands.append(cluster.spawn("member", "replace", name, stdout=subprocess.PIPE))
            if CONTROL:
                commands[-1].wait()
        outcomes = [(it.communicate()[0].strip(), it.returncode) for it in commands]
        replicas = [name for name in cluster.nodes() if name.startswith("replica")]
        return len(replicas) < 4, f"the commands gave {outcomes}, and left {replicas}"


main(scenario)
