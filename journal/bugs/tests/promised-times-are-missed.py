"""Times the recovery from outages on a machine that has ten busy programs for each core, with syncs of 20 ms.

After each outage a write and a read must succeed within 2 s. The script also prints the longest time for which a
node's thread was ready to run and had no core. The control has no busy programs.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from harness.case import CONTROL, main, need, now, say, within
from harness.cluster import Hosts
from harness.disks import SlowSyncs
from harness.load import Load, Probes, loaded

WORKLOAD = "[clients]\nconnections = 8\n[mix]\nset_attr = 50\nstat = 50\n"
BUSY_PER_CORE = 0 if CONTROL else int(os.environ.get("BUSY", "10"))


def waits_for_a_core(cluster):
    threads = (
        it
        for process in cluster.running.values()
        for it in Path(f"/proc/{process.pid}/task").iterdir()
    )
    waits = {}
    for thread in threads:
        try:
            waits[thread] = int((thread / "schedstat").read_text().split()[1]) / 1e9
        except OSError:
            pass
    return waits


def scenario():
    counts = {"batcher": 2, "leader": 2, "proxy": 2, "acceptor": 3, "replica": 3}
    roles = [role for role, count in counts.items() for _ in range(count)]
    hosts = [f"127.0.1.{number} {role}" for number, role in enumerate(roles, 1)]
    layout, syncs = (
        [
            "--tls",
            "--lanes",
            "1",
            "--batchers",
            "2",
            "--unbatchers",
            "0",
            "--proxies",
            "2",
        ],
        SlowSyncs(),
    )
    with Hosts(
        *layout, hosts=hosts, settings={"memory_limit_mib": 1024}, in_memory=True
    ) as cluster:
        cluster.start_all(env=lambda name: syncs.env)
        Load(cluster, loaded(cluster, WORKLOAD, volumes=20), 2000, 600).at(1)
        probes = Probes(cluster, 1)
        syncs.take(int(os.environ.get("SYNC_MS", "20")))
        for _ in range(BUSY_PER_CORE * len(os.sched_getaffinity(0))):
            subprocess.Popen(["sh", "-c", "while :; do :; done"])

        def freeze(names):
            cluster.send_signal(signal.SIGSTOP, *names)
            time.sleep(3)
            cluster.send_signal(signal.SIGCONT, *names)

        def restart(names):
            cluster.kill(*names)
            time.sleep(1.5)
            cluster.start(*names, env=syncs.env)

        def first_successes(since):
            ends = (
                [c[1] for c in probes.calls if c[1] > since and c[2] == op and not c[4]]
                for op in ("set_attr", "stat")
            )
            return [min(it) - since for it in ends if it]

        times = {}
        for fault in (freeze, restart):
            for role in [*counts, ""]:
                time.sleep(2)
                before = waits_for_a_core(cluster)
                fault(cluster.named(role))
                ended, before = (
                    now(),
                    {
                        it: wait
                        for it, wait in waits_for_a_core(cluster).items()
                        if it in before
                    },
                )
                need(
                    within(60, lambda ended=ended: len(first_successes(ended)) == 2),
                    "there was no recovery",
                )
                starved = max(
                    wait - before.get(it, 0)
                    for it, wait in waits_for_a_core(cluster).items()
                )
                what = f"{fault.__name__} {role or 'all'}"
                times[what] = max(first_successes(ended))
                say(
                    f"{what}: {times[what]:.1f} s, and a thread waited {starved:.1f} s for a core"
                )
        late = [f"{what} {took:.1f} s" for what, took in times.items() if took > 2]
        return bool(late), f"{len(late)} of {len(times)} recoveries were late: {late}"


main(scenario)
