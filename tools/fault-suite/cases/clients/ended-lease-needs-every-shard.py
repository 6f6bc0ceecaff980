"""The holder of a lease whose file has been deleted must get `lease_lost` while an unrelated shard is down.

After the lease is granted, 256 other leased files leave its volume for 256 volumes. All these volumes are on shard 0.
Shard 1 has one volume, to which no file has ever gone. The file is deleted, shard 1 is stopped, and the holder renews
with the file's `id`. "A dead shard stops only requests that need its partitions."

CONTROL=1 sends the other files to 200 volumes.
"""

from harness.case import CONTROL, main, now
from harness.cluster import ONE_OF_EACH, Launched

HOUR_MS = 3_600_000


def scenario():
    with Launched(*ONE_OF_EACH, "--shards", "2", in_memory=True) as cluster:
        client = cluster.client(timeout=5)
        for number in range(700):
            client.must("mkdir", path=f"/v{number}")
        titles, *rows = [line.split() for line in cluster.run("volume", "list").splitlines()]
        column = next(n for n, title in enumerate(titles) if title.startswith("SHARD"))
        uploads, *tenants = ["/" + row[0].lstrip("/") for row in rows if row[column] == "0"]

        def leased(name):
            file = client.must("create", path=f"{uploads}/{name}")["id"]
            token = client.must("lease_acquire", path=f"{uploads}/{name}", ttl_ms=HOUR_MS)["token"]
            return dict(path=f"{uploads}/{name}", id=file, token=token)

        lease = leased("file")
        for number in range(256):
            it, to = leased(number), tenants[number % 200 if CONTROL else number]
            client.must("rename", **{"from": it["path"], "to": f"{to}/{number}"}, token=it["token"])
        client.must("delete", path=lease["path"], token=lease["token"])
        with cluster.frozen("replica-1-0"):
            began = now()
            answer = client("lease_renew", **lease).get("error")
        return answer != "lease_lost", f"the renewal gave {answer} after {now() - began:.1f} s"


main(scenario)
