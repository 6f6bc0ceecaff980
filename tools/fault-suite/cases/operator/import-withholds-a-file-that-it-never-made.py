"""An import drops a file because its name is taken. The operator moves the other file away, and runs it again.

The file was never made, so the second run must make it. CONTROL=1 lists it without data.
"""

import json

from harness.case import CONTROL, main, need, short
from harness.cluster import ONE_OF_EACH, Launched
from harness.programs import site


def scenario():
    with Launched(*ONE_OF_EACH) as cluster:
        cluster.env["XDG_STATE_HOME"] = site.path("state")
        file = dict(path="report", kind="file", mode=420, owner=1, mtime_ms=1) | ({} if CONTROL else {"data": "blob"})
        cluster.run("mkdir", "/v")
        cluster.run("create", "/v/report")
        command, listing = ("import", "-", "--into", "/v"), json.dumps(file) + "\0"
        need(cluster.attempt(*command, input=listing).returncode == 1, "nothing was dropped")
        cluster.run("mv", "/v/report", "/v/other")
        second = cluster.attempt(*command, input=listing)
        return not cluster.ask("stat", path="/v/report")["ok"], f"the second run said: {short(second.stderr)}"


main(scenario)
