"""A short overload makes the planner cut a volume so that its usual load is refused for most of a minute.

Three servers with two shards carry `large-renames` in one volume at 180,000 operations a second, which is under half of
what they can. For 15 s they are offered 700,000. From 2 s after that, a new load offers the usual rate for 20 s. The
case demands that under 0.1% of it is refused. In the control the planner is paused.
It needs 6 cores: three for the cluster, and three for the loads.
"""

import os
import re

from rig import Offered, servers

from harness.case import CONTROL, exceeds, main, need, say
from harness.load import workload_file

USUAL, PEAK = 180_000, 700_000


def scenario():
    cores = sorted(os.sched_getaffinity(0))
    need(len(cores) >= 6, "it needs 6 cores")
    os.sched_setaffinity(0, cores[:3])
    with servers("--lanes", 1, "--shards", 2, disk_mib=1500, memory_limit_mib=900) as cluster:
        cluster.boot_all()
        os.sched_setaffinity(0, cores[3:6])
        if CONTROL:
            cluster.run("settings", "set", "auto-split", "paused")
        text = re.sub(r"(?m)^files = \[.*", "files = [10_000, 100_000]", open("workloads/large-renames.toml").read())
        flags = cluster.workload(workload_file(cluster, text), 500_000, 1)

        def offer(rate, seconds):
            report = Offered(cluster, flags, rate, seconds, lead=2).finish().report
            need(not report["wrong"], "an answer was wrong")
            say(
                rate,
                "offered:",
                {key: report[key] for key in ("achieved", "refused", "scenarios")},
                report["raw"]["routing"],
            )
            return report

        need(offer(USUAL, 6)["refused"] == 0, "the usual load is too much for these cores")
        offer(PEAK, 15)
        after = offer(USUAL, 20)
        cluster.complaints("moving parts|leading", 10)
        share = 100 * after["refused"] / (20 * USUAL)
        renames = [sum(it[key] for it in after["scenarios"].values()) for key in ("finished", "given_up")]
        return exceeds(share, 0.1), (
            f"after the overload, {share:.1f}% of the usual load was refused; "
            f"{renames[0]} renames of large directories finished, and {renames[1]} were given up"
        )


main(scenario)
