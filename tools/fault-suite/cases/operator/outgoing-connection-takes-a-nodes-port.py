"""A node must be able to start again on a machine whose range of outgoing ports has been widened.

It sets `net.ipv4.ip_local_port_range` to 1024-65535 in a network namespace of its own, as is usual
for machines with many connections. While one node of `gridlog up` is down for over a minute, short
connections are made to a port that is not the cluster's. CONTROL=1 keeps the usual range.
"""

import os
import signal
import socket
import time

from harness.case import CONTROL, main, wait_for, within
from harness.cluster import Launched


def widen_the_range():
    with open("/proc/sys/net/ipv4/ip_local_port_range", "w") as file:
        file.write("1024 65535")


def scenario():
    if not CONTROL:
        widen_the_range()
    with Launched("--lanes", "1", chooses_ports=True) as cluster:
        node = cluster.node("acceptor-0-0")
        os.kill(node["pid"], signal.SIGKILL)
        wait_for(20, lambda: "acceptor-0-0 died" in cluster.said(), "the node did not die")
        time.sleep(65)  # Until then, the dead node's own connections keep the kernel off its port.

        ports = {int(node[key].split(":")[1]) for key in ("address", "http")}
        server, made, is_taken = socket.create_server(("127.0.0.1", 999)), 0, False
        while made < 100_000 and not is_taken:
            with socket.create_connection(("127.0.0.1", 999)) as client:
                is_taken = client.getsockname()[1] in ports
                if not is_taken:  # A reset leaves nothing behind, which keeps this loop quick.
                    client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, b"\1\0\0\0\0\0\0\0")
                accepted = server.accept()[0]
            accepted.close()
            made += 1

        process = cluster.start("acceptor-0-0")
        is_up = lambda: cluster.node("acceptor-0-0").get("up")
        within(20, lambda: process.poll() is not None or is_up())
        if not is_up():
            return (
                True,
                f"after {made} connections the node cannot start: " + cluster.last_words("acceptor-0-0")[-110:],
            )
        return False, f"the node started again after {made} connections"


main(scenario)
