"""A client is lent `billing`, which is then taken back. The operator deletes the superseded lines from ca.pem.

A second operator, whose file is from the time of the loan, adds `logs` to the volumes that they know of.
"A file that is older, tidied or another operator's can only take volumes away" (docs/security.md), so the lent key must
stay ended. CONTROL=1 does not tidy.
"""

import os
import shutil
import time

from harness.case import CONTROL, main, need
from harness.cluster import Launched
from harness.keys import own_config
from harness.tenants import tenant


def scenario():
    with Launched("--tls", "--lanes", 1, in_memory=True) as cluster:
        tenant(cluster, "shop", "kept", "billing", "logs")
        first = own_config(cluster, "first")

        def copy_from(desk):
            shutil.copy(cluster.path(desk, "certs", "ca.pem"), f"{cluster.dir}/certs/new")
            os.rename(f"{cluster.dir}/certs/new", f"{cluster.dir}/certs/ca.pem")
            time.sleep(2.5)

        def grant(desk, config, *volumes):
            cluster.run("certs", "client", "shop", *(f"--volume={it}" for it in volumes), "--force", config=config)
            copy_from(desk)

        def writes(name):
            return cluster.attempt("--as", "shop", "create", f"/billing/{name}", config=holder).returncode == 0

        grant("first", first, "kept")
        grant("first", first, "kept", "billing")
        second, holder = own_config(cluster, "second"), own_config(cluster, "holder")
        shutil.copy(cluster.path("first", "certs", "shop.pem"), cluster.path("holder", "certs"))
        need(writes("lent"), "the key never worked")
        grant("first", first, "kept")
        if not CONTROL:
            authority = cluster.path("first", "certs", "ca.pem")
            lines = open(authority).readlines()
            superseded = [n for n, it in enumerate(lines) if it.startswith("granted:")][:-1]
            with open(authority, "w") as file:
                file.writelines(it for n, it in enumerate(lines) if n not in superseded)
            copy_from("first")
        need(not writes("taken"), "the volume was not taken")
        grant("second", second, "kept", "billing", "logs")
        has_written = writes("after")
        return has_written, f"the lent key writes to the taken volume: {has_written}; health has {cluster.health()}"


main(scenario)
