"""Replacing files in a volume that collects makes a full shard grow without any bound.

One volume collects, and its collector is down. Its uploads are on one shard, and its files on the other, which is
full. The client uploads and renames into place, as docs/namespace.md advises. Each rename leaves a dead file on the
full shard. It demands that the replica stays within its limit plus 128 MiB, and that a tiny neighbour there can still
write. The planner is paused, so that the layout stays as it is. The control does not collect.
"""

import base64
import json
import time

from harness.case import CONTROL, exceeds, main, need
from harness.cluster import ONE_OF_EACH, Launched
from harness.programs import peak_mib

LIMIT_MIB, FILES = 8, 100


def fields(number):
    """Each upload is a little shorter than the last, since a higher ID may take another byte."""
    data = base64.b64encode((b"%08d" % number * 500)[number // FILES :]).decode()
    return dict(data=data, xattrs={"x": data})


def scenario():
    with Launched(*ONE_OF_EACH, "--shards", 2, settings=dict(memory_limit_mib=LIMIT_MIB)) as cluster:
        ask = cluster.client()

        def successes(requests):
            lines = cluster.run("pipe", "--in-flight", 50, input="".join(json.dumps(it) + "\n" for it in requests))
            return sum(json.loads(line)["ok"] for line in lines.splitlines())

        cluster.load(["/v/files/", "/v/uploads/", "/tiny/"])
        ask.must("collect_set", path="/v", on=not CONTROL)
        shard = cluster.shard_of("/v")
        cluster.put("/tiny", shard)
        cluster.run("split", "--pause")
        cluster.run("split", "/v", "--at", "uploads")
        successes(dict(op="create", path=f"/v/files/{n}", **fields(n)) for n in range(FILES))
        when_stopped = 0
        for turn in range(1, 200):
            is_stopped = ask("create", path=f"/v/files/probe-{turn}").get("error") == "no_space"
            successes(dict(op="create", path=f"/v/uploads/{n}", **fields(turn * FILES + n)) for n in range(FILES))
            ends = ({"from": f"/v/uploads/{n}", "to": f"/v/files/{n}"} for n in range(FILES))
            replaced = successes(dict(op="rename", replace=True, **it) for it in ends)
            when_stopped += replaced * is_stopped
            if not replaced:
                break
        need(turn > 3, "the uploads did not work")
        time.sleep(2.5)
        peak = peak_mib(cluster.pid(f"replica-{shard}-0"))
        tiny = ask("create", path="/tiny/first").get("error", "ok")
        return exceeds(peak, LIMIT_MIB + 128) or tiny != "ok", (
            f"{when_stopped} replacements ran in the stopped volume; "
            f"the shards hold {cluster.shard_sizes()} under a limit "
            f"of {LIMIT_MIB} MiB; the replica took {peak} MiB of {LIMIT_MIB + 128}; "
            f"an empty volume's create gave {tiny}"
        )


main(scenario)
