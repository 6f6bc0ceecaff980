"""A write that follows its lease must succeed in the end for a caller whose deadline is three plain writes long.

A plain write takes about 0.2 s, and the caller's deadline is 0.6 s. Another client renames the leased file through
three more volumes. The holder renews with the file's `id` and former path, and one of 30 renewals must succeed. With
CONTROL=1 the deadline is 10 s.
"""

from types import SimpleNamespace

from harness.case import CONTROL, main, need, wait_for
from harness.cluster import SMALL, Hosts
from harness.delays import Delays

HOSTS = ["127.0.1.1 batcher", "127.0.1.2 leader,proxy,acceptor,replica"]
LAYOUT = [*SMALL, "--grid", "1x1", "--replicas", 1, "--shards", 2, "--lanes", 1]


def scenario():
    with Hosts(*LAYOUT, hosts=HOSTS, settings=dict(memory_limit_mib=256), in_memory=True) as cluster:
        batchers = {name: cluster.members[name] for name in cluster.named("batcher")}
        shared = {name: getattr(cluster, name) for name in ("flags", "host", "path", "spawn")}
        delays = Delays(SimpleNamespace(members=batchers, **shared))
        cluster.start_all(ready=cluster.is_whole)
        other, holder = cluster.client(timeout=30), cluster.client(timeout=10 if CONTROL else 0.6)
        for volume in "abcd":
            other.mkdirs(f"/{volume}")
        other.must("create", path="/a/plain")
        lease = dict(id=other.must("create", path="/a/f")["id"])
        lease["token"] = other.must("lease_acquire", path="/a/f", ttl_ms=600_000)["token"]
        for here, there in zip("abc", "bcd"):
            other.must("rename", **{"from": f"/{here}/f", "to": f"/{there}/f"}, token=lease["token"])
        wait_for(30, lambda: holder("set_attr", path="/a/plain", size=1)["ok"], "the holder has no session")
        delays.between(["client"], list(batchers), 100)
        plain = sum(holder("set_attr", path="/a/plain", size=1)["ok"] for _ in range(5))
        need(plain, "no plain write succeeded")
        for attempt in range(1, 31):
            if holder("lease_renew", path="/a/f", **lease)["ok"]:
                return False, f"renewal {attempt} succeeded"
        return True, f"{plain} of 5 plain writes succeeded, and none of 30 renewals"


main(scenario)
