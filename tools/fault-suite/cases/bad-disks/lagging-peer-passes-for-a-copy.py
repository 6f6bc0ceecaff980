"""A replica with a damaged snapshot must keep its files until a peer has all that they hold.

A shard has three replicas, A, B and C. A leader is cut off, and then B. A file is made, which A and C checkpoint. A
restarts with a damaged snapshot, and reaches only the acceptors, B and the former leader. Its other snapshots have the
file, and it must not give them up for B's copy, which has not.

CONTROL=1 lets A reach the present leader.
"""

import time

from harness.case import CONTROL, main, need, say, wait_for, within
from harness.cluster import A_HOST_FOR_EACH_NODE, Hosts
from harness.disks import files_with, flip_a_bit_of_a_snapshot
from harness.network import between, firewall

A, B, C = (f"replica-0-{it}" for it in range(3))
LAYOUT = "--batchers 1 --unbatchers 0 --proxies 1 --leaders 2 --replicas 3 --lanes 1".split()


def scenario():
    with Hosts(*LAYOUT, hosts=A_HOST_FOR_EACH_NODE[:10], settings={"journal_floor_kib": 64}, in_memory=True) as cluster:

        def apart(these, those):
            return between([cluster.host[it] for it in these], [cluster.host[it] for it in those])

        def all_but(*names):
            return [it for it in cluster.members if it not in names]

        def is_in(name):
            return bool(files_with(b"precious", f"{cluster.checkpoints(name)}/*-*"))

        cluster.start_all()
        need(len(set(cluster.host.values())) == len(cluster.host), "nodes share a host")
        cluster.run("mkdir", "/acme")
        cluster.checkpoint(A, B, C)
        time.sleep(3)
        former = cluster.leader()
        present = next(it for it in cluster.named("leader") if it != former)
        rules = apart([former], all_but(former))
        firewall(*rules)
        wait_for(20, lambda: cluster.once("create", path="/acme/probe")["ok"], "no other leader")
        time.sleep(1)
        firewall(*rules, *apart([B], all_but(B)))
        time.sleep(0.5)
        need(cluster.once("create", path="/acme/precious", timeout=10)["ok"], "no write")
        for _ in range(2):
            cluster.checkpoint(A)
        need(is_in(A) and is_in(C) and not is_in(B), "the write is not where it should be")
        had = {it: cluster.part(it, "replica")["durable"] for it in (A, B)}
        cluster.kill(A)
        flip_a_bit_of_a_snapshot(cluster, A)
        unreached = [C, *cluster.named("proxy"), *cluster.named("batcher")] + [present] * (not CONTROL)
        firewall(*apart([former], all_but(former, A)), *apart([B], all_but(B, A)), *apart([A], unreached))
        cluster.start(A)
        within(15, lambda: cluster.node(A).get("counts", {}).get("rebuilds"))
        time.sleep(3)
        say(cluster.log(A), had, {it: (cluster.part(it, "replica"), cluster.node(it).get("waiting")) for it in (A, B)})
        rebuilds, is_kept = cluster.node(A)["counts"].get("rebuilds"), is_in(A)
        acceptors = [it for it in cluster.named("acceptor") if files_with(b"precious", f"{cluster.folders[it]}/*/*")]
        firewall()
        need(cluster.serve(A, B, C, seconds=60), "the replicas do not return")
        is_there = cluster.once("stat", path="/acme/precious")["ok"]
    said = f"A made {rebuilds} copies, and its folder has the file: {is_kept}; {len(acceptors)} acceptors and C have it"
    return bool(rebuilds) or not is_kept, f"{said}; after the links healed the cluster has it: {is_there}"


main(scenario)
