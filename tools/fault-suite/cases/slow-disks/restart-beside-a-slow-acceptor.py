"""One acceptor's syncs take 2.5 s, which costs nothing, since the other two are a quorum. One of
those is then restarted with SIGTERM, as in a rolling upgrade. It should rejoin, and the two quick
acceptors should serve again.

CONTROL=1 does the restart beside a quick disk.
"""

from harness.case import CONTROL, main, percent_below, say
from harness.load import Dedicated, Load, loaded


def scenario():
    with Dedicated() as cluster:
        cluster.start_all()
        load = Load(cluster, loaded(cluster, "[clients]\nconnections = 32\n"), rate=1000, seconds=50)
        load.at(2)
        cluster.slow_syncs(["acceptor-0-0"], 0 if CONTROL else 2500)
        load.at(5)
        say("health before the restart:", cluster.attempt("health").stdout.splitlines()[0])
        cluster.stop("acceptor-0-1")
        cluster.start("acceptor-0-1")
        load.at(49)
        standing = cluster.nodes()["acceptor-0-1"]["acceptor"]["standing"]
        load.at(50)
        cluster.slow_syncs(["acceptor-0-0"], 0)
        answered = load.finish().show().answered(35, 50)
    return percent_below(answered, 90), (
        f"from 30 to 45 s after the restart, {answered}% of the requests were answered, and the restarted "
        f"acceptor is: {standing}"
    )


main(scenario)
