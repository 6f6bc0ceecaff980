"""`gridlog pipe` must not tell a script that a write did not happen, when it did.

A write with `client` and `seq` runs, and is repeated during an outage, as a script does that has
lost the first answer. `gridlog pipe --help` says that after `unavailable` a write has not happened,
so the error must leave the outcome open. CONTROL=1 has no outage.
"""

import json

from harness.case import CONTROL, main, need
from harness.cluster import Launched


def scenario():
    with Launched() as cluster:
        cluster.run("mkdir", "/acme")
        ask = cluster.client(timeout=20)
        write = dict(path="/acme/f", client=ask("open_session")["client"], seq=1)
        need(ask("create", **write)["ok"], "cannot make a file")
        if not CONTROL:
            cluster.down()
        answer = cluster.client(timeout=2)("create", **write)
        is_definite = not answer["ok"] and answer["error"] not in ("unknown", "session_expired")
        return is_definite, f"the repeat of a write that had happened was answered {json.dumps(answer)[:130]}"


main(scenario)
