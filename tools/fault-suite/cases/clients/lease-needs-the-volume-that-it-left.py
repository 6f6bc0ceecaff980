"""A leased file is moved to another of the tenant's volumes. Later the first volume is taken away, and the lease is
lost.

CONTROL: a third volume is taken away instead.
"""

import time

from harness.case import CONTROL, main, need
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import gridlog


def scenario():
    with Launched(*ONE_OF_EACH, "--tls") as cluster:
        cluster.run("certs", "gateway")
        cluster.run(*"certs client shop --volume old --volume new --volume third".split())
        cluster.load(["/old/", "/old/job/", "/old/job/f", "/new/"])
        tls = gridlog.Tls(f"{cluster.dir}/certs/ca.pem", f"{cluster.dir}/certs/shop.pem")
        lease = gridlog.Client([cluster.gateway()[0]], tls=tls).lease("/old/job/f", 9)
        cluster.run("mv", "/old/job", "/new/job")
        time.sleep(4)
        need(lease.held, "the lease did not follow the rename")
        cluster.run("certs", "client", "shop", "--force", "--volume", "new", "--volume", "old" if CONTROL else "third")
        is_lost = lease.lost.wait(11)
        return is_lost, f"the lease on /new/job/f is lost: {is_lost}"


main(scenario)
