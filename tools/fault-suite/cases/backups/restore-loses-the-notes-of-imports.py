"""A tree is imported and renamed into place. After a restore, the same user on the same machine runs the import again.

It must make no file again. CONTROL=1 runs it against the first cluster.
"""

import json

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched
from harness.programs import site

FILES = (dict(path=f"f{n}", kind="file", mode=420, owner=1, mtime_ms=1, data=f"blob{n:04}") for n in range(100))
LISTING = "".join(json.dumps(it) + "\0" for it in FILES)


def run_import(cluster):
    cluster.env["XDG_STATE_HOME"] = site.env["XDG_STATE_HOME"] = site.path("state")
    status = cluster.attempt("import", "-", "--into", "/v/incoming", input=LISTING).returncode
    files = len(cluster.run("find", "/v", "--type", "f").split())
    return files != 100, f"the import exited with {status}, and {files} files have the 100 data"


def scenario():
    with Launched(*ONE_OF_EACH) as cluster:
        run_import(cluster)
        cluster.run("mv", "/v/incoming", "/v/live")
        if CONTROL:
            return run_import(cluster)
        cluster.run("backup", "--to", site.path("backup"))
    site.restore(site.path("backup"), "restored")
    with Launched(name="restored") as cluster:
        return run_import(cluster)


main(scenario)
