"""While the log is full, waiting writes shut their tenant's reads out of the gateway.

Four Go programs send 2,000 creates and 200 stats a second in all, through one gateway. A fifth only reads, 100 times a
second and from another shard. Another file then takes the room on the acceptors' disks for 30 s.
docs/troubleshooting.md says that "writes are refused, and reads go on". The case demands that none of the fifth's reads
fails or takes over 2 s. In the control the log has room, and the writers' shard is killed instead. It needs 2 cores.
"""

import collections
import os
import time

from common import Ledger, Site, option, wrong_answers
from go_load import TRAFFIC, Program, show

from harness.case import CONTROL, main, need, now, say
from harness.languages import go_program

WRITES, WRITERS, FAULT, END = option("WRITES", 2000), option("WRITERS", 4), (4, 34), 48


def scenario():
    hosts = [f"127.0.{z}.1 z{z} acceptor,leader,proxy,batcher" for z in (1, 2, 3)]
    hosts += [f"127.0.{z}.{n} z{z} replica" for n in (2, 3) for z in (1, 2, 3)]
    layout = "--lanes 1 --shards 2 --replicas 3 --unbatchers 0 --batchers 1 --proxies 1".split()
    with Site(*layout, hosts=hosts, disk_mib=400, tls=False, memory_limit_mib=500, messages_per_second=2000) as cluster:
        cluster.boot_all()
        for shard, volume in enumerate(["/read", "/written"]):
            cluster.run("mkdir", volume)
            cluster.put(volume, shard)
        program = go_program(cluster.root, TRAFFIC)
        ledger, address = Ledger(cluster, "/read/ledger"), cluster.gateway()[0]
        ballasts = [f"{cluster.disk(host)}/ballast" for host in cluster.machines[:3]]
        doomed = [cluster.host[name] for name in cluster.named("replica-1-")]

        def fault():
            if CONTROL:
                return cluster.crash(*doomed)
            for host, path in zip(cluster.machines, ballasts):
                with open(path, "w") as file:
                    os.posix_fallocate(file.fileno(), 0, 400 - 20 - cluster.used_mib(host) << 20)

        def mend():
            say(cluster.troubles(), "a new client's read:", cluster.once("stat", path="/read")["ok"])
            for it in doomed if CONTROL else ballasts:
                cluster.boot(it) if CONTROL else os.remove(it)

        shares = WRITES // WRITERS, 200 // WRITERS, 0
        writers = [Program(cluster, program, address, END, "/written", n, *shares) for n in range(WRITERS)]
        reader, began = Program(cluster, program, address, END, "/read", "reader", 0, 100, 0), now()
        for second, action in zip(FAULT, (fault, mend)):
            time.sleep(began + second - now())
            action()
        writes, reads = [it for writer in writers for it in writer.calls() if it.kind == "create"], reader.calls()
        show(END, writes, reads)
        print(collections.Counter(it.error for it in reads).most_common(4))
        found = set(cluster.run("ls", "/written").split())
        wrong = [it for it in writes if it.outcome != "unknown" and (it.outcome == "ok") != (it.name in found)]
        need(not (wrong := wrong[:5] + wrong_answers(cluster, [ledger])), f"a wrong answer: {wrong}")
        reads = [it for it in reads if FAULT[0] + 2 < it.start < FAULT[1]]
        failed, slow = sum(it.outcome != "ok" for it in reads), sum(it.outcome == "ok" and it.took > 2 for it in reads)
        return failed + slow > 0, (
            f"of {len(reads)} reads during the fault, {failed} failed and {slow} more took over 2 s; "
            f"the slowest took {max(it.took for it in reads):.1f} s"
        )


main(scenario)
