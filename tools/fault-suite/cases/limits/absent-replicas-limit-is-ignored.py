"""A shard grows past the memory limit of a replica that is away, which then passes its bound when it returns.

One replica of three has `memory_limit_mib = 1024`, and the others 4096, as on machines of two sizes. All three serve.
The small one's machine is then stopped, and 1.8 GiB of files are imported. docs/memory.md says that a shard goes by the
smallest limit among its replicas, and that the bound holds while a replica catches up. The case demands that the small
replica stays within 1024 + 3/7 of that, which is 1,462 MiB, once it has returned. With SLOW=1 it is never stopped, and
only runs a fifth of the time during the import. In the control its limit is 1023 MiB, which is logged in advance.
It needs 4 cores, and 16 GB of memory with the disks.
"""

import os
import shutil
import signal
import threading
import time

from rig import Site, option

from harness.case import CONTROL, exceeds, main, need, say, short
from harness.cluster import tune
from harness.layouts import zoned
from harness.load import workload_file

SMALL_MIB, SMALL, SLOW = 1023 if CONTROL else 1024, "replica-0-2", option("SLOW", 0)


def slow_down(pid, done):
    while not done.is_set():
        for number, seconds in (signal.SIGSTOP, 0.08), (signal.SIGCONT, 0.02):
            os.kill(pid, number)
            time.sleep(seconds)


def scenario():
    with Site("--lanes", 1, "--replicas", 3, hosts=zoned(1, 1, 1), disk_mib=8000, memory_limit_mib=4096) as cluster:
        host, own = cluster.host[SMALL], {"GRIDLOG_CONFIG": f"{cluster.dir}/small.toml"}
        tune(shutil.copy(cluster.config, own["GRIDLOG_CONFIG"]), memory_limit_mib=SMALL_MIB)
        for it in cluster.machines:
            cluster.boot(it, "--format", env=own if it == host else None)
        need(cluster.serve(*cluster.named("replica")), "the replicas do not serve")
        cluster.run("mkdir", "/first")
        time.sleep(3)
        cluster.watch(every=0, most_mib=12_000)
        done = threading.Event()
        if SLOW:
            threading.Thread(target=slow_down, args=(cluster.processes()[SMALL], done)).start()
        else:
            cluster.halt(host)
        workload = workload_file(cluster, "[namespace]\nvolumes = 1\nlayout_bytes = 1000\n")
        said = cluster.attempt("bench", "--workload", workload, "--files", 1_800_000, "--load-only")
        done.set()
        say("the import exited with", said.returncode, short(said.stderr))
        if not SLOW:
            cluster.boot(host, env=own)
        time.sleep(3)
        need(cluster.serve(SMALL, seconds=120), "the small replica does not serve")
        time.sleep(3)
        say(cluster.attempt("health").stdout)
        peak, bound = cluster.peaks[SMALL], SMALL_MIB * 10 // 7
        return exceeds(peak, bound), (
            f"the shard holds {cluster.shard_sizes()[0]}; the replica with a limit of {SMALL_MIB} MiB "
            f"took {peak} MiB, and its bound is {bound}"
        )


main(scenario)
