"""With `auto-split stress`, the planner must be able to move a directory that has data.

A volume is split, so that a directory with 1,000 bytes of data lies away from its home. No client runs. `health`
must not say that the planner's moves keep failing. With CONTROL=1 the directory has 10 bytes of data.
"""

import base64

from harness.case import CONTROL, main, need, within
from harness.cluster import Launched


def scenario():
    with Launched("--shards", 2, "--lanes", 2) as cluster:
        ask = cluster.client()
        ask.must("mkdir", path="/v")
        for name in "ax":
            ask.must("mkdir", path=f"/v/{name}", data=base64.b64encode(bytes(10 if CONTROL else 1000)).decode())
        cluster.run("split", "/v", "--at", "m")
        cluster.run("settings", "set", "auto-split", "stress")

        def complaint():
            return next((it for it in cluster.attempt("health").stdout.splitlines() if "moves in a row" in it), None)

        said = within(15, complaint, pause=0.5)
        counts = cluster.planner()["counts"]
        need(said or counts["transfers"] > 10, "the planner has hardly run")
        return bool(said), f"{said or 'health has no complaint'}; the planner's counts are {counts}"


main(scenario)
