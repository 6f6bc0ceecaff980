"""A running Python client that is given a certificate with a new name is denied every write, and loses its lease.

The manual's steps for a stolen key are followed: the holder gets a new name, in place, and the old one is revoked.
The client takes the new certificate up, and reads with it. But it goes on writing in the old name's session.
In the control the certificate is renewed under the same name, and the gateway's restart makes the client take it up.
"""

import os
import shutil
import time

from harness.case import CONTROL, main, need
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import gridlog
from harness.programs import end


def scenario():
    with Launched(*ONE_OF_EACH, "--tls") as cluster:
        certs, own = f"{cluster.dir}/certs", cluster.path("own.pem")

        def issue(name):
            cluster.run("certs", "client", name, "--volume", "acme", "--force")
            os.replace(shutil.copy(f"{certs}/{name}.pem", f"{own}.new"), own)

        cluster.run("mkdir", "/acme")
        cluster.run("certs", "gateway")
        issue("shop")
        (address, gateway), tls = cluster.gateway(), gridlog.Tls(f"{certs}/ca.pem", own)
        files = gridlog.Client([address], tls=tls)
        files.create("/acme/lock")
        lease = files.lease("/acme/lock", ttl=10)
        if CONTROL:
            issue("shop"), end(gateway), cluster.gateway(address)
        else:
            issue("shop-2"), cluster.run("certs", "revoke", "shop")
        time.sleep(3)
        need(files.stat("/acme/lock") and gridlog.Client([address], tls=tls).create("/acme/new"), "it is no good")
        failed = []
        for number in range(10):
            try:
                files.create(f"/acme/{number}")
            except gridlog.errors.Error as error:
                failed.append(type(error).__name__)
            time.sleep(1)
        return bool(
            failed
        ) or not lease.held, f"{len(failed)} of 10 writes in 10 s failed {set(failed) or ''}; lease held: {lease.held}"


main(scenario)
