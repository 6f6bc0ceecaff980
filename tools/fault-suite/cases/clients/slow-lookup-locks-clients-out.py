"""A name service that is slow may delay a client, and one that stops must not stop it.

The only name server is the case's own, which answers after 3 s. A new client must be served, and
`health` must find nothing wrong. Then the server falls silent and every node is restarted, and a
client that was already running must be served again. CONTROL=1 answers at once, throughout.
"""

import os
import socket
import threading

from harness.case import CONTROL, main, shell, wait_for, within
from harness.cluster import Cluster

NUMBERS = (1, 2, 3)


class NameServer:
    """It gives dbN.example.test the address 127.0.1.N. With a `delay` of None it is silent."""

    def __init__(self):
        self.delay, self.socket = 0, socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind(("127.0.0.53", 53))
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            query, asker = self.socket.recvfrom(512)
            end, record = query.index(0, 12), b""
            if query[end + 2] == 1 and query[13:15] == b"db":
                record = b"\xc0\x0c\0\1\0\1\0\0\0\x1e\0\4" + bytes([127, 0, 1, int(query[15:16])])
            head = query[:2] + b"\x81\x80\0\1\0" + bytes([bool(record)]) + bytes(4)
            if (delay := self.delay) is not None:
                threading.Timer(delay, self.socket.sendto, [head + query[12 : end + 5] + record, asker]).start()


def write(path, text):
    with open(path, "w") as file:
        file.write(text)
    return path


def start_nodes(cluster):
    """The nodes have a hosts file, so that they can start without the name server."""
    names = write(cluster.path("names"), "".join(f"127.0.1.{n} db{n}.example.test\n" for n in NUMBERS))
    script = f'mount --bind {names} /etc/hosts && exec "$GRIDLOG" node --name "$0" --data "$1"'
    for name, folder in cluster.folders.items():
        cluster.running[name] = cluster.spawn("--mount", "sh", "-c", script, name, folder, program="unshare")


def scenario():
    server = NameServer()
    with Cluster() as cluster:
        shell("mount", "--bind", write(cluster.path("resolv.conf"), "nameserver 127.0.0.53\n"), "/etc/resolv.conf")
        os.makedirs(cluster.dir)
        hosts = write(cluster.path("hosts"), "".join(f"db{n}.example.test\n" for n in NUMBERS))
        cluster.run("init", "--hosts", hosts, "--plain", "--lanes", 1, cwd=cluster.dir)
        cluster.read_members()
        for name, folder in cluster.folders.items():
            cluster.run("format", "--name", name, "--data", folder, seconds=60)
        start_nodes(cluster)
        wait_for(60, lambda: cluster.makes("mkdir", "/acme") and cluster.is_well(), "the cluster did not start")

        server.delay = 0 if CONTROL else 3
        client = cluster.client(timeout=30)
        if not (answer := client("stat", path="/acme"))["ok"]:
            return True, f"with slow lookups a client gets {answer}"
        if not within(30, cluster.is_well):
            return True, f"with slow lookups health says {cluster.health()}"

        server.delay = 0 if CONTROL else None
        cluster.stop(*cluster.members)
        start_nodes(cluster)
        answer = client("stat", path="/acme")
        return not answer["ok"], f"without a name server a running client gets {answer}"


main(scenario)
