"""Some seconds after the log fills, a busy Rust client's reads stop too, though it does not retry refusals.

`gridlog bench` offers the usual mix at 30,000 a second over 4 sessions. Another file takes the room on the acceptors'
disks for 25 s. docs/troubleshooting.md says that "writes are refused, and reads go on". The case demands that 80% of
the usual reads are answered in the last 15 s of that. In the control 64 sessions share the same load. It needs 1 core.
"""

import os

from common import Ledger, Offered, Site, option, wrong_answers

from harness.case import CONTROL, main, need, percent_below
from harness.load import workload_file

MIX = (
    f"[namespace]\nvolumes = 4\n[clients]\nconnections = {64 if CONTROL else 4}\n"
    f"retry_refusals = {option('RETRY', 'false')}\n"
)


def scenario():
    hosts = [f"127.0.{z}.1 z{z} acceptor,leader,proxy,batcher" for z in (1, 2, 3)]
    hosts += [f"127.0.{z}.2 z{z} replica" for z in (1, 2, 3)]
    layout = "--lanes 1 --replicas 3 --unbatchers 0 --batchers 1 --proxies 1".split()
    with Site(*layout, hosts=hosts, disk_mib=400, memory_limit_mib=500, messages_per_second=2000) as cluster:
        cluster.boot_all()
        flags = cluster.workload(workload_file(cluster, MIX), 20_000, threads=1)
        ledger, load = Ledger(cluster, "/ledger/a"), Offered(cluster, flags, 30_000, 36, lead=2)
        load.at(4)
        for host in cluster.machines[:3]:
            with open(f"{cluster.disk(host)}/ballast", "w") as file:
                os.posix_fallocate(file.fileno(), 0, 400 - 20 - cluster.used_mib(host) << 20)
        load.at(28)
        need(cluster.once("stat", path="/ledger/a")["ok"], "the cluster serves no reads at all")
        load.at(29)
        for host in cluster.machines[:3]:
            os.remove(f"{cluster.disk(host)}/ballast")
        load.finish().table(1)
        need(not (wrong := wrong_answers(cluster, [ledger], [load])), f"a wrong answer: {wrong}")
        share = round(100 * (load.total("reads", 14, 29) / 15) / (load.total("reads", 1, 4) / 3))
        return percent_below(share, 80), f"in the last 15 s of a full log, {share}% of the usual reads were answered"


main(scenario)
