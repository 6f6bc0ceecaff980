"""One operator takes a volume from a client. Another, whose ca.pem is older, gives that client a new key.

Each copies ca.pem to the nodes, as the command says. "An older ca.pem, or another operator's, undoes nothing"
(docs/security.md), so the first key must stay ended, or `health` must at least report the lost line.
With TAKES=1 the second operator takes a different volume instead, and the client gets that operator's key.
With OLDER=1 there is no second command: the first operator has replaced an earlier line, and the older file returns.
With CONTROL=1 the second operator makes a key for another client.
"""

import os
import shutil
import time

from harness.case import CONTROL, main, need, wait_for
from harness.cluster import Launched
from harness.keys import own_config
from harness.tenants import tenant


def scenario():
    with Launched("--tls", "--lanes", 1, in_memory=True) as cluster:
        tenant(cluster, "shop", "kept", "billing", "logs")
        cluster.run("certs", "client", "web", "--volume=kept")
        is_older = os.environ.get("OLDER") and not CONTROL
        volumes = [f"--volume={it}" for it in ("kept", "billing", "logs")]
        if is_older:
            cluster.run("certs", "client", "shop", *volumes, "--force")
        first, second, holder = (own_config(cluster, it) for it in ("first", "second", "holder"))

        def copy_from(desk):
            shutil.copy(cluster.path(desk, "certs", "ca.pem"), f"{cluster.dir}/certs/new")
            os.rename(f"{cluster.dir}/certs/new", f"{cluster.dir}/certs/ca.pem")
            time.sleep(4)

        def writes(name):
            return cluster.attempt("--as", "shop", "create", f"/billing/{name}", config=holder).returncode == 0

        need(writes("before"), "the key never worked")
        if is_older:
            authority = cluster.path("first", "certs", "ca.pem")
            kept = [it for it in open(authority) if not it.startswith("granted:")]
            with open(authority, "w") as file:
                file.writelines(kept)
        cluster.run("certs", "client", "shop", "--volume=kept", "--volume=logs", "--force", config=first)
        copy_from("first")
        need(not writes("taken"), "the volume was not taken")
        wait_for(30, cluster.is_well, "the cluster is not well")

        if CONTROL:
            cluster.run("certs", "client", "web", "--volume=kept", "--force", config=second)
        elif os.environ.get("TAKES"):
            cluster.run("certs", "client", "shop", "--volume=kept", "--volume=billing", "--force", config=second)
            shutil.copy(cluster.path("second", "certs", "shop.pem"), cluster.path("holder", "certs"))
        elif not is_older:
            cluster.run("certs", "client", "shop", *volumes, "--force", config=second)
        copy_from("second")
        has_written, health = writes("after"), cluster.health()
        is_silent = "revocation_missing" not in health[1]
        return has_written and is_silent, f"the key writes to the taken volume: {has_written}; health has {health}"


main(scenario)
