"""A restore from an archive gives the cluster's state at its slot, or fails.

One command goes bad in one replica before it is journaled, so that replica has `report-1` where the cluster made
`report-0`. An archiver takes a base from it while its two peers are down. That base's slot must be restored only with
--unproven, and `archive status` must fail. The peers return, and outvote the replica. The slot must still be refused,
and the newest moment must be right.

CONTROL=1 spoils no command.
"""

import re

from harness.archives import catch_up
from harness.case import CONTROL, main, need, wait_for
from harness.cluster import SMALL, NodeByNode
from harness.disks import diverge
from harness.programs import site

PLACE, WRONG = site.path("vault", "prod"), "replica-0-0"


def names_at(*moment):
    done = site.attempt("export", "/acme", "--from", PLACE, "--at", *moment)
    return set(re.findall(r"report-\d", done.stdout)) if done.returncode == 0 else None


def scenario():
    with NodeByNode(*SMALL, "--lanes", 1, "--replicas", 3) as cluster, open(site.path("archiver.log"), "w") as log:

        def bases():
            return re.findall(r"stored a base of shard 0 at slot (\d+)", open(log.name).read())

        cluster.start_all()
        peers = cluster.named("replica")[1:]
        cluster.run("mkdir", "/acme")
        cluster.stop(*peers)
        cluster.run("create", "/acme/report-0")
        if not CONTROL:
            diverge(cluster, WRONG, b"report-0", b"report-1")
        need(cluster.serve(WRONG), "the replica does not serve")
        cluster.spawn("archive", "run", "--to", PLACE, stderr=log)
        first = f"slot:{wait_for(30, bases, 'no base')[0]}"
        seen = [site.attempt("archive", "status", PLACE).returncode, names_at(first), names_at(first, "--unproven")]
        cluster.start(*peers)
        if not CONTROL:
            wait_for(60, lambda: cluster.has_diverged(WRONG) and len(bases()) > 1, "no base follows the divergence")
        need(cluster.serve(*peers), "the peers do not serve")
        seen += [names_at(f"slot:{catch_up(cluster, PLACE)}"), names_at(first)]
    alone, right = {"report-0" if CONTROL else "report-1"}, {"report-0"}
    said = "alone, status gives {}, the base {}, and with --unproven {}; later the end gives {}, and the base {}"
    return seen != [1, None, alone, right, right if CONTROL else None], said.format(*seen)


main(scenario)
