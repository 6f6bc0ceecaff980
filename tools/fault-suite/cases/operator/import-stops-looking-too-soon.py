"""An import is repeated on another machine, after the tenant has renamed one file: the first in the listing.

Files without data follow it, and then 100 with data, which are all still there. docs/importing.md drops every
missing file with data "if any of the first 4,096 that no note covers is there". So no two files may share their data.

VOLUMES=1 has a file of another volume in place of those without data. CONTROL=1 lists the others last.
"""

import json
import os

from harness.case import CONTROL, main, need
from harness.cluster import ONE_OF_EACH, Launched
from harness.programs import site


def record(path, **more):
    return json.dumps(dict(path=path, kind="file", mode=420, owner=1, mtime_ms=1, **more)) + "\0"


def scenario():
    files = [record(f"v/f{n:03}", data=f"blob{n:08}") for n in range(101)]
    others = [record(f"v/e{n:05}") for n in range(70_000)]
    if os.environ.get("VOLUMES"):
        others = [record("w/other", data="blob")]
    with open(site.path("list"), "w") as file:
        file.writelines(files + others if CONTROL else files[:1] + others + files[1:])
    with Launched(*ONE_OF_EACH, in_memory=True) as cluster:

        def run_on(machine):
            env = cluster.env | {"XDG_STATE_HOME": site.path(machine)}
            return cluster.attempt("import", site.path("list"), "--into", "/", env=env)

        cluster.run("mkdir", "/v")
        cluster.run("mkdir", "/w")
        first = run_on("first")
        need(first.returncode == 0, f"the first import failed: {first.stderr}")
        cluster.run("mv", "/v/f000", "/v/moved")
        second = run_on("second")
        entries = map(json.loads, cluster.run("export", "/v", "--ids").split("\0")[:-1])
        paths = [it["path"] for it in entries if it.get("data") == "blob00000000"]
        return len(paths) > 1, f"the second import exited with {second.returncode}; the first file's data is in {paths}"


main(scenario)
