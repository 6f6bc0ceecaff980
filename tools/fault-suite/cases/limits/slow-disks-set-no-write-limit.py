"""A shard whose replicas are slow to save never slows its own writes, so the log fills and every shard stops.

There are two shards of three replicas, each on a machine of its own. One shard takes 27,000 writes a second, and the
other only a ledger's. One of the busy shard's replicas is killed, and a second one's disk is slowed to SHARE (0.7) of
what it had been writing. docs/internals/flow-control.md says that such a shard slows its own writes once the log is
half full. The case demands that the other shard's writes never stop for over 2 s. With BOTH=1 no replica is killed,
and two disks are slow. In the control the disk is slowed to 1.5 times what it writes. It needs 2 cores.
"""

from common import Disk, Ledger, Offered, Site, option, waiting, wrong_answers

from harness.case import CONTROL, exceeds, main, need, now, wait_for
from harness.load import workload_file

RATE, SECONDS, SHARE, BOTH = 30_000, option("SECS", 130), 1.5 if CONTROL else option("SHARE", 0.7), option("BOTH", 0)
MIX = (
    "[namespace]\nvolumes = 1\n[mix]\ncreate = 26\ndelete = 26\nrename = 14\nset_attr = 24\nstat = 10\n"
    "[clients]\nconnections = 8\n"
)


def scenario():
    hosts = [f"127.0.{z}.1 z{z} acceptor,leader,proxy,batcher" for z in (1, 2, 3)]
    hosts += [f"127.0.{z}.{n} z{z} replica" for n in (2, 3) for z in (1, 2, 3)]
    layout = "--lanes 1 --shards 2 --replicas 3 --unbatchers 0 --batchers 1 --proxies 1".split()

    def disk_mib(host):
        return option("ACCEPTOR_MIB", 500) if host.endswith(".1") else 3000

    with Site(*layout, hosts=hosts, disk_mib=disk_mib, memory_limit_mib=4000, messages_per_second=2000) as cluster:
        disks = {host: Disk() for host in cluster.machines}
        for host, disk in disks.items():
            cluster.boot(host, "--format", env=disk.env)
        wait_for(60, cluster.is_well, "the cluster did not start")
        cluster.watch(every=0, most_mib=6000)
        cluster.run("settings", "set", "auto-split", "paused")
        flags = cluster.workload(workload_file(cluster, MIX), 20_000, threads=1)
        volumes = [row.split()[0] for row in cluster.run("volume", "list").splitlines()[1:] if row]
        shard = cluster.shard_of(next(it for it in volumes if it != "gridlog-bench"))
        cluster.run("mkdir", "/quiet")
        cluster.put("/quiet", 1 - shard)
        quick, slow, third = cluster.named(f"replica-{shard}-")
        ledger, load = Ledger(cluster, "/quiet/a", timeout=2), Offered(cluster, flags, RATE, SECONDS, lead=2)

        disk = disks[cluster.host[slow]]
        load.at(2)
        before = disk.written_mb()
        load.at(7)
        usual, began = (disk.written_mb() - before) / 5, now()
        for name in [slow, third] if BOTH else [slow]:
            disks[cluster.host[name]].limit(usual * SHARE)
        if not BOTH:
            cluster.crash(cluster.host[third])
        full_at, steps = (
            None,
            [],
        )  # The seconds in which the slow replica's durable slot moved, with both replicas' slots.
        for second in range(7, SECONDS - 5):
            load.at(second)
            nodes = cluster.nodes()
            saved = [(nodes[it].get("replica") or {}).get("durable", 0) for it in (slow, quick)]
            if not full_at and "its disk is full" in waiting(nodes):
                full_at = second
            if not full_at and (not steps or saved[0] > steps[-1][1]):
                steps.append((second, *saved))
            if second % 3 == 0:
                load.note(saved, [cluster.used_mib(it) for it in cluster.machines[:3]], waiting(nodes)[:200])
        for it in disks.values():
            it.limit(0)
        load.finish().table(3)
        stop = ledger.longest_gap(start=began)
        cluster.complaints("ERROR|journal every")
        wrong = wrong_answers(cluster, [ledger], [load])
        need(not wrong, f"a wrong answer: {wrong}")
        pace = (steps[-1][1] - steps[0][1]) / max(1, steps[-1][2] - steps[0][2])
        return exceeds(stop, 2), (
            f"the slow replica saved {pace:.0%} of the slots, last in the seconds {[it[0] for it in steps[-6:]]}; "
            f"the log was "
            f"full at second {full_at}, and before that {load.total('refused', 7, (full_at or SECONDS) - 2)} "
            f"requests were refused; "
            f"the other shard's writes stopped for {stop} s"
        )


main(scenario)
