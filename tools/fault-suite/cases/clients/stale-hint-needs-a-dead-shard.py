"""A holder must reach its leased file while a shard that the file has only passed through is down.

Another client renames the file to a volume on a second shard, where the holder renews it once, and then back into its
first volume. The second shard is stopped. The holder renews with the file's `id` and first path, as before. The file
and that path are on a live shard, so the renewal must succeed, as that of a new process does.

CONTROL=1 leaves out the first renewal.
"""

from harness.case import CONTROL, main, need, now
from harness.cluster import ONE_OF_EACH, Launched


def scenario():
    with Launched(*ONE_OF_EACH, "--shards", "2", in_memory=True) as cluster:
        other, holder = cluster.client(), cluster.client(timeout=4)
        for shard, volume in enumerate(["/uploads", "/review"]):
            other.must("mkdir", path=volume)
            cluster.put(volume, shard)
        lease = dict(path="/uploads/file", id=holder.must("create", path="/uploads/file")["id"])
        token = lease["token"] = holder.must("lease_acquire", path="/uploads/file", ttl_ms=600_000)["token"]
        other.must("rename", **{"from": "/uploads/file", "to": "/review/file"}, token=token)
        if not CONTROL:
            holder.must("lease_renew", **lease)
        other.must("rename", **{"from": "/review/file", "to": "/uploads/done"}, token=token)
        with cluster.frozen("replica-1-0"):
            outcomes = []
            for _ in range(3):
                began = now()
                answer = holder("lease_renew", **lease)
                outcomes.append(f"{answer.get('error', 'ok')} after {now() - began:.1f} s")
            need(cluster.once("lease_renew", timeout=10, **lease)["ok"], "a new process cannot renew it either")
        return not answer["ok"], f"the holder's renewals gave {', '.join(outcomes)}; a new process renewed it"


main(scenario)
