"""A gateway's name is revoked, and a thief runs it with the old ca.pem. A plain gRPC client has the new file.

The client must not send it a request. CONTROL=1 uses gridlog's Python client.
"""

import subprocess

import grpc

from harness.authorities import python_client, python_stat
from harness.case import CONTROL, main, need
from harness.cluster import ONE_OF_EACH, Launched
from harness.keys import own_config
from harness.tenants import channel, tenant


def scenario():
    with Launched("--tls", *ONE_OF_EACH, in_memory=True) as cluster:
        tenant(cluster, "shop", "acme"), cluster.run("certs", "gateway")
        thief = own_config(cluster, "thief")
        gateway = cluster.spawn("--config", thief, "gateway", "--listen", "127.0.0.1:0", stdout=subprocess.PIPE)
        address = need(gateway.stdout.readline().split(), "the gateway did not start")[1]
        cluster.run("certs", "revoke", "gateway")
        if CONTROL:
            with python_client(address, f"{cluster.dir}/certs") as client:
                said = python_stat(client)
            return "revoked" not in said, f"the Python client said {said}"
        try:
            channel(cluster, address, "shop").unary_unary("/grpc.health.v1.Health/Check")(b"", timeout=10)
        except grpc.RpcError as error:
            return False, f"the call failed with {error.code()}"
        return True, "the revoked gateway has answered a call"


main(scenario)
