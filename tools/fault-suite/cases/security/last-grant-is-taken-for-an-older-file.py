"""A client is lent a volume for a while. The operator then removes the spent lines, and takes the volume back.

ca.pem then has the one line `granted: shop kept`, which `certs client --force` has just written, and every node has
that file. "The last such line for a name counts" (docs/security.md), so the wide key must be refused, or `health`
must say that it is not. With DELETES=1 the operator only deletes the line that lent the volume, which leaves the
same file. With CONTROL=1 the old lines stay.
"""

import os
import time

from harness.case import CONTROL, main, need, short
from harness.cluster import Launched
from harness.keys import own_config
from harness.tenants import tenant


def scenario():
    with Launched("--tls", "--lanes", 1, in_memory=True) as cluster:
        tenant(cluster, "shop", "kept")
        cluster.run("mkdir", "/billing")
        authority = f"{cluster.dir}/certs/ca.pem"

        def grant(*volumes):
            done = cluster.attempt("certs", "client", "shop", *(f"--volume={it}" for it in volumes), "--force")
            need(done.returncode == 0, short(done.stderr))
            time.sleep(4)

        def delete_lines(start):
            with open(f"{authority}.new", "w") as file:
                file.writelines(it for it in open(authority) if not it.startswith(start))
            os.rename(f"{authority}.new", authority)

        def writes(name):
            return cluster.attempt("--as", "shop", "create", f"/billing/{name}", config=holder).returncode == 0

        grant("kept")  # A new key, with the same volume.
        grant("kept", "billing")
        holder = own_config(cluster, "holder")
        need(writes("lent"), "the volume was not lent")

        if os.environ.get("DELETES") and not CONTROL:
            delete_lines("granted: shop billing")
            time.sleep(4)
        else:
            CONTROL or delete_lines("granted: shop")
            grant("kept")
        last = [it.strip() for it in open(authority) if it.startswith("granted")][-1]
        need(last == "granted: shop kept", f"the last line is {last}")
        running, health = writes("taken"), cluster.health()
        cluster.down(), cluster.up()
        restarted = writes("restarted")
        said = f"the last line is `{last}`; the key writes to /billing: {running}, after a restart: {restarted}"
        return (running or restarted) and health[0] == 0, f"{said}; health has {health}"


main(scenario)
