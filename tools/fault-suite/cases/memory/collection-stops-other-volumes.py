"""A volume with two thirds of the limit, in files with short names, turns collection on. It deletes nothing.

Another tenant's volume, of under 3% of the limit, must still grow. CONTROL=1 fills the large volume until it
stops, and leaves collection off.
"""

import base64
import json
import time

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, NodeByNode

LIMIT_MIB = 160


def scenario():
    with NodeByNode(*ONE_OF_EACH, memory_limit_mib=LIMIT_MIB, trim_slack_s=1) as cluster:
        cluster.start_all()
        state_mib = lambda: cluster.part("replica-0-0", "replica")["state_bytes"] >> 20

        def fill(volume, count):
            data = base64.b64encode(bytes(3900)).decode()
            lines = (json.dumps(dict(op="create", path=f"{volume}/f{n}", data=data)) + "\n" for n in range(count))
            cluster.attempt("pipe", "--in-flight", 16, input="".join(lines))

        cluster.run("mkdir", "/modest"), cluster.run("mkdir", "/big")
        fill("/modest", 950)
        for part in range(1000):
            cluster.load([f"/big/{part}/{d}/{f}" for d in range(100) for f in range(1000)])
            if state_mib() > LIMIT_MIB * 2 // 3:
                break
        before = state_mib()
        if CONTROL:
            fill("/big", 12000)
        else:
            cluster.client().must("collect_set", path="/big", on=True)
        time.sleep(8)
        answers = {it: cluster.ask("create", path=f"{it}/more").get("error", "ok") for it in ("/big", "/modest")}
        return answers[
            "/modest"
        ] != "ok", f"the state went from {before} to {state_mib()} of {LIMIT_MIB} MiB: {answers}"


main(scenario)
