"""A holder must reach its renamed file while a shard that has neither the file nor the volume's home is down.

The volume has 448 partitions, as docs/sizing.md plans, on four shards. A request takes about 40 ms, and the median trip
through the log at the peak is 51. Another client renames the leased file into the last partition, and one other shard
is killed. The holder has the default timeout, and renews with the file's `id` and former path, three times. It demands
that one renewal succeeds. With CONTROL=1 the volume has 100 partitions. With ALIVE=1 no shard is killed.
"""

import os
import re
import time

from far import Far

from harness.case import CONTROL, main, need, now

PARTITIONS = 100 if CONTROL else 448


def scenario():
    with Far(shards=4) as cluster:
        client, holder = cluster.client(), cluster.client()
        cluster.run("split", "--pause")
        client.mkdirs("/v/d")
        home, pieces = cluster.shard_of("v"), {}
        for n in range(PARTITIONS - 1, 0, -1):
            said = re.search(r"partition (\d+), on shard (\d+)", cluster.run("split", "/v/d", "--at", f"{n:03}"))
            pieces[int(said[1])] = f"/v/d/{n:03}", int(said[2])
        path, shard = pieces[max(pieces)]
        others = {it for _, it in pieces.values()} - {home, shard}
        victim = min(need(others, "no third shard has a piece"), key=[it for _, it in pieces.values()].count)
        lease = dict(id=holder.must("create", path="/v/f")["id"])
        lease["token"] = holder.must("lease_acquire", path="/v/f", ttl_ms=600_000)["token"]
        client.must("rename", **{"from": "/v/f", "to": path}, token=lease["token"])
        if os.environ.get("ALIVE") != "1":
            cluster.kill(f"replica-{victim}-0")
        time.sleep(2)
        cluster.round_trip(40)
        client.must("lease_renew", path=path, token=lease["token"])
        outcomes = []
        for _ in range(3):
            began = now()
            answer = holder("lease_renew", path="/v/f", **lease)
            outcomes.append(f"{answer.get('error', 'ok')} after {now() - began:.1f} s")
            if answer["ok"]:
                break
        return not answer["ok"], f"{len(pieces) + 1} partitions: {', '.join(outcomes)}"


main(scenario)
