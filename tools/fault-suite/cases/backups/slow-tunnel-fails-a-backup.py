"""The bucket is reached through a relay on the same machine, such as an SSH tunnel or a proxy, whose link carries a
steady 80 kB a second for each connection. The backup has a part of 6 MB, and `--timeout 30`.

Bytes move all the time, so the backup must succeed. With CONTROL=1 it has `--timeout 120`.
"""

import contextlib
import socket
import threading
import time

from harness.case import CONTROL, main, now, wait_for
from harness.cluster import ONE_OF_EACH, Launched
from harness.disks import file_sizes
from harness.store import Store

BYTES_A_SECOND = 80_000


def carry(source, sink, is_slow):
    with contextlib.suppress(OSError):
        while data := source.recv(8000):
            sink.sendall(data)
            time.sleep(is_slow * len(data) / BYTES_A_SECOND)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def relay(listener, port):
    while True:
        caller, callee = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        for ends in (caller, callee, True), (callee, caller, False):
            threading.Thread(target=carry, args=ends, daemon=True).start()


def scenario():
    with Launched(*ONE_OF_EACH, settings=dict(journal_floor_kib=64)) as cluster:
        cluster.fill("/v", 150_000)

        def has_large_file():
            return any(it > 5e6 for it in file_sizes(f"{cluster.checkpoints('replica-0-0')}/image-*"))

        wait_for(40, lambda: has_large_file() or cluster.fill("/churn", 5000), "there is no large snapshot", pause=1)
        store, listener = Store(cluster), socket.create_server(("127.0.0.1", 0))
        port = int(store.env["AWS_ENDPOINT"].rpartition(":")[2])
        threading.Thread(target=relay, args=[listener, port], daemon=True).start()
        store.env["AWS_ENDPOINT"] = f"http://127.0.0.1:{listener.getsockname()[1]}"
        began, timeout = now(), 120 if CONTROL else 30
        taken, said = cluster.outcome(
            "backup", "--to", "s3://vault/a", "--timeout", timeout, env=store.env, seconds=400
        )
        return not taken, f"after {now() - began:.0f} s: {said}"


main(scenario)
