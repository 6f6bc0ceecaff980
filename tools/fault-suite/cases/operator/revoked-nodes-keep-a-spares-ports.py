"""A machine that was drained while it was down must be able to come back as a spare, with TLS too.

Its nodes' keys are revoked by that. It boots, is added as a spare, and gets ca.pem with the new
certificates.

With CONTROL=1 the revocations reach no machine.
"""

import os
import shutil
import time

from harness.case import CONTROL, main, short, wait_for, within
from harness.keys import own_config
from harness.machines import Machines
from harness.network import address

HOSTS = [f"10.0.{zone}.{host} z{zone}" for zone in (1, 2, 3) for host in (1, 2)]
MENDED = "10.0.1.1"


class OwnCertificates(Machines):
    """The mended machine has only ca.pem and its own nodes' certificates, as in the manual."""

    def host_flags(self, host):
        return ["--config", self.path("etc", "cluster.toml")] if host == MENDED else []

    def install(self, names):
        os.makedirs(certs := self.path("etc", "certs"), exist_ok=True)
        shutil.copy(self.config, self.path("etc"))
        for name in "ca", *names:
            os.rename(shutil.copy(f"{self.dir}/certs/{name}.pem", self.root), f"{certs}/{name}.pem")


def scenario():
    # On loopback addresses, a new node would get any free port.
    for line in HOSTS:
        address("add", line.split()[0])
    layout = "--tls --spares 1 --unbatchers 0 --batchers 3 --leaders 3 --proxies 3".split()
    with OwnCertificates(*layout, hosts=HOSTS) as cluster:
        cluster.install([name for name, host in cluster.host.items() if host == MENDED])
        cluster.boot_all()
        cluster.halt(MENDED)
        cluster.run("member", "drain", "--host", MENDED, config=own_config(cluster, "operator") if CONTROL else None)
        time.sleep(3)
        cluster.boot(MENDED)
        time.sleep(5)
        cluster.spawn("member", "add-spare", "--host", MENDED, "--zone", "z1")
        cluster.install(wait_for(20, lambda: cluster.nodes_on(MENDED), "no spare was added"))

        def is_back():
            if cluster.services[MENDED].poll() is not None:
                cluster.boot(MENDED)
            nodes = cluster.nodes_on(MENDED)
            return nodes and all(it["up"] for it in nodes.values())

        if within(25, is_back, pause=1):
            return False, "the spare's nodes are up"
        log = open(f"{cluster.dir}/{MENDED}/{min(cluster.nodes_on(MENDED))}.log").read()
        return True, f"the spare's nodes are down: {short(log)}"


main(scenario)
