"""An exchange must check its tokens (docs/namespace.md), even that of a file with itself.

The request has a token that no lease has. With CONTROL=1 it exchanges two files.
"""

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched


def scenario():
    with Launched(*ONE_OF_EACH, in_memory=True) as cluster:
        cluster.load(["/v/f", "/v/g"])
        ends = {"from": "/v/f", "to": "/v/g" if CONTROL else "/v/f"}
        outcome = cluster.client()("rename", **ends, exchange=True, token=1).get("error", "ok")
    return outcome != "lease_lost", f"an exchange with a dead token gave {outcome}"


main(scenario)
