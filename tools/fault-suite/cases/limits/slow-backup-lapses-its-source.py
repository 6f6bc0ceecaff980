"""A backup that is slow beside the load makes its source's journal lapse, begins again, and never ends.

Three servers hold 3 million files under 22,000 writes a second. Each disk has what docs/sizing.md asks for: twice the
state, and three times 20 s of log. A disk writes the whole state in about 8 s. A backup goes to a place that takes
2.2 MB/s, which is about 65 s for one copy. The case demands that it ends within 170 s, and that writes never stop for
over 2 s. With DOWN=1 one server is down meanwhile. In the control the disks are four times as large. It needs 2 cores.
"""

import time

from common import Disk, Ledger, Offered, option, servers, waiting, wrong_answers

from harness.case import CONTROL, main, need, now, say, short, wait_for
from harness.load import workload_file

FILES, RATE, SECONDS, DOWN = 3_000_000, 25_000, option("SECS", 175), option("DOWN", 0)
DISK_MIB = ((2 * FILES * 90 + 3 * 20 * RATE * 200 >> 20) + 64) * (4 if CONTROL else 1)
MIX = (
    "[namespace]\nvolumes = 20\n[mix]\ncreate = 26\ndelete = 26\nrename = 14\nset_attr = 24\nstat = 10\n"
    "[clients]\nconnections = 64\n"
)


def scenario():
    with servers("--lanes", 1, disk_mib=DISK_MIB, memory_limit_mib=4000, messages_per_second=2000) as cluster:
        disks, place = {host: Disk() for host in cluster.machines}, Disk(also_appends=True)
        for host, disk in disks.items():
            cluster.boot(host, "--format", env=disk.env)
        wait_for(60, cluster.is_well, "the cluster did not start")
        cluster.watch(every=0, most_mib=6000)
        flags = cluster.workload(workload_file(cluster, MIX), FILES, threads=1)
        time.sleep(4)
        for disk in disks.values():
            disk.limit(option("DISK_MB_S", 22.0))
        place.limit(2.2)
        cluster.mount(cluster.path("place"), "-t", "tmpfs", "-o", "size=1000m", "tmpfs")
        ledger, load = Ledger(cluster, "/ledger/a", timeout=2), Offered(cluster, flags, RATE, SECONDS, lead=2)
        load.at(1)
        if DOWN:
            cluster.crash(cluster.machines[2])
        load.at(5)
        backup, began, took = cluster.spawn("backup", "--to", cluster.path("place/one"), env=place.env), now(), None
        for second in range(6, SECONDS):
            load.at(second)
            if backup.poll() is not None and not took:
                need(backup.returncode == 0, "the backup failed")
                took = round(now() - began)
            if (said := waiting(cluster.nodes())) or second % 5 == 0:
                load.note(f"{place.written_mb():.0f} MB stored; disks", *map(cluster.used_mib, cluster.machines), said)
        backup.kill()
        load.finish().table(5)
        stop, lapses = (
            ledger.longest_gap(start=began),
            sum(it.count("journal every slot") for it in cluster.logs().values()),
        )
        need(not (wrong := wrong_answers(cluster, [ledger], [load])), f"a wrong answer: {wrong}")
        if took:
            say(short(cluster.run("restore", "--check", "--from", cluster.path("place/one"))))
        return not took or stop > 2, (
            f"on disks of {DISK_MIB} MiB the backup {f'took {took} s' if took else 'did not end'} and stored "
            f"{place.written_mb():.0f} MB; journals lapsed {lapses} times; {load.total('refused', 5, SECONDS)} "
            f"requests "
            f"were refused, and the longest stop of writes was {stop} s"
        )


main(scenario)
