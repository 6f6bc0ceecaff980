"""A file that a tenant writes after a rollback has read the tree must keep its path, and be named.

Since the backup, the tenant has deleted `trip` and made it again. The rollback is held just before it brings the old
`trip` out of the trash. The tenant then writes `trip/report`. The other old file must return beside it, and a second
rollback must give the whole old directory, with its ID.

CONTROL=1 writes nothing, so the first rollback must do that.
"""

import signal
import subprocess

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched
from harness.holds import start_held
from harness.programs import site

TRIP, REPORT, MAP = "/acme/photos/trip", "/acme/photos/trip/report", "/acme/photos/trip/map"


def scenario():
    with Launched(*ONE_OF_EACH, in_memory=True) as cluster:
        tenant = cluster.client()
        tenant.mkdirs(TRIP)
        tenant.must("trash_set", path="/acme", keep_s=172800)
        tenant.must("create", path=REPORT)
        old_map = tenant.must("create", path=MAP)["id"]
        yesterday = cluster.run("export", "/acme", "--ids")
        cluster.run("backup", "--to", site.path("backup"))
        tenant.must("delete", path=TRIP, recursive=True)
        tenant.must("mkdir", path=TRIP)
        tenant.must("create", path=REPORT)
        command = ["rollback", "/acme/photos", "--from", site.path("backup")]
        held = start_held(cluster, "/.rollback-", *command, stderr=subprocess.PIPE)
        if not CONTROL:
            written = tenant.must("create", path="/acme/upload")["id"]
            tenant.must("rename", **{"from": "/acme/upload", "to": REPORT, "replace": True})
        held.send_signal(signal.SIGCONT)
        said = held.communicate()[1]
        if not CONTROL:
            found = [tenant("stat", path=path).get("id") for path in (REPORT, MAP)]
            if found != [written, old_map] or f"cannot bring back {REPORT}:" not in said:
                return True, f"the paths have {found}, and not {[written, old_map]}; it said {said}"
            said = cluster.attempt(*command).stderr
        return cluster.run("export", "/acme", "--ids") != yesterday, f"the last rollback said {said.splitlines()[1:]}"


main(scenario)
