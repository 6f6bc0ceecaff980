"""The members of a server that `gridlog host` runs must come and go without ending the others.

One batcher finds its port taken, and must start once that is free. Another is removed, and must let go of its ports.
A replica is replaced. A second shard is then added, and a host that restarts must give its log a process of its own.
Clients must be served throughout.
"""

import socket

from harness.case import main, need, wait_for, within
from harness.servers import Servers
from harness.writers import Writers


def listen(address):
    host, port = address.split(":")
    return socket.create_server((host, int(port)))


def is_free(address):
    try:
        listen(address).close()
    except OSError:
        return False
    return True


def scenario():
    with Servers("--batchers", 6, tls=False) as cluster:
        first, second, third = cluster.servers
        run_host = lambda host, *flags: cluster.spawn("host", "--host", host, "--data", f"{cluster.dir}/{host}", *flags)
        pids = lambda host: {n: it.get("pid") for n, it in cluster.nodes().items() if it["address"].startswith(host)}
        blocked, removed = cluster.member(first, "batcher"), cluster.member(second, "batcher")
        with listen(cluster.members[blocked]["http"]):
            hosts = {host: run_host(host, "--format") for host in cluster.servers}
            need(cluster.serve(*cluster.named("replica"), seconds=60), "the replicas do not serve")
            before = {host: cluster.node(cluster.member(host, "acceptor"))["pid"] for host in cluster.servers}
        if not within(20, cluster.is_whole) or set(pids(first).values()) != {before[first]}:
            return True, f"after a port came free, the first server has {pids(first)}"
        writers = Writers(cluster)

        cluster.run("member", "remove", removed)
        if not within(20, lambda: all(is_free(cluster.members[removed][it]) for it in ("address", "http"))):
            return True, "a removed batcher keeps its ports"
        cluster.run("member", "replace", cluster.member(third, "replica"), "--address", f"{third}:7600")
        if any(cluster.node(cluster.member(host, "acceptor"))["pid"] != pid for host, pid in before.items()):
            return True, "an acceptor ended with a member that was removed"

        cluster.run("shard", "add", *(word for host in cluster.servers for word in ("--address", f"{host}:7700")))
        hosts[first].terminate()
        hosts[first].wait(30)
        run_host(first)
        wait_for(60, cluster.is_whole, "the host did not come back")
        now = pids(first)
        if list(now.values()).count(now[cluster.member(first, "acceptor")]) != 1 or len(set(now.values())) != 4:
            return True, f"with two shards, the first server has {now}"
        wrong = writers.finish() if writers.are_served(20) else ["clients are not served"]
        return bool(wrong), f"{wrong[:3]} among {len(writers.acknowledged)} writes"


main(scenario)
