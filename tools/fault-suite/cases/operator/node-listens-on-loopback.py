"""A cluster must serve on machines that map their own names to 127.0.1.1, as Debian's do.

Three network namespaces on a bridge are the machines, each with a hosts file of its own. CONTROL=1
gives each its real address. With ALONE=1 every name is loopback everywhere, or cannot be looked up,
and then no node may listen anywhere else. With GATEWAY=1, a gateway must be reachable under such a name, and at
both addresses of another name.
"""

import contextlib
import os
import socket
import subprocess

from harness.case import CONTROL, main, need, shell, wait_for, within
from harness.cluster import Cluster
from harness.network import add_machines, spawn_on
from harness.programs import PROGRAM, end

ALONE = os.environ.get("ALONE") == "1"
NUMBERS = (1, 2, 3)


def write(path, text):
    with open(path, "w") as file:
        file.write(text)
    return path


def names_seen_by(own):
    if ALONE:
        return "127.0.1.1 db1\n127.0.1.2 db2\n"
    return "".join(f"{'127.0.1.1' if n == own and not CONTROL else f'10.9.0.{n}'} db{n}\n" for n in NUMBERS)


def start(cluster, n):
    names = write(cluster.path(f"names{n}"), names_seen_by(n))
    host = f"{PROGRAM} host --host db{n} --data {cluster.path(f'db{n}')} --format"
    script = f"mount --bind {names} /etc/hosts && exec {host}"
    spawn_on(cluster, n, "sh", "-c", script)


def listening(n):
    rows = shell(*f"ip netns exec db{n} ss -Hltn".split()).splitlines()
    return [row.split()[3].rpartition(":")[0] for row in rows]


def try_gateways(cluster):
    cluster.run("certs", "gateway")
    names = write(cluster.path("names1"), names_seen_by(1) + "10.9.0.1 two\n10.9.0.11 two\n")
    shell(*"ip -n db1 addr add 10.9.0.11/24 dev eth0".split())
    found = {}
    for name in "db1", "two":
        script = f"mount --bind {names} /etc/hosts && RESOLV_MULTI=on exec {PROGRAM} gateway --listen {name}:0"
        gateway = spawn_on(cluster, 1, "sh", "-c", script, stdout=subprocess.PIPE)
        port = need(gateway.stdout.readline(), "the gateway did not start").rpartition(":")[2]
        found[name] = [ip for ip in ("10.9.0.1", "10.9.0.11") if is_accepted(ip, int(port))]
        end(gateway)
    return any(len(it) < 2 for it in found.values()), f"the gateways answer at {found}"


def is_accepted(ip, port):
    """The gateway closes the connection of a caller that has nothing to say."""
    with contextlib.suppress(OSError), socket.create_connection((ip, port), timeout=30) as line:
        line.shutdown(socket.SHUT_WR)
        line.recv(1)
        return True
    return False


def scenario():
    add_machines(NUMBERS)
    with Cluster() as cluster:
        shell("mount", "--bind", write(cluster.path("resolv.conf"), "nameserver 127.0.0.1\n"), "/etc/resolv.conf")
        shell("mount", "--bind", write(cluster.path("names"), names_seen_by(None)), "/etc/hosts")
        os.makedirs(cluster.dir)
        hosts = write(cluster.path("hosts"), "db1\ndb2\ndb3\n")
        cluster.run("init", "--hosts", hosts, "--tls", "--plain", "--lanes", 1, cwd=cluster.dir)
        if os.environ.get("GATEWAY") == "1":
            return try_gateways(cluster)
        if ALONE:
            start(cluster, 1)
            wait_for(60, lambda: len(listening(1)) == 2, "the node did not start")
            return set(listening(1)) != {"127.0.1.1"}, f"it listens on {listening(1)}"
        for n in NUMBERS:
            start(cluster, n)
        if not within(60, lambda: cluster.makes("mkdir", "/acme")):
            return True, f"the cluster never serves, and db1 listens on {listening(1)}"
        return False, f"the cluster serves, and db1 listens on {listening(1)}"


main(scenario)
