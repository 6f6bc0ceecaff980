"""Calls that a caller gives up must not end its other calls.

A plain gRPC channel has a watch, and one write with a deadline of 10 s. The gateway pauses for 0.7 s, in which 30 reads
with deadlines of 0.3 s run out. The write must get its answer, and the watch must go on. WHAT=cancel has no pause: the
caller begins and cancels 500 reads.

CONTROL=1 has 10 such reads.
"""

import os
import signal
import time

import grpc

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import stub

IS_PAUSED = os.environ.get("WHAT") != "cancel"


def scenario():
    with Launched(*ONE_OF_EACH) as cluster:
        cluster.run("mkdir", "/acme")
        address, gateway = cluster.gateway()
        calls, pb = stub(address)
        watch = calls.Watch(pb.WatchRequest(path="/acme"))
        next(watch)
        if IS_PAUSED:
            gateway.send_signal(signal.SIGSTOP)
            time.sleep(0.1)
        write = calls.Create.future(pb.CreateRequest(path="/acme/file"), timeout=10)
        reads = []
        for _ in range(10 if CONTROL else 30 if IS_PAUSED else 500):
            reads.append(calls.Stat.future(pb.StatRequest(path="/acme"), timeout=0.3))
            IS_PAUSED or reads[-1].cancel()
        time.sleep(0.6)
        gateway.send_signal(signal.SIGCONT)
        answer = write.code()
        time.sleep(1)
        fate = "goes on" if watch.is_active() else f"ended with {watch.code().name}: {watch.details()}"
        has_failed = answer != grpc.StatusCode.OK or not watch.is_active()
        return has_failed, f"the write gave {answer.name}, and the watch {fate}"


main(scenario)
