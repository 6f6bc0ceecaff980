"""A volume without a trash is split over two shards under 0.2.0, and the cluster is upgraded. The home's shard dies.

A running client deletes a file on the other shard, which needs only that file's owner. With CONTROL=1 the nodes restart
with 0.2.0.
"""

from harness.case import CONTROL, main, need
from harness.releases import FORMAT_4, NEW, Stopped


def scenario():
    with Stopped() as cluster:
        cluster.start_all()
        cluster.run("mkdir", "/v")
        home = cluster.shard_of("/v")
        for name in "ayz":
            cluster.run("create", f"/v/{name}")
        cluster.run("split", "/v", "--at", "m")
        cluster.restart_with(FORMAT_4 if CONTROL else NEW)
        need(CONTROL or cluster.give(NEW, "upgrade", "finish")[0], "the upgrade was not finished")
        ask = cluster.client(timeout=5)
        ask.must("set_attr", path="/v/z", mode=1)
        cluster.kill(*cluster.named(f"replica-{home}-"))
        ask.must("set_attr", path="/v/z", mode=2)
        answers = [ask("delete", path=f"/v/{name}").get("error", "ok") for name in "yz"]
        return answers != [
            "ok",
            "ok",
        ], f"with the home's shard down, `set_attr` succeeded, and two deletes gave {answers}"


main(scenario)
