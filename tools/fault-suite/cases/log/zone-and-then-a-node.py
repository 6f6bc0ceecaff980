"""A cluster that heals itself loses the leader's zone under load, and then one more node.

ZONE says whether the zone is killed, frozen or cut off. NODE says whether an acceptor's machine then
reboots, an acceptor loses its disk, or a replica dies. With no operator, requests must succeed and the
log must be trimmed. Once the zone is back the layout must be whole, with every acknowledged write. With
CONTROL=1 nothing fails.
"""

import itertools
import os
import signal
import threading
from collections.abc import Callable

from harness import network
from harness.case import CONTROL, main, need, within
from harness.cluster import NodeByNode

ZONE, NODE = os.environ.get("ZONE", "killed"), os.environ.get("NODE", "reboot")
PATIENCE = 60


class Writers:
    """Clients that create files, and read each one back through another connection."""

    def __init__(self, cluster: NodeByNode) -> None:
        self.created: list[str] = []
        self.missing: list[str] = []
        self.going = True
        self.threads = [threading.Thread(target=self.write, args=(cluster, n), daemon=True) for n in range(3)]
        self.counts = [0] * len(self.threads)
        for thread in self.threads:
            thread.start()

    def write(self, cluster: NodeByNode, me: int) -> None:
        writer, reader = cluster.client(timeout=2), cluster.client(timeout=2)
        for number in itertools.takewhile(lambda _: self.going, itertools.count()):
            path = f"/v/{me}-{number}"
            if writer("create", path=path)["ok"]:
                self.created.append(path)
                answer = reader("stat", path=path)
                self.counts[me] += answer["ok"]
                if answer.get("error") == "not_found":
                    self.missing.append(path)

    def are_served(self) -> bool:
        before = list(self.counts)
        return bool(within(PATIENCE, lambda: all(now > then + 20 for now, then in zip(self.counts, before))))

    def stop(self) -> None:
        self.going = False
        for thread in self.threads:
            thread.join()


def lose_zone(cluster: NodeByNode, zone: list[str], others: list[str]) -> Callable[[], object]:
    """Returns what brings the zone back."""
    if ZONE == "cut":
        network.cut(cluster, zone, others)
        return network.heal
    if ZONE == "frozen":
        cluster.send_signal(signal.SIGSTOP, *zone)
        return lambda: cluster.send_signal(signal.SIGCONT, *zone)
    cluster.kill(*zone)
    return lambda: cluster.start(*zone)


def lose_node(cluster: NodeByNode, others: list[str]) -> None:
    victim = next(it for it in others if it.startswith("replica" if NODE == "replica" else "acceptor-0"))
    cluster.kill(victim)
    if NODE == "disk":
        cluster.empty(victim)
    if NODE != "replica":
        cluster.start(victim)


def seats(cluster: NodeByNode) -> list[str]:
    return [name for column in cluster.status().get("grid", {}).get("columns", []) for name in column]


def is_trimmed(cluster: NodeByNode) -> bool:
    def marks(field: str) -> list[int]:
        nodes = cluster.nodes()
        return [(nodes.get(name, {}).get("acceptor") or {}).get(field, 0) for name in seats(cluster)] or [0]

    goal = need(max(marks("watermark")), "no acceptor says how far the log is")
    return bool(within(PATIENCE, lambda: min(marks("trimmed")) >= goal))


def first_failure(cluster: NodeByNode, writers: Writers) -> str | None:
    lost = cluster.members[cluster.leader()]["zone"]
    zone = [name for name, it in cluster.members.items() if it["zone"] == lost]
    others = [name for name in cluster.members if name not in zone]
    bring_back = lose_zone(cluster, zone, others)
    if not within(PATIENCE, lambda: len(seats(cluster)) == 4) or not writers.are_served():
        return "the grid did not shrink and serve"
    lose_node(cluster, others)
    if not writers.are_served():
        return "requests failed without the zone and the node"
    if not is_trimmed(cluster):
        return "the log was not trimmed without the zone and the node"
    bring_back()
    if not within(PATIENCE, lambda: len(seats(cluster)) == 6 and cluster.is_whole()) or not writers.are_served():
        return "the layout was not whole and serving again"
    return None


def scenario() -> tuple[bool, str]:
    with NodeByNode("--zones", 3, "--unbatchers", 0, "--lanes", 1, trim_slack_s=1) as cluster:
        cluster.start_all()
        cluster.run("healing", "on", "--absence", 2)
        checker = cluster.client(timeout=PATIENCE)
        checker.must("mkdir", path="/v")
        writers = Writers(cluster)
        need(writers.are_served(), "the load did not begin")
        if not CONTROL and (failure := first_failure(cluster, writers)):
            cluster.show()
            return True, failure
        writers.stop()
        lost = [path for path in writers.created if not checker("stat", path=path)["ok"]]
        agree = cluster.attempt("verify").returncode == 0
        return bool(lost or writers.missing or not agree), (
            f"of {len(writers.created)} acknowledged files, {len(writers.missing)} were not found at once and "
            f"{len(lost)} at the end; the replicas {'agree' if agree else 'differ'}"
        )


main(scenario)
