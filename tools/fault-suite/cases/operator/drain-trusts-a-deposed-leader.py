"""`gridlog shard drain` must not succeed on a shard that a deposed leader only remembers as empty.

Shard 1 is drained, and the leader is then cut from the other nodes. They move a volume to that shard. A second
drain reaches only the old leader. With CONTROL=1 it reaches every node.
"""

from harness.case import CONTROL, main, need, short, wait_for
from harness.cluster import A_HOST_FOR_EACH_NODE, Hosts
from harness.network import between, cut, firewall, heal

OPERATOR = "127.0.0.1"


def scenario() -> tuple[bool, str]:
    with Hosts("--lanes", "1", "--shards", "2", hosts=A_HOST_FOR_EACH_NODE) as cluster:
        cluster.start_all()
        cluster.run("mkdir", "/v")
        cluster.run("shard", "drain", 1, "--keep")
        wait_for(30, cluster.is_well, "the cluster did not settle")
        old = cluster.leader()
        others = [name for name in cluster.members if name != old]
        cut(cluster, [old], others)
        wait_for(30, lambda: cluster.leader() != old, "no standby took over")
        cluster.run("volume", "move", "v", 1)
        if not CONTROL:
            firewall(*between([cluster.host[old], OPERATOR], [cluster.host[name] for name in others]))
        said = cluster.attempt("shard", "drain", 1, "--keep", "--timeout", 60 if CONTROL else 5)
        heal()
        shard = cluster.shard_of("v")
        need(said.returncode == 0 or not CONTROL, f"the drain failed: {short(said.stderr)}")
        return said.returncode == 0 and shard == 1, f"the drain exits {said.returncode}, and /v is on shard {shard}"


main(scenario)
