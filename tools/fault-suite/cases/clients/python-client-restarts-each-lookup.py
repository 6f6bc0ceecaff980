"""The name server answers after 2.2 s. A Python client makes two calls, with the
default timeout of 10 s each.

One of them must be served, as a plain gRPC channel is. With CONTROL=1 the name server answers at once.
"""

import grpc

from harness.case import CONTROL, main, now
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import gridlog
from harness.names import NameServer


def scenario():
    with Launched(*ONE_OF_EACH) as cluster:
        gateway = cluster.gateway()[0].replace("127.0.0.1", "gateway.example.test")
        NameServer(cluster, 0 if CONTROL else 2.2)
        began = now()
        grpc.channel_ready_future(grpc.insecure_channel(gateway)).result(9)
        plain = f"a plain channel connects in {now() - began:.0f} s"
        client = gridlog.Client([gateway])
        for _ in range(2):
            try:
                client.stat("/")
                return False, f"{plain}, and the client is served"
            except gridlog.errors.Unavailable as error:
                last = error
        return True, f"{plain}; the client's two calls failed: {last}"


main(scenario)
