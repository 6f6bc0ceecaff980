"""Callers connect to a gateway, and fall silent before HTTP/2's preface, as when their host is cut off just then.

The gateway has 256 open files, and so 64 seats. It must free the seats of callers that have vanished, which its
keepalive does in 40 s. In the control they fall silent just after the preface.
"""

import resource
import socket
import time

from harness.case import CONTROL, main, need, within
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import gridlog

PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + bytes([0, 0, 0, 4, 0, 0, 0, 0, 0])


def scenario():
    with Launched(*ONE_OF_EACH, in_memory=True) as cluster:
        address, _ = cluster.gateway(preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256)))

        def serves():
            try:
                with gridlog.Client([address], timeout=1) as files:
                    return bool(files.stat("/"))
            except gridlog.errors.Unavailable:
                return False

        need(within(10, serves), "the gateway does not serve")
        time.sleep(1)
        silent = [socket.create_connection(address.rsplit(":", 1)) for _ in range(70)]
        for connection in silent if CONTROL else []:
            connection.sendall(PREFACE)
        need(not serves(), "the seats were not used up")
        has_recovered = within(70, serves, pause=1)
    return not has_recovered, f"within 70 s the gateway served a new client: {bool(has_recovered)}"


main(scenario)
