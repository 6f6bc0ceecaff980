"""A replica that its two peers have outvoted is restarted. It must not answer from its wrong state.

It is restarted first with its peers up, and then with them down, as after a power cut in which it
comes back first. CONTROL=1 makes no replica diverge.
"""

import time

from harness.case import CONTROL, main, need, wait_for
from harness.cluster import SMALL, NodeByNode
from harness.disks import diverge

WRONG, PEERS = "replica-0-0", ["replica-0-1", "replica-0-2"]


def wrong_answers(cluster, seconds):
    """Reads the file from new clients, so that every serving replica is asked."""
    end, count = time.monotonic() + seconds, 0
    while time.monotonic() < end:
        count += cluster.outcome(
            "pipe",
            "--timeout",
            "1",
            input='{"op":"stat","path":"/acme/report-0"}\n' * (20 if cluster.is_running(PEERS[0]) else 1),
        )[1].count("not_found")
    return count


def scenario():
    with NodeByNode(*SMALL) as cluster:
        cluster.start_all()
        cluster.run("mkdir", "/acme")
        cluster.run("create", "/acme/report-0")
        time.sleep(1)
        if not CONTROL:
            diverge(cluster, WRONG, b"report-0", b"report-1")
            wait_for(15, lambda: cluster.has_diverged(WRONG), "the divergence is not noticed")
            time.sleep(2)
        need(wrong_answers(cluster, 2) == 0, "a replica that is outvoted still answers")
        beside_peers = 0
        for _ in range(5):
            cluster.kill(WRONG)
            cluster.start(WRONG)
            beside_peers += wrong_answers(cluster, 2)
        cluster.kill(WRONG, *PEERS)
        cluster.start(WRONG)
        cluster.serve(WRONG, seconds=5)
        alone = wrong_answers(cluster, 3)
        created = cluster.client(timeout=3)("create", path="/acme/report-0")["ok"]
        if beside_peers or alone or created:
            return True, (
                f"the outvoted replica said not_found of an acknowledged file {beside_peers} times in 5 restarts "
                f"beside its peers, and {alone} times in 3 s without them; a second create was "
                f"{'acknowledged' if created else 'not acknowledged'}"
            )
        return False, "no wrong answer after 6 restarts"


main(scenario)
