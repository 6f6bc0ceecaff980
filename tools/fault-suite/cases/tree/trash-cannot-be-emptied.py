"""Two widely spread directories are moved into a volume that keeps a trash, one after the other, and deleted there.

It demands that the administrator can then lower the trash's term or empty it, and that a directory can be brought back.
The control's directories have half as many partitions.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched

PARTITIONS = 200 if CONTROL else 400


def scenario():
    with Launched(*ONE_OF_EACH) as cluster:
        client = cluster.client()
        cluster.load(["/a/old/file", "/b/old/file", "/attic/"])
        client.must("trash_set", path="/attic", keep_s=30 * 86400)
        list(ThreadPoolExecutor().map(lambda it: cluster.spread(it, PARTITIONS), ["/a/old", "/b/old"]))
        for source in "/a/old", "/b/old":
            client.must("rename", **{"from": source, "to": "/attic/old"})
            client.must("delete", path="/attic/old", recursive=True)
        first = client.must("trash_list", path="/attic")["entries"][0]["id"]
        client.must("undelete", id=first, to="/attic/back")
        client.must("trash_set", path="/attic", keep_s=86400)
        for _ in range(3):
            answers = {
                "collect_set": client("collect_set", path="/attic", on=False),
                "emptying": client("trash_set", path="/attic", keep_s=0),
                "deleting the volume": client("delete", path="/attic", recursive=True, permanent=True),
            }
            errors = {name: answer["error"] for name, answer in answers.items() if not answer["ok"]}
            if not errors:
                return False, "all succeeded"
            time.sleep(10)
        return True, f"for 20 s on an idle cluster: {errors}"


main(scenario)
