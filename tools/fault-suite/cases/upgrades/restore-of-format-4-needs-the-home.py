"""After a backup of release 0.2.0 is restored, a delete in a split volume must need only the shard that holds the name.

`upgrade finish` tells a split volume's holders that the volume keeps no trash. A restore raises the format too, and
nothing asks for that command afterwards. With CONTROL=1 it is given all the same.
"""

from harness.case import CONTROL, main, need
from harness.cluster import SMALL, Launched
from harness.programs import site
from harness.releases import FORMAT_4, NEW_FORMAT


class Old(Launched):
    program = FORMAT_4


def scenario():
    with Old(*SMALL, "--shards", 2, "--replicas", 2, "--lanes", 1) as old:
        old.run("split", "--pause")
        old.run("mkdir", "/v")
        home = old.shard_of("/v")
        for name in "a", "b", "x", "y":
            old.run("create", f"/v/{name}")
        old.run("split", "/v", "--at", "m")
        old.run("backup", "--to", site.path("backup"))
    site.restore(site.path("backup"), "new", "--lanes", 1)
    with Launched(name="new") as cluster:
        need(cluster.status()["format"] == NEW_FORMAT and cluster.health() == (0, []), "the new cluster is not well")
        if CONTROL:
            cluster.run("upgrade", "finish")
        cluster.down()
        cluster.start(*cluster.members)
        need(cluster.serve(*cluster.named("replica")), "the replicas do not serve")
        client = cluster.client(timeout=5)
        client.must("stat", path="/v/y")
        cluster.kill(*cluster.named(f"replica-{home}-"))
        client.must("set_attr", path="/v/y", mode=0o600)
        answer = client("delete", path="/v/x")
        return not answer["ok"], f"with the home's shard down, a set_attr succeeded, and a delete gave {answer}"


main(scenario)
