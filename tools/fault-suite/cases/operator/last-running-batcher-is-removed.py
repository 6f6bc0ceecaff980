"""A `member remove` without --force must not stop the service.

Two batchers of three are down, and the third is removed. ROLE=unbatcher does the same to the
unbatchers. With CONTROL=1 only one is down.
"""

import json
import os
import time

from harness.case import CONTROL, main, need, short
from harness.cluster import Hosts

ROLE = os.environ.get("ROLE", "batcher")


def scenario():
    cluster = Hosts("--lanes", "1", "--batchers", "3", "--unbatchers", "3")
    cluster.start_all()
    cluster.run("mkdir", "/v")
    cluster.kill(f"{ROLE}-0", *[] if CONTROL else [f"{ROLE}-1"])
    time.sleep(2)
    need(cluster.ask("create", path="/v/f")["ok"], "the cluster does not serve with what is left")
    removal = cluster.attempt("member", "remove", f"{ROLE}-2")
    time.sleep(2)
    answer = cluster.attempt("pipe", "--timeout", "8", input='{"op": "stat", "path": "/v/f"}\n').stdout
    if answer and json.loads(answer)["ok"]:
        return False, f"member remove exits {removal.returncode}, and the cluster serves"
    return True, f"no read is served after member remove exits {removal.returncode} and says: {short(removal.stderr)}"


main(scenario)
