"""`gridlog health` must report `revocation_missing` until the nodes know that a volume was taken from a client.

The operator has a folder of certificates of their own. They take one volume after another from a client, as the manual
says, and ask `health` before they copy ca.pem to the nodes.

CONTROL=1 takes each volume from a different client.
"""

import os
import shutil

from harness.case import CONTROL, main, need, wait_for
from harness.cluster import Launched

VOLUMES = list("abcdef")


def scenario() -> tuple[bool, str]:
    missed = []
    with Launched("--tls", "--lanes", 1) as cluster:
        own, nodes = cluster.path("operator", "certs"), f"{cluster.dir}/certs"
        shutil.copytree(nodes, own)
        cluster.env["GRIDLOG_CONFIG"] = shutil.copy(cluster.config, cluster.path("operator"))

        def grant(name, volumes):
            cluster.run("certs", "client", name, "--force", *(f"--volume={it}" for it in volumes))

        for number, taken in enumerate(VOLUMES[:-1]):
            name = f"shop{number}" if CONTROL else "shop"
            cluster.run("mkdir", f"/{taken}")
            grant(name, VOLUMES[number:])
            shutil.copy(f"{own}/{name}.pem", nodes)  # The holder keeps this certificate.
            grant(name, VOLUMES[number + 1 :])
            status, troubles = cluster.health()
            need(cluster.outcome("--as", name, "create", f"/{taken}/x", config=cluster.config)[0], "it was denied")
            if "revocation_missing" not in troubles:
                missed.append(f"/{taken} (health exits {status})")
            os.rename(shutil.copy(f"{own}/ca.pem", f"{nodes}/ca.new"), f"{nodes}/ca.pem")
            wait_for(10, lambda: "revocation_missing" not in cluster.health()[1], "the nodes did not take the file")
            ask = ["--as", name, "stat", f"/{taken}", "--timeout", 0.5]
            wait_for(10, lambda ask=ask: not cluster.outcome(*ask, config=cluster.config)[0], "the key still works")
            wait_for(10, cluster.is_well, "not all is well")
    return bool(missed), f"health was silent while no node had the line, and the old key still wrote to: {missed}"


main(scenario)
