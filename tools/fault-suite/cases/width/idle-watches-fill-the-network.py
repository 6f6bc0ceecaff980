"""Watches of a spread volume in which nothing changes must not slow the other calls of their gateway.

The cluster has 50 shards of 8 lanes (SHARDS changes that), and its batcher can send 1 Gbit/s. A volume has two
partitions, and a Python client opens 7 watches in it. Nobody writes. It demands that nine in ten of another client's
`stat`s through the same gateway take under 20 ms. With CONTROL=1 the volume is not split.
"""

import os
import threading
import time

import gridlog

from harness.case import CONTROL, exceeds, main, now, wait_for
from harness.cluster import SMALL, Hosts
from harness.network import throttle

SHARDS, WATCHES = int(os.environ.get("SHARDS", 50)), int(os.environ.get("WATCHES", 7))


def loopback_bytes():
    return next(int(line.split()[1]) for line in open("/proc/net/dev") if "lo:" in line)


def measure(files):
    """The 90th percentile of a `stat` in ms, and the MB that all nodes send in a second."""
    began, before, waits = now(), loopback_bytes(), []
    while now() < began + 5:
        sent = now()
        files.stat("/other")
        waits.append(now() - sent)
        time.sleep(0.01)
    return 1000 * sorted(waits)[len(waits) * 9 // 10], (loopback_bytes() - before) / (now() - began) / 1e6


def scenario():
    hosts = ["127.0.1.1 batcher", "127.0.1.2 leader,proxy,acceptor,replica"]
    layout = [*SMALL, "--grid", "1x1", "--replicas", 1, "--shards", SHARDS, "--lanes", 8]
    with Hosts(*layout, hosts=hosts, settings=dict(memory_limit_mib=256, patience_ms=300), in_memory=True) as cluster:
        cluster.start_all(ready=cluster.is_whole)
        wait_for(30, lambda: cluster.once("mkdir", path="/other")["ok"], "the cluster does not serve")
        cluster.run("split", "--pause")
        cluster.client().mkdirs("/v/d")
        if not CONTROL:
            cluster.run("split", "/v/d", "--at", "m")
        throttle(cluster, ["batcher-0"], "1gbit", "src")
        address = cluster.gateway()[0]
        watcher, other = gridlog.Client([address]), gridlog.Client([address])
        before = measure(other)
        for n in range(WATCHES):
            threading.Thread(target=list, args=[watcher.watch(f"/v/d/{n}")], daemon=True).start()
        time.sleep(5)
        after = measure(other)
        line = "without watches a stat took {:.1f} ms, at {:.1f} MB/s; with them {:.1f} ms, at {:.1f} MB/s"
        return exceeds(after[0], 20), line.format(*before, *after)


main(scenario)
