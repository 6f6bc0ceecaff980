"""A client is given a further volume. An older ca.pem is then copied by mistake, and the right one is put back.

"An older `ca.pem`, or another operator's, undoes nothing" (docs/security.md). So the client's key must work, at least
once the right file is back. CONTROL=1 copies the right file both times.
"""

import os
import time

from harness.case import CONTROL, main, need
from harness.cluster import Launched
from harness.keys import own_config
from harness.tenants import tenant


def scenario():
    with Launched("--tls", "--lanes", 1, in_memory=True) as cluster:
        tenant(cluster, "shop", "kept", "logs")
        authority = f"{cluster.dir}/certs/ca.pem"

        def grant(*volumes):
            cluster.run("certs", "client", "shop", *(f"--volume={it}" for it in volumes), "--force")
            time.sleep(2.5)
            return open(authority).read()

        def writes_with(text):
            with open(f"{authority}.new", "w") as file:
                file.write(text)
            os.rename(f"{authority}.new", authority)
            time.sleep(2.5)
            return cluster.attempt("--as", "shop", "create", f"/kept/{time.time_ns()}", config=holder).returncode == 0

        older, right = grant("kept"), grant("kept", "logs")
        holder = own_config(cluster, "holder")
        need(writes_with(right), "the key never worked")
        meanwhile, afterwards = writes_with(right if CONTROL else older), writes_with(right)
        said = f"the key works with the older file: {meanwhile}; with the right one again: {afterwards}"
        return not afterwards, f"{said}; health has {cluster.health()}"


main(scenario)
