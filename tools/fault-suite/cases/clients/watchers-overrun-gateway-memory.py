"""One name's calls may take a gateway to 128 + 512 MiB (docs/limits.md), and no further.

Watchers resume from an old position, as they do after a gateway's restart. There are two trials,
each with a new gateway, and each stops once that is past 1.5 GiB:

1. Many watchers of `/` resume together. The pages that they collect are charged to nobody.
2. Watchers of one volume resume a few at a time, read everything, and idle. Each keeps its largest
   buffer.

CONTROL=1 has them begin at the present.
"""

import time

import grpc

from harness.case import CONTROL, exceeds, main, need
from harness.cluster import Launched
from harness.languages import stub
from harness.programs import peak_mib, resident_mib

PROMISED_MIB, ALLOWANCE_MIB, STOP_MIB, SECONDS = 640, 100, 1536, 40
TOGETHER, VOLUMES, IN_TURN, SMALL_CHANGES = 2000, 32, 4000, 3000


def is_over(gateway, began):
    return (
        gateway.poll() is not None or (resident_mib(gateway.pid) or 0) > STOP_MIB or time.monotonic() - began > SECONDS
    )


def peak_of(gateway):
    peak = peak_mib(gateway.pid) or float("inf")
    gateway.kill()
    return peak


def resume_together(cluster):
    after, ask, deep = cluster.position("/"), cluster.client(timeout=20), []
    for volume in range(VOLUMES):
        for depth in range(15):
            path = f"/v{volume}" + depth * ("/" + "d" * 250)
            need(ask("mkdir", path=path)["ok"], "cannot make a directory")
        deep.append(path)
    for number in range(50):
        for path in deep:
            need(ask("create", path=f"{path}/{number}")["ok"], "cannot make a file")
    (address, gateway), streams = cluster.gateway(), []
    for _ in range(TOGETHER // 500):
        connection, pb = stub(address)
        streams += [connection.Watch(pb.WatchRequest(path="/", after=None if CONTROL else after)) for _ in range(500)]
    began = time.monotonic()
    while not is_over(gateway, began):
        time.sleep(0.05)
    return peak_of(gateway)


def resume_in_turn(cluster):
    cluster.run("mkdir", "/a")
    cluster.run("create", "/a/f")
    after, (address, gateway), streams = cluster.position("/a"), cluster.gateway(), []
    connection, pb = stub(address)
    for _ in range(SMALL_CHANGES // 100):
        for call in [connection.SetAttr.future(pb.SetAttrRequest(path="/a/f")) for _ in range(100)]:
            call.result()
    began = time.monotonic()
    while len(streams) < IN_TURN and not is_over(gateway, began):
        if len(streams) % 1000 == 0:
            connection, pb = stub(address)
        request = pb.WatchRequest(path="/a", after=None if CONTROL else after)
        streams += [connection.Watch(request, timeout=2 * SECONDS) for _ in range(50)]
        for stream in streams[-50:]:
            unread = 0 if CONTROL else SMALL_CHANGES
            try:
                while (unread := unread - len(next(stream).changes)) > 0:
                    pass
            except grpc.RpcError:
                pass  # The gateway may refuse a watcher.
    return peak_of(gateway)


def scenario():
    with Launched("--shards", "2", "--replicas", "1", "--lanes", "8") as cluster:
        together, in_turn = resume_together(cluster), resume_in_turn(cluster)
        return exceeds(max(together, in_turn), PROMISED_MIB + ALLOWANCE_MIB), (
            f"watchers that resumed together took a gateway to {together} MiB, and idle ones that had caught up "
            f"to {in_turn} MiB; its stated bound is {PROMISED_MIB} MiB"
        )


main(scenario)
