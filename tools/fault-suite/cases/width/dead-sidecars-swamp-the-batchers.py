"""When two hosts' sidecars die, the clients of a third host must not notice (docs/sidecars.md).

One machine has all the servers, among them the batcher that stands in. It takes 5,000 packets a second and drops the
rest, which is about a fourteenth of what docs/sizing.md has measured, and the load and `messages_per_second` are as
much smaller. Two frontends each send 6,000 requests a second over 750 connections, and a third writes 50 times a
second. The sidecars of the first two are killed. It demands that the third's 90th percentile stays under 25 ms. With
CONTROL=1 they live. With APART=1 the batcher has a machine of its own, as the journal advises.
"""

import os
import subprocess
import time

from harness.case import CONTROL, exceeds, main, now, shell, wait_for
from harness.cluster import SMALL, Client, Hosts
from harness.load import workload_file
from harness.network import add_machines, spawn_on

WORKLOAD = """
namespace = { files = 20_000, volumes = 4, depth = [4, 4] }
clients = { in_flight = 64, requests_per_packet = 1 }
"""
LIMIT = (
    "table ip nic { chain rules { type filter hook input priority 0; "
    "iif eth0 limit rate over 5000/second burst 500 packets drop; }; }"
)
APART = os.environ.get("APART") == "1"


def writes(client, seconds):
    """The 90th percentile in ms, and how many failed."""
    end, waits, failed = now() + seconds, [], 0
    while (began := now()) < end:
        failed += not client("set_attr", path="/third/f", size=len(waits))["ok"]
        waits.append(now() - began)
        time.sleep(0.02)
    return 1000 * sorted(waits)[len(waits) * 9 // 10], failed


def scenario():
    add_machines(range(1, 6))
    servers = ["10.9.0.1 leader,proxy,acceptor,replica", "10.9.0.5 batcher"]
    hosts = (servers if APART else ["10.9.0.1 batcher,leader,proxy,acceptor,replica"]) + [
        f"10.9.0.{n} sidecar" for n in (2, 3, 4)
    ]
    layout = [*SMALL, "--grid", "1x1", "--replicas", 1, "--lanes", 1]
    with Hosts(
        *layout, hosts=hosts, settings=dict(memory_limit_mib=512, messages_per_second=1000), in_memory=True
    ) as cluster:
        cluster.run("format", "--name", "acceptor-0-0", "--data", cluster.folders["acceptor-0-0"])
        for name, host in cluster.host.items():
            command = ["node", "--name", name, "--data", cluster.folders[name], "--insecure"]
            cluster.running[name] = spawn_on(cluster, host.split(".")[-1], cluster.program, *command)
        wait_for(60, cluster.is_whole, "the cluster did not start")
        flags = ["bench", "--workload", workload_file(cluster, WORKLOAD), "--threads", 1]
        cluster.run(*flags, "--load-only")
        third = Client(spawn_on(cluster, 4, cluster.program, "pipe", stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        third.mkdirs("/third")
        third.must("create", path="/third/f")
        flags += ["--rate", 12_000, "--connections", 1500, "--seconds", 30, "--start-at", int(time.time()) + 4]
        loads = [spawn_on(cluster, 2 + n, cluster.program, *flags, "--part", f"{n}/2") for n in (0, 1)]
        time.sleep(6)
        for machine in "db1", "db5":
            shell("ip", "netns", "exec", machine, "nft", "-f", "-", input=LIMIT)
        before = writes(third, 4)
        wait_for(
            0, lambda: before[0] < 25 and all(it.poll() is None for it in loads), f"the load is not carried: {before}"
        )
        if not CONTROL:
            cluster.kill(*(name for name, host in cluster.host.items() if host in ("10.9.0.2", "10.9.0.3")))
        time.sleep(3)
        after = writes(third, 10)
        line = "the third host's writes took {:.0f} ms, with {} failed, and then {:.0f} ms, with {} failed"
        return exceeds(after[0], 25), line.format(*before, *after)


main(scenario)
