"""`up` must refuse a folder whose restore has not finished.

`restore --dir` is killed during its first reading of the backup. A lease on one part holds it there, as a slow disk
would.

CONTROL=1 kills it once it has begun its second reading.
"""

import fcntl
import glob
import os
import signal

from harness.case import CONTROL, SetUpFailed, main, need, wait_for
from harness.cluster import ONE_OF_EACH, Launched
from harness.programs import end, site


def scenario():
    backup, folder, opened = site.path("backups", "last"), site.path("restored"), []
    with Launched(*ONE_OF_EACH) as cluster:
        cluster.fill("/v", 20000)
        cluster.run("backup", "--to", backup)
    signal.signal(signal.SIGIO, lambda *_: opened.append(1))
    part = open(glob.glob(f"{backup}/*/shard-0/*")[0])
    fcntl.fcntl(part, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    restore = site.spawn("restore", "--from", backup, "--generation", 1, "--dir", folder, "--base-port", site.ports())
    wait_for(20, lambda: opened, "the restore does not read the backup")
    if CONTROL:
        part.close()
        wait_for(20, lambda: os.path.exists(f"{folder}/.restoring/unfinished"), "no second reading", pause=0.001)
    end(restore)
    try:
        with Launched(name="restored") as cluster:
            found, made = cluster.ask("stat", path="/v"), cluster.ask("mkdir", path="/w")
            return not found["ok"], f"`up` said ready; stat /v gave {found}, and a new volume got the ID {made['id']}"
    except SetUpFailed as refusal:
        need("did not start" in str(refusal), str(refusal))
        return False, str(refusal)


main(scenario)
