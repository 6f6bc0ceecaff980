"""A batcher, which keeps nothing that it needs on its disk, must still end and start again when that disk hangs.

Its file system is frozen, and 3 s later it gets SIGKILL, or with TERM_ONLY=1 SIGTERM. The case demands that the process
ends and that a new one comes up. With CONTROL=1 the disk is not frozen.
"""

import glob
import os
import socket
import time

from harness.case import CONTROL, main, need, say, within
from harness.cluster import Hosts
from harness.disks import hung_disks, own_disk


def is_listening(address):
    host, port = address.rsplit(":", 1)
    with socket.socket() as probe:
        probe.settimeout(2)
        return probe.connect_ex((host, int(port))) == 0


def scenario():
    with Hosts("--lanes", 1) as cluster:
        name = cluster.named("batcher")[0]
        own_disk(cluster, name, 64)
        cluster.start_all()
        need(cluster.once("mkdir", timeout=20, path="/v")["ok"], "no first write")
        process = cluster.running[name]
        with hung_disks(cluster, *([] if CONTROL else [name])):
            time.sleep(3)
            process.terminate() if os.environ.get("TERM_ONLY") else process.kill()
            has_ended = within(10, lambda: process.poll() is not None)
            listens = is_listening(cluster.members[name]["address"])
            threads = [open(it).read().split()[1:3] for it in glob.glob(f"/proc/{process.pid}/task/*/stat")]
            cluster.start(name)
            is_back = within(15, lambda: cluster.node(name).get("up"))
            say(cluster.last_words(name))
        seen = f"ended: {bool(has_ended)}, port open: {listens}, threads: {threads}, a new one is up: {bool(is_back)}"
        return not (has_ended and is_back), seen


main(scenario)
