"""A cluster must serve on machines that map their own names to 127.0.1.1, as Debian's do.

Three network namespaces on a bridge are the machines, each with a hosts file of its own. CONTROL=1
gives each its real address. With ALONE=1 every name is loopback everywhere, or cannot be looked up,
and then no node may listen anywhere else.
"""

import os

from harness.case import CONTROL, main, shell, wait_for, within
from harness.cluster import Cluster
from harness.programs import PROGRAM

ALONE = os.environ.get("ALONE") == "1"
NUMBERS = (1, 2, 3)


def add_machines():
    shell(*"mount -t tmpfs tmpfs /run".split())
    commands = ["link add lan type bridge", "addr add 10.9.0.100/24 dev lan", "link set lan up"]
    for n in NUMBERS:
        commands += [
            f"netns add db{n}",
            f"link add to{n} type veth peer name eth0 netns db{n}",
            f"link set to{n} master lan up",
            f"-n db{n} addr add 10.9.0.{n}/24 dev eth0",
            f"-n db{n} link set eth0 up",
            f"-n db{n} link set lo up",
        ]
    for command in commands:
        shell("ip", *command.split())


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
    cluster.spawn("netns", "exec", f"db{n}", "sh", "-c", script, program="ip")


def listening(n):
    rows = shell(*f"ip netns exec db{n} ss -Hltn".split()).splitlines()
    return [row.split()[3].rpartition(":")[0] for row in rows]


def scenario():
    add_machines()
    with Cluster() as cluster:
        shell("mount", "--bind", write(cluster.path("resolv.conf"), "nameserver 127.0.0.1\n"), "/etc/resolv.conf")
        shell("mount", "--bind", write(cluster.path("names"), names_seen_by(None)), "/etc/hosts")
        os.makedirs(cluster.dir)
        hosts = write(cluster.path("hosts"), "db1\ndb2\ndb3\n")
        cluster.run("init", "--hosts", hosts, "--tls", "--plain", "--lanes", 1, cwd=cluster.dir)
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
