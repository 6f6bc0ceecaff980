"""A renewal follows its file to a long path, while its tenant's memory at the gateway is nearly used up.

Imports whose requests have not ended hold that memory. The renewal then cuts the lease's term from an hour to 1 s.
It has run, so the gateway must not answer `overloaded` (docs/gateway.md, "Errors").
The control moves the file to a short path.
"""

import threading
import time

import grpc

from harness.case import CONTROL, main, need
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import stub

DEEP = ("/" + "n" * 250) * 15


def scenario():
    with Launched(*ONE_OF_EACH, in_memory=True) as cluster:
        client, (address, _) = cluster.client(), cluster.gateway()
        client.must("mkdir", path="/v/0", parents=True)
        file = client.must("create", path="/v/0/file")["id"]
        token = client.must("lease_acquire", path="/v/0/file", ttl_ms=3_600_000)["token"]
        for step in range(1, 8):
            parent = f"/v/{step}" + ("" if CONTROL else DEEP)
            client.must("mkdir", path=parent, parents=True)
            need(client.rename(f"/v/{step - 1}", f"{parent}/d")["ok"], "the rename failed")

        gateway, pb = stub(address)
        imports = grpc.insecure_channel(address).stream_unary("/gridlog.v1.Namespace/Import")

        def hold(size):
            """Returns an unfinished call, unless the gateway has no memory for it."""

            def requests():
                yield pb.ImportRequest(path="/v", entries=[pb.NewEntry(data=bytes(size))]).SerializeToString()
                threading.Event().wait()

            call = imports.future(requests())
            time.sleep(0.3)
            return None if call.done() else call

        spacer, held = hold(100), []
        for size in 1_000_000, 200_000, 40_000, 8000, 1500, 0:
            while call := hold(size):
                held.append(call)
        spacer.cancel()
        time.sleep(0.5)

        try:
            gateway.LeaseRenew(pb.LeaseRenewRequest(path="/v/0/file", id=file, token=token, ttl_ms=1000), timeout=5)
            answer = "ok"
        except grpc.RpcError as error:
            answer = dict(error.trailing_metadata() or ()).get("gridlog-error", "no trailer")
        time.sleep(2)
        has_ended = not client("lease_renew", path="/v/0/file", id=file, token=token)["ok"]
    need(has_ended, f"the renewal did not run, and gave {answer}")
    return answer != "ok", f"the renewal has run, and gave {answer}"


main(scenario)
