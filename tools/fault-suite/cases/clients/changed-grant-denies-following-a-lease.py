"""After a volume has been taken from a running Rust client, it must still follow a lease in the volume that it keeps.
It must also be served in a volume that is then added.

CONTROL: the client starts after the change.
"""

import time

from harness.case import CONTROL, main, within
from harness.cluster import ONE_OF_EACH, Launched


def scenario():
    with Launched(*ONE_OF_EACH, "--tls") as cluster:
        cluster.run("certs", "client", "shop", "--volume", "kept", "--volume", "taken")
        shop = cluster.client("--as", "shop")
        shop.mkdirs("/kept/job")
        cluster.run("certs", "client", "shop", "--volume", "kept", "--force")
        time.sleep(3)
        shop = cluster.client("--as", "shop") if CONTROL else shop
        file = shop.must("create", path="/kept/job/f")["id"]
        token = shop.must("lease_acquire", path="/kept/job/f", ttl_ms=600_000)["token"]
        shop.must("rename", **{"from": "/kept/job", "to": "/kept/done"})
        ops = "set_attr", "lease_renew", "lease_release"
        got = {op: shop(op, path="/kept/job/f", id=file, token=token).get("error") for op in ops}
        cluster.run("certs", "client", "shop", "--volume", "kept", "--volume", "added", "--force")
        within(10, lambda: shop("mkdir", path="/added")["ok"])
        got["stat"] = shop("stat", path="/added").get("error")
        return any(got.values()), f"the errors were {got}"


main(scenario)
