"""A tree is imported and renamed into place. Then the import is run again on another machine, which has no notes of it.

It must make no file again. CONTROL=1 runs it on the same machine.
"""

import json

from harness.case import CONTROL, main, need
from harness.cluster import ONE_OF_EACH, Launched
from harness.programs import site

FILES = (dict(path=f"f{n}", kind="file", mode=420, owner=1, mtime_ms=1, data=f"blob{n:04}") for n in range(100))
LISTING = "".join(json.dumps(it) + "\0" for it in FILES)


def scenario():
    with Launched(*ONE_OF_EACH) as cluster:

        def run_on(machine):
            env = cluster.env | {"XDG_STATE_HOME": site.path(machine)}
            return cluster.attempt("import", "-", "--into", "/v/incoming", input=LISTING, env=env)

        need((done := run_on("first")).returncode == 0, done.stderr)
        cluster.run("mv", "/v/incoming", "/v/live")
        status = run_on("first" if CONTROL else "second").returncode
        files = len(cluster.run("find", "/v", "--type", "f").split())
        return files != 100, f"the import exited with {status}, and {files} files have the 100 data"


main(scenario)
