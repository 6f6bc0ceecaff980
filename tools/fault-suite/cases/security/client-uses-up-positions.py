"""One tenant's refused requests use up the log's positions fast enough to end a generation within months.

For five seconds a tenant sends `mkdir` with `parents` for a path of 4,090 slashes. Each is `invalid`, and must not own
a position for each slash. When a generation's 2^48 positions are gone, all writes stop until a restore.

It demands that this pace would take over ten years. The control's path has as many bytes, in names of 250.
DEEP=1 sends a valid path of 2,044 names, below a file.
"""

import os

from harness.case import CONTROL, main, need
from harness.cluster import ONE_OF_EACH, Launched
from harness.tenants import channel, keep_calling, pb, tenant

SECONDS = 5
IS_DEEP = os.environ.get("DEEP") == "1" and not CONTROL


def scenario():
    with Launched("--tls", *ONE_OF_EACH) as cluster:
        tenant(cluster, "loud"), cluster.run("certs", "gateway")
        path = "/loud" + (("/" + "x" * 250) * 16 + "/" if CONTROL else "/" * 4090)
        path, error = ("/loud/first" + "/x" * 2042, "not_a_directory") if IS_DEEP else (path, "invalid")
        line, first = channel(cluster, cluster.gateway()[0], "loud"), cluster.ask("create", path="/loud/first")["id"]
        outcomes = keep_calling(line, "Mkdir", [pb.MkdirRequest(path=path, parents=True)], 200, SECONDS)
        need(error in outcomes, f"the requests gave {outcomes}")
        pace = (cluster.ask("create", path="/loud/last")["id"] - first) / SECONDS
        days = 2**48 / pace / 86400
        return days < 3650, f"{pace / 1e6:.1f} million positions a second, which is a generation in {days:.0f} days"


main(scenario)
