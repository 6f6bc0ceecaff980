"""`up` must refuse a folder "from the start of a restore into it" (CHANGELOG.md).

`restore --dir` is killed while it reads the records of generations. A lease on one holds it there, as a slow store
would.

CONTROL=1 holds it at a part of the backup instead.
"""

import fcntl
import glob
import signal

from harness.case import CONTROL, SetUpFailed, main, need, wait_for
from harness.cluster import ONE_OF_EACH, Launched
from harness.programs import end, site


def scenario():
    backup, opened = site.path("backups", "last"), []
    with Launched(*ONE_OF_EACH) as cluster:
        cluster.run("mkdir", "/v")
        cluster.run("backup", "--to", site.path("offsite", "first"))
        cluster.run("backup", "--to", backup)
    signal.signal(signal.SIGIO, lambda *_: opened.append(1))
    slow = open(glob.glob(f"{backup}/*/shard-0/*" if CONTROL else site.path("offsite", "generations-*", "link-*"))[0])
    fcntl.fcntl(slow, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    into = ["--dir", site.path("restored"), "--base-port", site.ports()]
    restore = site.spawn("restore", "--from", backup, "--generation", 1, *into)
    wait_for(20, lambda: opened, "the restore does not read that file")
    end(restore)
    try:
        with Launched(name="restored") as cluster:
            found, made = cluster.ask("stat", path="/v"), cluster.ask("mkdir", path="/w")
            return not found["ok"], f"`up` said ready; stat /v gave {found}, and a new volume got the ID {made['id']}"
    except SetUpFailed as refusal:
        need("did not start" in str(refusal), str(refusal))
        return False, str(refusal)


main(scenario)
