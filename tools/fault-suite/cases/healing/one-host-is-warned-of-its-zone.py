"""A cluster that has only one host and one zone must not be warned that this zone holds a write quorum.

Release 0.2.0 lays a cluster out on one host that has a zone, and adds a replica there without `--zone`. After the
upgrade `health` must find all well, as docs/health.md says of `copies_in_one_place`. With CONTROL=1 the zone is given.
"""

from harness.case import CONTROL, main, need, within
from harness.releases import FORMAT_4, NEW, Stopped

HOST = "127.0.1.1"


def scenario():
    with Stopped("--shards 1", hosts=[f"{HOST} a batcher,leader,proxy,acceptor,replica,unbatcher"]) as cluster:
        cluster.start_all()
        cluster.run("certs", "node", "added")
        place = ["--name", "added", "--address", f"{HOST}:7900", *(["--zone", "a"] if CONTROL else [])]
        adding = cluster.begin(FORMAT_4, "member", "add", "replica", "--shard", "0", *place)
        need(within(20, lambda: "added" in cluster.nodes()), "the replica was not added")
        cluster.installed["added"] = FORMAT_4
        cluster.start("added")
        need(adding.wait(60) == 0, "the replica did not join")
        cluster.program = NEW
        cluster.install(NEW, *cluster.installed)
        need(within(20, cluster.is_whole), "the nodes did not come back")
        need(cluster.give(NEW, "upgrade", "finish")[0], "the upgrade did not finish")
        is_well = within(8, lambda: cluster.give(NEW, "health")[0], pause=1)
        return not is_well, cluster.give(NEW, "health")[1]


main(scenario)
