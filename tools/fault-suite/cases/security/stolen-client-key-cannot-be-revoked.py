"""The certificate of a client or an administrator must stop working within 5 s of its withdrawal.

The case tries `gridlog certs revoke NAME`, or else issues the certificate anew. It then uses the
certificate on a new connection and on one that was already open. It has no control.
"""

import json
import os
import shutil
import subprocess
import time

from harness.case import main, need
from harness.cluster import Launched
from harness.programs import site


def scenario():
    cluster = Launched("--tls", name="cluster")
    cluster.run("mkdir", "/acme")
    cluster.run("certs", "client", "shop", "--volume", "acme")
    cluster.run("certs", "admin", "former")
    os.makedirs(site.path("thief", "certs"))
    for name in ["ca.pem", "shop.pem", "former.pem"]:
        shutil.copy(f"{cluster.dir}/certs/{name}", site.path("thief", "certs"))
    theirs = shutil.copy(cluster.config, site.path("thief"))
    pipe = site.spawn(
        "--config", theirs, "--as", "shop", "pipe", "--timeout", "3", stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )

    def creates(path):
        print(json.dumps({"op": "create", "path": path}), file=pipe.stdin, flush=True)
        return json.loads(pipe.stdout.readline() or "{}").get("ok", False)

    need(creates("/acme/before"), "the certificate never worked")

    if not all(cluster.attempt("certs", "revoke", name).returncode == 0 for name in ["shop", "former"]):
        cluster.run("certs", "client", "shop", "--volume", "other", "--force")
        cluster.run("certs", "admin", "former", "--force")
    time.sleep(5)
    succeeds = lambda name, *args: site.outcome("--as", name, *args, "--timeout", "3", config=theirs)[0]
    works = {
        "an open connection": creates("/acme/open"),
        "a new connection": succeeds("shop", "create", "/acme/new"),
        "an admin's backup": succeeds("former", "backup", "--to", site.path("copy")),
    }
    if any(works.values()):
        return True, "the withdrawn keys still serve for " + ", ".join(way for way in works if works[way])
    cluster.run("create", "/acme/after")
    return False, "the withdrawn keys are refused, and the cluster serves"


main(scenario)
