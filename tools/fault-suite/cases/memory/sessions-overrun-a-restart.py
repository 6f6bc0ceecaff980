"""Three tenants open 120,000 sessions, and the replica, which has one lane, is restarted.

The load must take at most 32 MiB more than the running replica did, which is a quarter of what a full one may take
beside its state. CONTROL=1 opens no sessions.
"""

from harness.case import CONTROL, exceeds, main, need
from harness.cluster import ONE_OF_EACH, NodeByNode
from harness.programs import peak_mib
from harness.tenants import flood

SESSIONS_EACH, MARGIN_MIB = 40_000, 32


def scenario():
    with NodeByNode(*ONE_OF_EACH, "--tls", memory_limit_mib=300) as cluster:
        cluster.start_all()
        [replica] = cluster.named("replica")
        for name in [] if CONTROL else ["a", "b", "c"]:
            cluster.run("certs", "client", name, "--volume", name)
            opened = flood(cluster, name, ['{"op":"open_session"}'] * SESSIONS_EACH)
            need(opened.get("ok", 0) > SESSIONS_EACH // 2, f"the sessions gave {opened}")
        running = peak_mib(cluster.running[replica].pid)
        cluster.kill(replica)
        cluster.start(replica)
        need(cluster.serve(replica, seconds=100), "the replica does not serve")
        loaded = peak_mib(cluster.running[replica].pid)
        return exceeds(loaded - running, MARGIN_MIB), (
            f"the peak was {running} MiB while it ran, and {loaded} after its restart"
        )


main(scenario)
