"""A sidecar has a lower `fan_out` than the servers, so only it uses home replicas. No link is cut.

Nodes need not agree on that setting. After one request and 15 quiet seconds, `health` must say that all is well.
CONTROL=1 gives every node the lower value.
"""

import shutil
import time

from harness.case import CONTROL, main, short
from harness.cluster import Hosts, tune

ROLES = "batcher leader proxy acceptor replica".split() * 3 + ["sidecar"]


def scenario():
    hosts = [f"127.0.1.{number} {role}" for number, role in enumerate(ROLES, 1)]
    with Hosts(
        "--lanes", 1, "--unbatchers", 0, hosts=hosts, settings=dict(fan_out=1 if CONTROL else 64), in_memory=True
    ) as cluster:
        tune(shutil.copy(cluster.config, own := f"{cluster.dir}/sidecar.toml"), fan_out=1)
        cluster.flags["sidecar-0"] = ["--config", own]
        cluster.start_all()
        cluster.run("mkdir", "/v")
        time.sleep(15)
        done = cluster.attempt("health")
        return done.returncode != 0, f"health exits {done.returncode}: {short(done.stdout)}"


main(scenario)
