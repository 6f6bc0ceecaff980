"""Writes stop for as long as a starved replica needs to copy a shard, if one of its two peers then dies.

A shard of 2 million files has a replica in each of three zones, healing is on, each zone has a spare, and the
acceptors have small disks. Under 80,000 writes a second, one replica gets about 3% of a core. It falls behind, and
the log is trimmed past it. Then a sound replica is killed, so trimming stops. The case demands that a client's writes
never stop for 20 s, which is time enough to find the replica absent and rebuild it on a spare. In the control the
first replica is killed, not starved: a worse fault.
"""

import time

from harness.case import CONTROL, exceeds, main, need, now, say
from harness.cluster import Hosts
from harness.load import Load, Probes, workload_file
from harness.resources import starve, states

WORKLOAD = "[clients]\nconnections = 32\n[mix]\ncreate = 20\ndelete = 20\nset_attr = 40\nstat = 20\n"
ROLES = ["batcher,leader,proxy", "acceptor", "replica", ""]
KILL_AT, SECONDS = 38, 100


def scenario():
    layout = "--batchers 1 --unbatchers 0 --proxies 1 --leaders 2 --replicas 3 --lanes 1 --spares 1".split()
    hosts = [f"127.0.{zone}.{n} zone-{zone} {roles}" for zone in (1, 2, 3) for n, roles in enumerate(ROLES, 1)]
    with Hosts(*layout, hosts=hosts, settings={"memory_limit_mib": 2048}) as cluster:
        for name in cluster.named("acceptor"):
            cluster.small_disk(cluster.folders[name], 300)
        cluster.start_all()
        flags = ["--workload", workload_file(cluster, WORKLOAD), "--files", 2_000_000, "--volumes", 20, "--threads", 1]
        cluster.run("bench", *flags, "--load-only")
        starved, killed, sound = cluster.named("replica")
        load, probes = Load(cluster, flags, 100_000, SECONDS), Probes(cluster, 1, pause=0.05)
        load.at(3)
        if CONTROL:
            cluster.kill(starved)
        else:
            starve(cluster.running[starved], 19)
        began = now()
        load.at(KILL_AT)
        need(probes.longest_gap(began, now(), "set_attr") < 5, "writes stopped before the kill")
        cluster.kill(killed)
        began = now()
        while time.time() < load.start + SECONDS:
            say(states(cluster, starved, sound, "acceptor-0-0"), cluster.node(starved).get("waiting"))
            time.sleep(4)
        writes, reads = (probes.longest_gap(began, now(), op) for op in ("set_attr", "stat"))
        loads = [line.rpartition("=")[2] for line in cluster.log(starved).splitlines() if "manifest_slot=" in line][1:]
        say(cluster.run("healing"))
        repairs = cluster.status()["epoch"]
        return exceeds(writes, 20), (
            f"writes stopped for {writes:.0f} s and reads for {reads:.1f} s; the healer made {repairs} changes in "
            f"{SECONDS - KILL_AT} s; the starved replica copied checkpoints of the slots {loads}"
        )


main(scenario)
