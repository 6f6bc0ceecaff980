"""On disks of the manual's size, the loss of one server of three beside a slow one stops all writes.

Three servers hold 3 million files under 22,000 writes a second. Each disk has what docs/sizing.md asks for: twice the
state, and three times 20 s of log. The times are about a fifth of those of 200 million files at a million operations a
second. One disk is three eighths as quick as the others, as in journal/the-whole-target-again.md. Another server is
destroyed, and a fresh one starts 14 s later, on a link over which its copy takes about 20 s. The case demands that
no acceptor becomes full, or else that writes never stop for over 2 s. (The slow acceptor has some requests refused in
any case, and regrowing the grid may pause them.) In the control the disks are four times as large. It needs 2 cores.
"""

import time

from common import Disk, Ledger, Offered, option, servers, waiting, wrong_answers

from harness.case import CONTROL, exceeds, main, need, now, shell, wait_for
from harness.load import workload_file

FILES, RATE, SECONDS, LOST_AT, DISK_MB_S = 3_000_000, 25_000, option("SECS", 110), option("AT", 20), 26
DISK_MIB = ((2 * FILES * 90 + 3 * 20 * RATE * 200 >> 20) + 64) * (4 if CONTROL else 1)
MIX = (
    "[namespace]\nvolumes = 20\n[mix]\ncreate = 26\ndelete = 26\nrename = 14\nset_attr = 24\nstat = 10\n"
    "[clients]\nconnections = 64\n"
)


def thin_link(host):
    match = "filter add dev lo parent 1: prio {} protocol ip u32 match {} flowid 1:{}".format
    for command in [
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 100mbit burst 256k quantum 65536",
        match(1, "u16 0 0xfc00 at 2", 0),
        match(2, f"ip dst {host}/32", 1),
    ]:
        shell("tc", *command.split())


def scenario():
    with servers("--lanes", 1, disk_mib=DISK_MIB, memory_limit_mib=4000, messages_per_second=2000) as cluster:
        disks = {host: Disk() for host in cluster.machines}
        for host, disk in disks.items():
            cluster.boot(host, "--format", env=disk.env)
        wait_for(60, cluster.is_well, "the cluster did not start")
        cluster.watch(every=0, most_mib=6000)
        flags = cluster.workload(workload_file(cluster, MIX), FILES, threads=1)
        time.sleep(4)
        _, slow, lost = cluster.machines
        for host, disk in disks.items():
            disk.limit(DISK_MB_S * (3 / 8 if host == slow else 1))
        ledger, load, began = (
            Ledger(cluster, "/ledger/a", timeout=2),
            Offered(cluster, flags, RATE, SECONDS, lead=2),
            now(),
        )
        whole_at, full, lapsed = None, 0, 0
        for second in range(1, SECONDS):
            load.at(second)
            if second == LOST_AT:
                cluster.crash(lost)
                cluster.wipe(lost)
            if second == LOST_AT + 14:
                thin_link(lost)
                cluster.boot(lost, env=disks[lost].env)
            nodes = cluster.nodes()
            if second > LOST_AT + 16 and (nodes["replica-0-2"].get("replica") or {}).get("serving"):
                whole_at = whole_at or second
            full, lapsed = full + ("its disk is full" in waiting(nodes)), lapsed + ("stuck at" in waiting(nodes))
            if second % 2 == 0:
                load.note("disks", *map(cluster.used_mib, cluster.machines), waiting(nodes))
        for disk in disks.values():
            disk.limit(0)
        load.finish().table(3)
        stop = ledger.longest_gap(start=began)
        cluster.complaints("ERROR|healing|journal every")
        need(not (wrong := wrong_answers(cluster, [ledger], [load])), f"a wrong answer: {wrong}")
        return full > 0 and exceeds(stop, 2), (
            f"on disks of {DISK_MIB} MiB the longest stop of writes was {stop} s, and "
            f"{load.total('refused', 0, SECONDS)} "
            f"requests were refused; a journal had lapsed for {lapsed} s and an acceptor was full for {full} s; "
            f"the third replica served at second {whole_at}"
        )


main(scenario)
