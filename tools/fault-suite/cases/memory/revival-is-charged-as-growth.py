"""Files that fitted in a shard, and are deleted for good within the floor, must fit again when they are revived.

A volume with a floor takes 88% of a shard of 4 MiB, and is backed up. Its tenant adds files until it is refused, and
then deletes them all. The dead files keep the volume stopped. A rollback must bring back those of the backup.

CONTROL=1 adds no files.
"""

import json
import time

from harness.case import CONTROL, main, need, short, wait_for
from harness.cluster import ONE_OF_EACH, Launched
from harness.programs import site

LIMIT_MIB = 4


def scenario():
    with Launched(*ONE_OF_EACH, settings={"memory_limit_mib": LIMIT_MIB}, in_memory=True) as cluster:

        def percent():
            time.sleep(0.7)
            return 100 * cluster.part("replica-0-0", "replica")["state_bytes"] / (LIMIT_MIB << 20)

        def add(folder, first, count):
            return cluster.load([f"/acme/{folder}/{it:07}" for it in range(first, first + count)], must=False)

        cluster.run("split", "--pause")
        cluster.run("mkdir", "-p", "/acme/photos")
        cluster.run("collect", "on", "/acme", "--floor", "48h")
        files, extra = 0, 0
        while (taken := percent()) < 87:
            need(add("photos", files, more := int((88 - taken) * 400)), "the volume stopped too soon")
            files += more
        cluster.run("backup", "--to", site.path("backup"))
        while not CONTROL and add("more", extra, 500):
            extra += 500
            time.sleep(0.3)
        deletes = "".join(json.dumps(dict(op="delete", path=f"/acme/photos/{it:07}")) + "\n" for it in range(files))
        cluster.run("pipe", "--in-flight", 256, input=deletes)
        need(not cluster.run("ls", "/acme/photos"), "some files were not deleted")
        if not CONTROL:
            wait_for(10, lambda: cluster.ask("create", path="/acme/probe").get("error") == "no_space", "it may grow")
        cluster.run("trash", "set", "/acme", "--keep", 172800)
        done = cluster.attempt("rollback", "/acme/photos", "--from", site.path("backup"))
        back = len(cluster.attempt("find", "/acme/photos").stdout.splitlines()[1:])
    return back < files, f"{back} of {files} files came back. {short(done.stderr) if done.returncode else ''}"


main(scenario)
