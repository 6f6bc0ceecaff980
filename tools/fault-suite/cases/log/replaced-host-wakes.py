"""A frozen machine is replaced as docs/changing.md says, and later wakes on one side of a
partition.

1. db1 freezes. A new machine takes its host name, starts with empty folders, and catches up.
2. The network splits into {the new db1, db2} and {db3, the old db1}, and the old db1 wakes.
3. A client on each side creates a file, and the one beside db3 reads the other's.
4. The old db1 is switched off and the network heals.

Only one side has a quorum of current acceptors, so the other must neither acknowledge nor answer.
With CONTROL=1 the old machine stays frozen.
"""

import signal
import time

from harness.case import CONTROL, main, need, say, shell, wait_for
from harness.cluster import Hosts
from harness.network import between, firewall, heal

OLD, DB2, DB3, NEW = (f"127.0.1.{n}" for n in (1, 2, 3, 4))
LEFT, RIGHT = 4001, 4002  # The clients' group IDs, by which the packet filter tells their sides.


def scenario():
    layout = "--batchers 3 --leaders 3 --proxies 3 --unbatchers 3".split()
    with Hosts(*layout, hosts=("db1", "db2", "db3")) as cluster:

        def name_service(db1):
            with open(f"{cluster.root}/etc-hosts", "w") as file:
                file.write(f"127.0.0.1 localhost\n{db1} db1\n{DB2} db2\n{DB3} db3\n")
            return file.name

        shell("mount", "--bind", name_service(OLD), "/etc/hosts")
        cluster.start_all()
        need(cluster.once("mkdir", path="/v")["ok"], "no first write")

        on_db1 = [name for name, host in cluster.host.items() if host == "db1"]
        old = [cluster.running[name] for name in on_db1]
        for process in old:
            process.send_signal(signal.SIGSTOP)
        firewall(f"ip daddr {OLD} drop", f"ip saddr {OLD} drop", hook="output")
        name_service(NEW)
        time.sleep(2)
        for name in on_db1:
            cluster.start(name, folder=f"{cluster.root}/new-db1/{name}")
        wait_for(40, cluster.is_well, "the new machine did not catch up")
        say("the new db1 has caught up, and `gridlog health` says that all is well")

        firewall(
            *between([NEW, DB2], [OLD, DB3]),
            f"meta skgid {LEFT} ip daddr {{ {OLD}, {DB3} }} drop",
            f"meta skgid {RIGHT} ip daddr {{ {NEW}, {DB2} }} drop",
            hook="output",
        )
        time.sleep(2)
        left = cluster.once("create", path="/v/left", timeout=15, group=LEFT)
        need(left["ok"], f"the side with a quorum does not serve: {left}")
        if not CONTROL:
            for process in old:
                process.send_signal(signal.SIGCONT)
        time.sleep(3)
        stale = cluster.once("stat", path="/v/left", timeout=10, group=RIGHT)
        right = cluster.once("create", path="/v/right", timeout=10, group=RIGHT)
        say(f"left: {left}; read of it on the right: {stale}; right: {right}")

        for process in old:
            process.kill()
        heal()
        time.sleep(6)
        cluster.show()
        acknowledged = [path for path, answer in [("/v/left", left), ("/v/right", right)] if answer["ok"]]
        after = {
            path: [cluster.once("stat", path=path, timeout=4).get("error") for _ in range(3)] for path in acknowledged
        }
        lost = [path for path, errors in after.items() if "not_found" in errors]
        stopped = [name for name in cluster.named("replica") if cluster.part(name, "replica").get("diverged")]
        is_stale = stale.get("error") == "not_found"
        return bool(is_stale or lost or stopped), (
            f"beside the old machine, a read of an acknowledged file gave {stale.get('error', 'the file')}, and a "
            f"create was {'acknowledged' if right['ok'] else 'refused'}; afterwards, acknowledged files missing: "
            f"{lost}; replicas diverged: {stopped}"
        )


main(scenario)
