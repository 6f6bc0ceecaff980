"""Two of three replicas are down for long enough that the acceptors' disks fill. When they are
back, writes must resume.

A full acceptor goes on logging the leader's ticks, which use up its last 68 MiB in about half a
day. Two things shorten that here: each disk is shrunk to what is in use once writes are refused,
and the leaders tick faster until the replicas return. A real disk gets gigabytes back from
trimming, so each of these small ones is enlarged once its log has been trimmed. CONTROL=1 shrinks
the disks too, but brings the replicas back at once.
"""

import os
import time

from harness.case import CONTROL, main, need, now, shell, wait_for, within
from harness.cluster import A_HOST_FOR_EACH_NODE, Hosts
from harness.load import bench

LOAD = "[namespace]\nfiles = 1000\nvolumes = 1\n[mix]\nset_attr = 100.0\n[clients]\nconnections = 4\n"
AWAY = ["replica-0-1", "replica-0-2"]


def watermarks(cluster):
    return [node["acceptor"]["watermark"] for node in cluster.nodes().values() if "acceptor" in node]


def resize(cluster, name, size):
    shell("mount", "-o", f"remount,size={size}", cluster.folders[name])


def restart_leaders(cluster, patience_ms):
    cluster.kill(*cluster.named("leader"))
    cluster.tune(patience_ms=patience_ms)
    cluster.start(*cluster.named("leader"))
    time.sleep(1)
    cluster.tune(patience_ms=100)


def scenario():
    with Hosts("--lanes", 1, "--leaders", 1, hosts=A_HOST_FOR_EACH_NODE) as cluster:
        for name in cluster.named("acceptor"):
            cluster.small_disk(cluster.folders[name], 70)
        cluster.start_all(ready=cluster.is_whole)
        ask = cluster.client(timeout=2)
        need(ask("mkdir", path="/kept")["ok"], "cannot write")
        cluster.kill(*AWAY)
        load = bench(cluster, LOAD, "--rate", 5000, "--seconds", 60, "--threads", 1)
        wait_for(
            60,
            lambda: ask("set_attr", path="/kept", mode=1).get("error") and "acceptor_disk_full" in cluster.health()[1],
            "the disks did not fill",
        )
        load.kill()
        for name in cluster.named("acceptor"):
            disk = os.statvfs(cluster.folders[name])
            resize(cluster, name, (disk.f_blocks - disk.f_bfree + 1) * disk.f_frsize)
        full_at = watermarks(cluster)[0]
        slots = [full_at]
        if not CONTROL:
            restart_leaders(cluster, 3)
            deadline = now() + 400
            while now() < deadline and (len(slots) < 6 or slots[-1] > slots[-6]):
                time.sleep(1)
                slots.append(max(watermarks(cluster), default=slots[-1]))
            restart_leaders(cluster, 100)
        cluster.start(*AWAY)
        began = now()

        def writes():
            for name in cluster.named("acceptor"):
                if not os.path.exists(f"{cluster.folders[name]}/votes/segment-0000000001"):
                    resize(cluster, name, "1g")
            return ask("set_attr", path="/kept", mode=1)["ok"]

        has_resumed = within(30, writes)
        return not has_resumed, (
            f"full acceptors logged {slots[-1] - slots[0]} ticks; with every node back, writes "
            f"{'resumed after' if has_resumed else 'still failed after'} {now() - began:.0f} s, a read gave "
            f"{ask('stat', path='/kept').get('error', 'its answer')}, and health names "
            f"{', '.join(cluster.health()[1]) or 'nothing'}"
        )


main(scenario)
