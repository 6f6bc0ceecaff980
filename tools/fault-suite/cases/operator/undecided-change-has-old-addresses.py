"""A cluster that was stopped during a `member move` must serve at new addresses, with all its nodes.

Every node is killed once the acceptors have written the change, and before they have synced it. The
operator then follows "New addresses" in docs/changing.md. CONTROL=1 lets the move finish first.
"""

import contextlib
import glob
from pathlib import Path

from harness.case import CONTROL, main, need, need_luck, short, wait_for, within
from harness.cluster import Hosts
from harness.disks import SlowSyncs
from harness.network import address

OLD, NEW = [[f"{net}.{n}" for n in (1, 2, 3)] for net in ("192.0.2", "198.51.100")]
TARGET = "192.0.2.3:7900"
LISTED = '\n[addresses]\nproxy-0 = { address = "198.51.100.3:7900", http = "198.51.100.3:7901" }\n'


def has_voted(cluster, name):
    files = (Path(it) for it in glob.glob(f"{cluster.folders[name]}/votes/*"))
    with contextlib.suppress(FileNotFoundError):  # A new segment is renamed.
        return any(TARGET.encode() in it.read_bytes() for it in files)


def scenario():
    for host in OLD:
        address("add", host)
    with Hosts("--lanes", 1, hosts=OLD) as cluster:
        disks, acceptors = SlowSyncs(), cluster.named("acceptor")
        cluster.start_all(env=lambda name: disks.env if name in acceptors else None)
        cluster.run("mkdir", "/v")
        disks.take(0 if CONTROL else 1500)
        move = cluster.spawn("member", "move", "proxy-0", "--address", TARGET, "--force")  # It joins proxy-1.
        if CONTROL:
            need(move.wait(60) == 0, "the move failed")
        else:
            wait_for(90, lambda: any(has_voted(cluster, it) for it in acceptors), "nobody voted for the move", 0.02)
        cluster.kill(*cluster.running)
        move.kill()
        need_luck(CONTROL or "membership has changed" not in cluster.log("proxy-0"), "the move was decided")

        for old, new in zip(OLD, NEW):
            address("del", old)
            address("add", new)
        edited = Path(cluster.config).read_text().replace("192.0.2.", "198.51.100.")
        for text, when in (edited + LISTED, "at the new addresses"), (edited, "once the entry is taken out"):
            Path(cluster.config).write_text(text)
            cluster.start(*cluster.members)
            if not within(60, lambda: cluster.is_well() and cluster.makes("create", "/v/f")):
                return True, f"{when}: {short(cluster.attempt('health').stdout)}; {cluster.last_words('proxy-0')}"
            need_luck(cluster.status()["epoch"] == 1, "the election did not find the move")
            cluster.kill(*cluster.running)
        return False, "every node serves at its new address, with the entry and after it"


main(scenario)
