"""`restore --data` is cut short when some of its nodes' folders are in place. The same command must then succeed.

CONTROL=1 takes away all that the restore has written before each repeat.
"""

import glob
import os
import shutil

from harness.case import CONTROL, main, need, short
from harness.cluster import ONE_OF_EACH, Launched
from harness.power import WatchedDisk, below, write_image
from harness.programs import site

DISK, CONFIG = site.path("disk"), site.path("cluster.toml")
BACKUP, NEW = f"{DISK}/backup", f"{DISK}/new"
RECORDS = f"{DISK}/generations-*/*"
RESTORE = ["restore", "--from", BACKUP, "--config", CONFIG, "--host", "127.0.1.1", "--data", NEW]


def of_nodes(image):
    return {path for path in image if not path.startswith(".restoring")}


def scenario():
    with Launched(*ONE_OF_EACH) as cluster:
        cluster.fill("/v", 10)
        cluster.run("backup", "--to", BACKUP)
    with open(site.path("hosts"), "w") as hosts:
        hosts.write("127.0.1.1\n")
    site.run("init", "--hosts", hosts.name, "--restore", BACKUP, "--generation", 1, "--output", CONFIG)
    records = set(glob.glob(RECORDS))
    disk = WatchedDisk(DISK)
    site.run(*RESTORE, env=disk.env)
    whole = of_nodes(below("new", disk.live()))
    cuts = [cut for it in disk.cuts if of_nodes(cut := below("new", it)) not in (set(), whole)]
    need(cuts, "no crash left only some folders")
    for cut in cuts:
        shutil.rmtree(NEW)
        write_image({} if CONTROL else cut, NEW)
        for record in set(glob.glob(RECORDS)) - records if CONTROL else []:
            os.remove(record)
        if (done := site.attempt(*RESTORE)).returncode:
            return True, f"after a crash that left {len(cut)} paths, it said: {short(done.stderr)}"
    return False, f"the restore was repeated after {len(cuts)} crashes"


main(scenario)
