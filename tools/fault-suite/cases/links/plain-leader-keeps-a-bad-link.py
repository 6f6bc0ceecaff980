"""In plain MultiPaxos, the leader's host gets no packet of over 1,400 bytes from the other servers.

Another node must lead 5 s later, and service must be nearly normal from then on. CONTROL=1 cuts the
leader off entirely.

Under the ordinary load, seconds can pass before a follower sends the leader a large packet, and until
then there is no fault to notice. So as the fault begins, each follower gets one large write from a
client that can reach no other node. The follower must pass that write on to the leader's replica.
"""

import base64
import hashlib
import time

from harness.case import CONTROL, exceeds, main, need, now, wait_for
from harness.cluster import Hosts
from harness.load import Probes, bench
from harness.network import counted_packets, firewall, towards

LOAD = "[namespace]\nfiles = 20000\nvolumes = 10\n[clients]\nconnections = 8\n"
FIRST_GROUP = 4242
# A proxy leader compresses what it sends, so only names of noise make a large packet.
NOISE = base64.urlsafe_b64encode(hashlib.shake_128().digest(2250)).decode()
LONG_PATH = "/probe0" + "".join(f"/{NOISE[at : at + 250]}" for at in range(0, 3000, 250))


def clients_of(cluster, hosts):
    """For each of these hosts, a client with an open session that can reach only that host."""
    groups = dict(enumerate(hosts, FIRST_GROUP))
    rules = [f"meta skgid {group} ip daddr != {host} drop" for group, host in groups.items()]
    firewall(*rules, hook="output", table="clients")
    clients = {host: cluster.client(group=group) for group, host in groups.items()}
    for client in clients.values():
        client.must("set_attr", path="/probe0/f")
    return clients


def scenario():
    with Hosts("--plain", "--lanes", 1) as cluster:
        cluster.start_all(ready=cluster.is_whole)
        load = bench(cluster, LOAD, "--rate", 8000, "--seconds", 120, "--threads", 1)
        probes = Probes(cluster, 3)
        confined = clients_of(cluster, cluster.host.values())
        time.sleep(5)
        need(load.poll() is None, "the load has ended")
        sick = cluster.leader()
        others = [host for name, host in cluster.host.items() if name != sick]
        action = "counter drop" if CONTROL else "meta length gt 1400 counter drop"
        firewall(*(towards([host], [cluster.host[sick]], action) for host in others))
        fault = now()
        for host in others:
            confined[host].send("create", path=LONG_PATH)
        wait_for(4, lambda: all(counted_packets()), "a follower sent the leader no large packet", pause=0.02)
        dropped_after = now() - fault
        time.sleep(max(0, fault + 5 - now()))
        start, leader = now(), cluster.leader()
        time.sleep(15)
        end = now()
        calls = probes.during(start, end)
        stalled = sum(min(c[1], end) - max(c[0], start) for c in calls if c[4] or c[1] - c[0] > 0.5) / 6 / (end - start)
        return leader == sick or exceeds(stalled, 0.1) or exceeds(probes.longest_gap(start, end), 2), (
            f"both links to {sick} lost packets within {dropped_after:.2f} s; "
            f"5 s after its link went bad, {leader} led, and clients were then stalled for {stalled:.0%} of "
            f"the time; writes: {probes.summary(start, end, 'set_attr')}; reads: {probes.summary(start, end, 'stat')}"
        )


main(scenario)
