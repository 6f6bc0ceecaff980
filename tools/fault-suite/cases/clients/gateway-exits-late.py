"""A gateway gets SIGTERM while the cluster is frozen and a caller's connection has gone silent. It must exit "within
11 s".

It has earlier served a write without an identity, for which it holds a session of its own. With CONTROL=1 that was a
read.
"""

import signal
import socket
import time

from harness.case import CONTROL, exceeds, main, now
from harness.cluster import ONE_OF_EACH, NodeByNode
from harness.languages import stub


def scenario():
    with NodeByNode(*ONE_OF_EACH) as cluster:
        cluster.start_all()
        address, gateway = cluster.gateway()
        files, pb = stub(address)
        files.Stat(pb.StatRequest(path="/")) if CONTROL else files.Mkdir(pb.MkdirRequest(path="/v"))
        silent = socket.create_connection(address.rsplit(":", 1))
        silent.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + bytes([0, 0, 0, 4, 0, 0, 0, 0, 0]))
        time.sleep(0.5)
        cluster.send_signal(signal.SIGSTOP, *cluster.members)
        began = now()
        gateway.terminate()
        gateway.wait(30)
        return exceeds(now() - began, 11.5), f"it exited after {now() - began:.1f} s"


main(scenario)
