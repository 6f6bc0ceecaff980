"""Deletes must go on in a volume that is out of memory (docs/namespace.md, "Space").

A volume that keeps a trash is filled until it is stopped, and a file is then deleted. With CONTROL=1 it has no trash.
"""

from harness.case import CONTROL, main, need
from harness.cluster import ONE_OF_EACH, Launched


def scenario():
    with Launched(*ONE_OF_EACH, settings=dict(memory_limit_mib=16), in_memory=True) as cluster:
        client = cluster.client()
        cluster.run("split", "--pause")
        client.must("mkdir", path="/v")
        client.must("create", path="/v/old")
        if not CONTROL:
            client.must("trash_set", path="/v", keep_s=3600)
        need(not cluster.load((f"/v/{n:08}{'x' * 240}" for n in range(200_000)), must=False), "the volume did not fill")
        need(client("create", path="/v/new").get("error") == "no_space", "the volume is not stopped")
        answer = client("delete", path="/v/old")
        return not answer["ok"], f"a delete in the full volume gave {answer.get('error', 'ok')}"


main(scenario)
