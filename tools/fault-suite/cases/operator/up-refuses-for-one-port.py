"""`up` "does not stop a cluster for one node that cannot start" (CHANGELOG.md).

Another program has the port of one of two proxy leaders. With CERT=1, that node's certificate has been deleted instead,
and the authority's key is off the machine. CONTROL=1 leaves the node alone.
"""

import os
import socket

from harness.case import CONTROL, SetUpFailed, main
from harness.cluster import Launched


def scenario():
    with Launched("--tls", "--lanes", 1) as cluster, socket.socket() as other:
        cluster.down()
        os.rename(f"{cluster.dir}/certs/ca.key", cluster.path("ca.key"))
        if os.environ.get("CERT") == "1":
            os.remove(f"{cluster.dir}/certs/proxy-0.pem")
        elif not CONTROL:
            host, port = cluster.members["proxy-0"]["address"].split(":")
            other.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            other.bind((host, int(port)))
            other.listen()
        try:
            cluster.up()
        except SetUpFailed as refusal:
            return True, str(refusal)
        return not cluster.once("mkdir", path="/v")["ok"], "`up` said ready"


main(scenario)
