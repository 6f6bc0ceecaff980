"""An administrator moves a tenant's leased file through a volume of its own, into another of the tenant's volumes.

The file is then in a volume that its holder may use, so `id` and `token` must reach it (docs/namespace.md, "Leases").
The control moves it there directly.
"""

from harness.case import CONTROL, main, need
from harness.cluster import ONE_OF_EACH, Launched
from harness.tenants import tenant


def scenario():
    with Launched(*ONE_OF_EACH, "--tls", in_memory=True) as cluster:
        tenant(cluster, "shop", "incoming", "published")
        admin, shop = cluster.client(), cluster.client("--as", "shop")
        admin.must("mkdir", path="/checking")
        shop.must("mkdir", path="/incoming/job")
        file = shop.must("create", path="/incoming/job/file")["id"]
        token = shop.must("lease_acquire", path="/incoming/job/file", ttl_ms=3_600_000)["token"]
        way = ["/incoming/job", *([] if CONTROL else ["/checking/job"]), "/published/job"]
        for source, target in zip(way, way[1:]):
            need(admin.rename(source, target)["ok"], "a rename failed")
        answer = shop("lease_renew", path="/incoming/job/file", id=file, token=token).get("error", "ok")
        need(shop.must("stat", path="/published/job/file")["lease"]["token"] == token, "the lease has ended")
    return answer != "ok", f"the lease lives in the holder's own volume, and its renewal gave {answer}"


main(scenario)
