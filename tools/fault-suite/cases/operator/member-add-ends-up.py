"""A new node that cannot be given a certificate must not stop the running cluster of `gridlog up`.

The authority's key is kept off the machine, as the manual advises.

CONTROL=1 leaves it there.
"""

import os

from harness.case import CONTROL, main, short, within
from harness.cluster import ONE_OF_EACH, Launched


def scenario():
    with Launched(*ONE_OF_EACH, "--tls") as cluster:
        if not CONTROL:
            os.rename(f"{cluster.dir}/certs/ca.key", cluster.path("ca.key"))
        cluster.run("mkdir", "/v")
        cluster.attempt("member", "add", "proxy", "--no-wait", "--timeout", 3)
        within(3, lambda: cluster.launcher.poll() is not None)
        return not cluster.once("stat", path="/v")["ok"], f"`up` said: {short(cluster.said())}"


main(scenario)
