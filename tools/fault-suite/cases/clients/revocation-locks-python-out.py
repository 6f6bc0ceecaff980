"""The cluster has an authority of its own, which a company's root has signed. ca.pem holds that authority alone, as it
must if the root's other certificates are to be kept out. Then an unrelated client's name is revoked.

A Python client that has been working must go on, and a new one must connect. With CONTROL=1 the authority is a root.
"""

import time

from harness.authorities import authority, python_client, python_stat, serve
from harness.case import CONTROL, main, need
from harness.programs import site


def scenario():
    certs = site.path("certs")
    authority(certs, "ca", issuer=None if CONTROL else authority(site.path("company"), "root"))
    cluster, gateway = serve(certs)
    with cluster:
        cluster.run("certs", "client", "former", "--volume", "other")
        client = python_client(gateway, certs)
        need(python_stat(client) == "ok", "Python is not served even before the revocation")
        cluster.run("certs", "revoke", "former")
        time.sleep(2)
        cluster.run("--as", "shop", "stat", "/acme")
        old, new = python_stat(client), python_stat(python_client(gateway, certs))
        return (old, new) != (
            "ok",
            "ok",
        ), f"after the revocation the running client gets {old}, and a new one {new[:11]}"


main(scenario)
