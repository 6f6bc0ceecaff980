"""Two files in /v are leased. The second is renamed to /x, on shard 1, and then the first to /w. /v and /w are on
shard 0.

Shard 1 dies. The first file's holder renews by `id`, from the path that it knows. Its file has never been on the dead
shard, so the renewal must succeed. In the control the second file has no lease.
"""

from harness.case import CONTROL, main, now
from harness.cluster import SMALL, NodeByNode


def scenario():
    with NodeByNode(*SMALL, *"--grid 1x1 --replicas 1 --shards 2".split()) as cluster:
        cluster.start_all()
        script = cluster.client()
        for volume, shard in [("/v", 0), ("/w", 0), ("/x", 1)]:
            script.must("mkdir", path=volume)
            cluster.put(volume, shard)

        def make(path, is_leased):
            id = script.must("create", path=path)["id"]
            return id, script.must("lease_acquire", path=path, ttl_ms=60_000)["token"] if is_leased else None

        (id, token), (_, other) = make("/v/f", True), make("/v/other", not CONTROL)
        script.must("rename", **{"from": "/v/other", "to": "/x/other"}, token=other)
        script.must("rename", **{"from": "/v/f", "to": "/w/f"}, token=token)
        cluster.kill("replica-1-0")
        began = now()
        done = cluster.attempt("lease", "renew", "/v/f", "--id", id, "--token", token)
        took = now() - began
        script.must("lease_renew", path="/w/f", token=token)
    return done.returncode != 0, f"the renewal exited {done.returncode} after {took:.1f} s: {done.stderr}"


main(scenario)
