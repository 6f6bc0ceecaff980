"""Moving a busy volume between two shards must not hold up the writes of the other shards.

The cluster has 50 shards, and the machine of the proxy leader and the acceptor can send 1 Gbit/s. A volume of 160 MB
takes 1,500 writes of 4 KiB a second, which is 6 MB/s, and is moved. Another client writes to a volume on a third shard.
It demands that none of that client's writes takes over half a second, and that the busy volume's are not refused. With
CONTROL=1 there are 5 shards.
"""

import base64
import json
import os
import subprocess
import threading
import time

from harness.case import CONTROL, exceeds, main, need, now, wait_for
from harness.cluster import ONE_OF_EACH, Hosts
from harness.network import throttle

SHARDS = 5 if CONTROL else int(os.environ.get("SHARDS", 50))


def line(op, number):
    return json.dumps({"op": op, "path": f"/busy/{number}", "data": base64.b64encode(os.urandom(4096)).decode()}) + "\n"


def loopback_bytes():
    return next(int(line.split()[1]) for line in open("/proc/net/dev") if "lo:" in line)


def scenario():
    hosts = ["127.0.1.1 batcher,leader", "127.0.1.2 proxy,acceptor", "127.0.1.3 replica"]
    settings = dict(memory_limit_mib=1024, patience_ms=200)
    with Hosts(*ONE_OF_EACH, "--shards", SHARDS, hosts=hosts, settings=settings, in_memory=True) as cluster:
        cluster.start_all(ready=cluster.is_whole)
        wait_for(30, lambda: cluster.once("mkdir", path="/busy")["ok"], "the cluster does not serve")
        cluster.run("split", "--pause")
        other = cluster.client()
        other.mkdirs("/other")
        for volume, shard in ("busy", 1), ("other", 3):
            cluster.run("volume", "move", volume, shard, "--force")
        cluster.run("pipe", "--in-flight", 64, input="".join(line("create", n) for n in range(40_000)))
        throttle(cluster, ["proxy-0"], "1gbit", "src")
        busy = cluster.spawn("pipe", "--in-flight", 1000, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        is_done, waits, answers = threading.Event(), [], []

        def load():
            due, number = now(), 0
            while not is_done.is_set():
                busy.stdin.write("".join(line("set_attr", (number + n) % 40_000) for n in range(15)))
                busy.stdin.flush()
                due, number = max(due + 0.01, now() - 0.1), number + 15
                time.sleep(max(0, due - now()))

        def probe():
            while not is_done.is_set():
                began = now()
                other("set_attr", path="/other", mode=0o700)
                waits.append(now() - began)
                time.sleep(0.02)

        def measure(action):
            began, sent = now(), loopback_bytes()
            del waits[:], answers[:]
            action()
            seconds, refused = now() - began, sum('"ok":false' in it for it in answers)
            said = f"{seconds:.1f} s, {(loopback_bytes() - sent) / 1e6 / seconds:.0f} MB/s, the busy volume wrote "
            said += f"{(len(answers) - refused) / seconds:.0f} a second with {refused} refused, "
            said += f"the other's longest write took {max(waits):.2f} s"
            return max(waits), refused, said

        for work in load, probe, lambda: answers.extend(busy.stdout):
            threading.Thread(target=work, daemon=True).start()
        time.sleep(2)
        before = measure(lambda: time.sleep(4))
        need(before[0] < 0.5 and not before[1], before[2])
        during = measure(lambda: cluster.run("volume", "move", "busy", 2, "--force"))
        is_done.set()
        return exceeds(during[0], 0.5) or during[1] > 0, f"before: {before[2]}; the move: {during[2]}"


main(scenario)
