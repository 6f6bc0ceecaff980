"""`collect_list` must report a dead file of a widely spread volume when reads take as long as at the measured peak.

The volume has 448 partitions, as docs/sizing.md plans, and one file in the last of them is deleted. A read takes about
20 ms, and the median at the peak is 19. A Python client with the default timeout lists the dead files three times. It
demands that one listing gives the file. With CONTROL=1 the volume has 100 partitions.
"""

import re

import gridlog
from far import Far
from gridlog import errors

from harness.case import CONTROL, main, need, now, say

PARTITIONS = 100 if CONTROL else 448


def scenario():
    with Far(shards=2) as cluster:
        client = cluster.client()
        cluster.run("split", "--pause")
        client.mkdirs("/v/d")
        cluster.run("collect", "on", "/v")
        owners = {}
        for n in range(PARTITIONS - 1, 0, -1):
            owners[int(re.search(r"partition (\d+)", cluster.run("split", "/v/d", "--at", f"{n:03}"))[1])] = f"{n:03}"
        need(len(owners) >= PARTITIONS - 10, f"only {len(owners)} partitions")
        client.must("create", path=f"/v/d/{owners[max(owners)]}")
        client.must("delete", path=f"/v/d/{owners[max(owners)]}")
        need(len(client.must("collect_list", path="/v")["entries"]) == 1, "the file is not listed from near by")
        cluster.round_trip(18)
        files, outcomes = gridlog.Client([cluster.gateway()[0]]), []
        files.stat("/v")
        began = now()
        for _ in range(20):
            files.stat("/v")
        read_ms = (now() - began) * 50
        for _ in range(3):
            began = now()
            try:
                page = files.dead_page("/v")
                return not page.entries, f"reads take {read_ms:.0f} ms; listed after {now() - began:.1f} s"
            except errors.Error as error:
                outcomes.append(f"{type(error).__name__} after {now() - began:.1f} s")
                say(error)
        return True, f"reads take {read_ms:.0f} ms, {len(owners) + 1} partitions: {', '.join(outcomes)}"


main(scenario)
