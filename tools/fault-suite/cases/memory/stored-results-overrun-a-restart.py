"""One volume after another has a burst of numbered writes, whose sessions then expire. The replica restarts.

Nothing is watched, and the state stays far under the limit. The replica must stay resident in the limit plus the
greater of 3/7 of it and 128 MiB, also while it loads (D29). To be short, it lowers the session TTL and
`journal_floor_kib`; FLOOR_KIB=0 leaves the latter. CONTROL=1 makes the same writes without numbers. VOLUMES sets
their number.
"""

import json
import os

from harness.case import CONTROL, exceeds, main, need, say
from harness.cluster import ONE_OF_EACH, NodeByNode
from harness.disks import file_sizes
from harness.programs import peak_mib

LIMIT_MIB, BOUND_MIB = 64, 192
FLOOR_KIB = int(os.environ.get("FLOOR_KIB", 4096)) or None
VOLUMES, SESSIONS, WRITES = int(os.environ.get("VOLUMES", 110)), 50, 1000


def scenario():
    with NodeByNode(*ONE_OF_EACH, memory_limit_mib=LIMIT_MIB, journal_floor_kib=FLOOR_KIB) as cluster:
        cluster.start_all()
        cluster.run("settings", "set", "session-ttl", "3s")
        (replica,) = cluster.named("replica")

        def state_mib():
            return cluster.part(replica, "replica")["state_bytes"] >> 20

        def disk_mib():
            return sum(sum(file_sizes(f"{cluster.checkpoints(replica)}/{kind}-*")) for kind in ("image", "pack")) >> 20

        def pipe(lines):
            return cluster.run("pipe", "--in-flight", 1024, input="".join(lines))

        for volume in range(VOLUMES):
            cluster.fill(f"/j{volume}", 0)
            sessions = [
                json.loads(it).get("client") for it in pipe(['{"op":"open_session"}\n'] * SESSIONS).splitlines()
            ]
            numbers = (
                f',"client":{json.dumps(it)},"seq":{n + 1}' * (not CONTROL) for n in range(WRITES) for it in sessions
            )
            said = pipe(f'{{"op":"delete","path":"/j{volume}/{n}"{it}}}\n' for n, it in enumerate(numbers))
            if volume % 10 == 0:
                say(volume, said.count('"not_found"'), "state", state_mib(), "snapshots", disk_mib())
        state, before = state_mib(), peak_mib(cluster.running[replica].pid)
        need(state < LIMIT_MIB and before < BOUND_MIB, f"before the restart: state {state}, resident {before}")

        cluster.stop(replica)
        cluster.start(replica)
        need(cluster.serve(replica, seconds=60), "the replica does not serve")
        peak = peak_mib(cluster.running[replica].pid)
        return exceeds(peak, BOUND_MIB), (
            f"with a state of {state} MiB the replica had reached {before}; its snapshots take {disk_mib()}, and its "
            f"restart reached {peak}, against a bound of {BOUND_MIB}"
        )


main(scenario)
