"""An Import that is repeated under the same session and number must not run again.

In a split volume, a repeat that ran would bring back a file whose deletion was acknowledged. It
would be fine if the repeat got the first answer, or an error, or if an import with an identity were
refused there. CONTROL=1 leaves the volume whole.
"""

import grpc

from harness.case import CONTROL, main, need
from harness.cluster import Launched
from harness.languages import stub


def scenario():
    with Launched() as cluster:
        cluster.run("mkdir", "/acme")
        if not CONTROL:
            cluster.run("split", "/acme", "--at", "m")
        (gateway, pb), ask = stub(cluster.gateway()[0]), cluster.client(timeout=20)
        identity = pb.Identity(client=gateway.OpenSession(pb.OpenSessionRequest()).client, seq=1)
        entries = [pb.NewEntry(directory="/acme", name=name, kind=pb.KIND_FILE) for name in ["a", "x", "y"]]

        def send():
            try:
                answer = gateway.Import(pb.ImportRequest(identity=identity, path="/acme", entries=entries), timeout=10)
                return f"created={answer.created} skipped={answer.skipped}"
            except grpc.RpcError as error:
                return dict(error.trailing_metadata()).get("gridlog-error")

        first = send()
        if first == "invalid" and not CONTROL and not ask("list", path="/acme")["entries"]:
            return False, "an import with an identity is refused in a split volume, and has no effect"
        need(first == "created=3 skipped=0", f"the first import gave {first}")
        cluster.run("rm", "/acme/x")
        second, is_back = send(), ask("stat", path="/acme/x")["ok"]
        return is_back or second not in (first, "unknown", "session_expired"), (
            f"the import answered {first}, its repeat {second}, and the file that was deleted in between "
            f"{'is back' if is_back else 'stays deleted'}"
        )


main(scenario)
