"""A rename of a directory takes a leased file beyond 4,096 bytes of path. Its holder must still be able
to write, renew and release. A second file is in a split directory, away from its volume's home.

CONTROL: the new path has 4,096 bytes.
"""

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched


def scenario():
    with Launched(*ONE_OF_EACH) as cluster:
        client, deep = cluster.client(), "/v" + f"/{'x' * 250}" * 16
        client.mkdirs(deep), client.mkdirs("/v/job/parts")
        leases = []
        for path in ["/v/job/lock"] if CONTROL else ["/v/job/lock", "/v/job/parts/z"]:
            file = client.must("create", path=path)["id"]
            token = client.must("lease_acquire", path=path, ttl_ms=600_000)["token"]
            leases.append(dict(path=path, id=file, token=token))
        cluster.run("split", "/v/job/parts", "--at", "m")
        client.must("rename", **{"from": "/v/job", "to": f"{deep}/{'y' * (72 if CONTROL else 73)}"})
        ops = "set_attr", "lease_renew", "lease_release"
        got = {(op, it["path"]): client(op, **it).get("error") for it in leases for op in ops}
        return any(got.values()), f"the errors were {got}"


main(scenario)
