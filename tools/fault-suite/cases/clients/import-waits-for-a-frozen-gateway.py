"""A client has two gateways. The first freezes while it has the client's import, and the second serves.

It demands that the import is answered within its 10 s, since "Each call is retried over all the gateways". The
replica is frozen for 0.3 s to keep the call in flight. With CONTROL=1 the call is a `create`.
"""

import signal
import threading

from harness.case import CONTROL, main, now
from harness.cluster import ONE_OF_EACH, NodeByNode
from harness.languages import gridlog
from harness.languages import namespace_pb2 as pb


def scenario():
    with NodeByNode(*ONE_OF_EACH) as cluster:
        cluster.start_all()
        addresses, (first, _) = zip(cluster.gateway(), cluster.gateway())
        files = gridlog.Client(addresses)
        files.mkdir("/v")
        cluster.send_signal(signal.SIGSTOP, "replica-0-0")

        def freeze():
            first.send_signal(signal.SIGSTOP)
            cluster.send_signal(signal.SIGCONT, "replica-0-0")

        threading.Timer(0.3, freeze).start()
        began = now()
        try:
            files.create("/v/a") if CONTROL else files.import_entries(
                "/v", [pb.NewEntry(directory="/v", name="a", kind=pb.KIND_FILE)]
            )
        except gridlog.errors.Error as error:
            return True, f"{error!r} after {now() - began:.1f} s; `stat` finds the file: {bool(files.stat('/v/a'))}"
        return False, f"it was answered in {now() - began:.1f} s"


main(scenario)
