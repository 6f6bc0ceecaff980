"""A rename of a directory takes a leased file beyond 4,096 bytes of path. Its holder can then neither renew nor
release.

CONTROL: the new path has 4,096 bytes.
"""

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched


def scenario():
    with Launched(*ONE_OF_EACH) as cluster:
        client, deep = cluster.client(), "/v" + f"/{'x' * 250}" * 16
        client.mkdirs(deep), client.mkdirs("/v/job")
        file = client.must("create", path="/v/job/lock")["id"]
        token = client.must("lease_acquire", path="/v/job/lock", ttl_ms=600_000)["token"]
        client.must("rename", **{"from": "/v/job", "to": f"{deep}/{'y' * (72 if CONTROL else 73)}"})
        ops = "set_attr", "lease_renew", "lease_release"
        got = {op: client(op, path="/v/job/lock", id=file, token=token).get("error") for op in ops}
        return any(got.values()), f"the errors were {got}"


main(scenario)
