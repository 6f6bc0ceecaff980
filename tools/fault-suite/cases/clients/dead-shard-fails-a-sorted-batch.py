"""With one shard down, a Python batch whose paths are in order sends none of its calls for the live shard.

The batch has 1,100 `stat`s for a volume of the dead shard, and then 500 for one of the live shard.

It demands that those 500 succeed: a batch's calls "succeed or fail one by one", and a dead shard stalls only its own
requests. The control shuffles the same calls.
"""

import random

from harness.case import CONTROL, main, need
from harness.cluster import ONE_OF_EACH, NodeByNode
from harness.languages import gridlog


def scenario():
    with NodeByNode(*ONE_OF_EACH, "--shards", "2") as cluster:
        cluster.start_all()
        files = gridlog.Client([cluster.gateway()[0]], timeout=3)
        for shard, volume in enumerate(["/live", "/dead"]):
            cluster.run("mkdir", volume)
            cluster.put(volume, shard)
        cluster.kill(cluster.named("replica")[1])
        files.stat("/live")
        paths, batch = ["/dead"] * 1100 + ["/live"] * 500, files.batch()
        if CONTROL:
            random.shuffle(paths)
        for path in paths:
            batch.stat(path)
        failed = [path for path, it in zip(paths, batch.run(return_errors=True)) if isinstance(it, Exception)]
        need("/dead" in failed, "the other shard is not down")
        return "/live" in failed, f"{failed.count('/live')} of 500 calls for the live shard failed"


main(scenario)
