"""A cluster of format 3 is stopped between two steps of a numbered import into a split volume, and is upgraded.

The import waits there because the shard of its second entry is down. After the upgrade, a repeat under the same
session and number must leave both entries or neither. With CONTROL=1 that shard is up, so the import ends in time.
"""

import grpc

from harness.case import CONTROL, main, wait_for
from harness.cluster import ONE_OF_EACH, Hosts
from harness.languages import stub
from harness.programs import PROGRAM, end
from harness.releases import FORMAT_3

NAMES = ["a", "x"]


class OfFormat3(Hosts):
    program = FORMAT_3


def scenario() -> tuple[bool, str]:
    with OfFormat3(*ONE_OF_EACH, "--shards", "2") as cluster:
        cluster.start_all(ready=cluster.is_whole)
        cluster.run("mkdir", "/acme")
        home = cluster.shard_of("/acme")
        cluster.run("split", "--pause")
        cluster.run("split", "/acme", "--at", "m")
        address, process = cluster.gateway()
        gateway, pb = stub(address)
        identity = pb.Identity(client=gateway.OpenSession(pb.OpenSessionRequest()).client, seq=1)
        entries = [pb.NewEntry(directory="/acme", name=name, kind=pb.KIND_FILE) for name in NAMES]
        request = pb.ImportRequest(identity=identity, path="/acme", entries=entries)
        if CONTROL:
            gateway.Import(request, timeout=60)
        else:
            cluster.kill(f"replica-{1 - home}-0")
            importing = gateway.Import.future(request, timeout=60)
            wait_for(60, lambda: cluster.once("stat", path="/acme/a")["ok"], "the import did not begin")
            importing.cancel()
        end(process)
        cluster.kill(*cluster.members)

        cluster.program = PROGRAM
        cluster.start(*cluster.members)
        wait_for(60, lambda: cluster.is_whole() and cluster.status().get("format") == 6, "the upgrade did not end")
        try:
            repeat = f"created={stub(cluster.gateway()[0])[0].Import(request, timeout=60).created}"
        except grpc.RpcError as error:
            repeat = dict(error.trailing_metadata()).get("gridlog-error")
        found = [it["name"] for it in cluster.client(timeout=60).must("list", path="/acme")["entries"]]
        return found not in ([], NAMES), f"the repeat gave {repeat}, and of {NAMES} the volume has {found}"


main(scenario)
