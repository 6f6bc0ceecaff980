"""Every node runs for a tenth of the time, each at its own moments, and syncs take 20 ms. All acceptors restart.

A write must succeed within 2 s of their start. The control starves nothing.
"""

import random
import signal
import threading
import time

from harness.case import CONTROL, exceeds, main, now, wait_for, within
from harness.cluster import Hosts
from harness.disks import SlowSyncs

ROLES = "batcher leader leader proxy acceptor acceptor acceptor replica replica".split()


def scenario():
    hosts = [f"127.0.1.{number} {role}" for number, role in enumerate(ROLES, 1)]
    layout, syncs = "--tls --lanes 1 --batchers 1 --unbatchers 0 --proxies 1 --replicas 2".split(), SlowSyncs()
    with Hosts(*layout, hosts=hosts, settings={"memory_limit_mib": 128}, in_memory=True) as cluster:
        cluster.start_all(env=lambda name: syncs.env)
        cluster.run("mkdir", "/busy")
        ask, is_over = cluster.client(), threading.Event()
        writes = lambda: ask("set_attr", path="/busy", mode=0o755)["ok"]
        wait_for(60, writes, "no write succeeded before any fault")

        def starve(name):
            while not CONTROL and not is_over.wait(0.01):
                process = cluster.running.get(name)
                for number, pause in [(signal.SIGSTOP, random.uniform(0.04, 0.14)), (signal.SIGCONT, 0)]:
                    if process:
                        process.send_signal(number)
                    time.sleep(pause)

        syncs.take(20)
        for name in cluster.members:
            threading.Thread(target=starve, args=[name], daemon=True).start()
        began = now()
        served = sum(writes() for _ in range(5))
        usual = (now() - began) / 5
        cluster.kill(*cluster.named("acceptor"))
        time.sleep(1.5)
        cluster.start(*cluster.named("acceptor"), env=syncs.env)
        began = now()
        has_recovered = within(30, writes)
        took = now() - began
        is_over.set()
        return exceeds(took, 2), (
            f"{'a' if has_recovered else 'no'} write succeeded after {took:.1f} s; "
            f"before the restart, {served} of 5 did, in {usual:.2f} s each"
        )


main(scenario)
