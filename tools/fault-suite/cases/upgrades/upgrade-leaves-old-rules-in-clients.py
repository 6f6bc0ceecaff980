"""A gateway that outlives `upgrade finish`, and a command with the old cluster.toml, must use the new requests.

Before it, a delete that expects a lease which does not live goes ahead. Afterwards it gives `lease_lost`. And when one
operator raises a floor while another turns overwrites on, the volume must have both.

CONTROL=1 runs the two operators' commands one after the other.
"""

from harness.case import CONTROL, main, need, within
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import stub
from harness.releases import NEW, OLD

ROUNDS = 20


class Site(Launched):
    program = OLD


def scenario():
    with Site(*ONE_OF_EACH, in_memory=True) as cluster:
        cluster.down()
        cluster.program = NEW
        cluster.up()
        gateway, pb = stub(cluster.gateway()[0])

        def is_refused():
            cluster.run("mkdir", "-p", "/v/tree")
            call = gateway.Delete.future(pb.DeleteRequest(path="/v/tree", recursive=True, expected_tokens=[1]))
            error = dict(call.trailing_metadata() or ()).get("gridlog-error")
            need(error in (None, "lease_lost"), f"the delete gave {error}")
            return bool(error)

        need(not is_refused(), "the old format has refused the delete")
        cluster.run("upgrade", "finish")
        if not within(20, is_refused):
            return True, "the gateway does not expect leases after the upgrade"
        lost = 0
        for _ in range(ROUNDS):
            cluster.run("collect", "on", "/v", "--no-overwrites", "--floor", "1h")
            first = cluster.spawn("collect", "on", "/v", "--floor", "72h")
            if CONTROL:
                first.wait()
            second = cluster.spawn("collect", "on", "/v", "--overwrites")
            need(first.wait() == second.wait() == 0, "a command failed")
            lost += "no overwrites" in cluster.run("collect", "on", "/v")
        return lost > 0, f"the gateway followed the upgrade, and overwrites were off after {lost} of {ROUNDS} rounds"


main(scenario)
