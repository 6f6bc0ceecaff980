"""A restore that succeeds must be wholly on disk, and one that is cut short must not start.

A backup of two shards is restored with `--dir`, and with HOST=1 with `--data`. Once that has succeeded,
every file must be synced, and a cluster on only the synced files must have all the data. Then the power
is cut, or the restore is killed, just before each of its syncs. Last, each sync fails in turn, and the
restore must fail too. Unless what any of those leaves is empty or whole, `up` or `host` must refuse it.
CONTROL=1 only starts a cluster on the files as they are.
"""

import contextlib
import glob
import os
import shutil

from harness.case import CONTROL, main, need, short, wait_for
from harness.cluster import ONE_OF_EACH, Cluster, Launched
from harness.power import Image, WatchedDisk, below, write_image
from harness.programs import site

ON_A_HOST = os.environ.get("HOST") == "1"
DISK, CONFIG = site.path("disk"), site.path("cluster.toml")
BACKUP, NEW = f"{DISK}/backup", f"{DISK}/new"
HOST = ["--config", CONFIG, "--host", "127.0.1.1", "--data"]
FOLDER = ["--generation", 1, "--base-port", site.ports(), "--dir"]
RESTORE = ["restore", "--from", BACKUP, *(HOST if ON_A_HOST else FOLDER), NEW]
NOTES = os.environ["XDG_STATE_HOME"] + "/gridlog/generations-*/*"
START = ["host", *HOST] if ON_A_HOST else ["up", "--dir"]
# The first is large enough for a checkpoint file of its own.
FILES = {"/large": 30_000, "/small": 10}


LISTED = {}
def make_backup() -> None:
    with Launched(*ONE_OF_EACH, "--shards", 2) as cluster:
        for shard, (volume, files) in enumerate(FILES.items()):
            cluster.fill(volume, files)
            cluster.put(volume, shard)
        LISTED.update({volume: cluster.run("ls", "-l", volume) for volume in FILES})
        cluster.run("backup", "--to", BACKUP)
    if ON_A_HOST:
        with open(site.path("hosts"), "w") as hosts:
            hosts.write("127.0.1.1\n")
        site.run("init", "--hosts", hosts.name, "--restore", BACKUP, "--generation", 1, "--output", CONFIG)


def has_all_data(image: Image) -> bool:
    with Cluster() as cluster:
        write_image(image, cluster.dir)
        cluster.env["GRIDLOG_CONFIG"] = CONFIG if ON_A_HOST else cluster.config
        launcher = cluster.spawn(*START, cluster.dir)
        wait_for(60, cluster.is_whole, "the restored cluster does not start")
        found = {volume: cluster.run("ls", "-l", volume) for volume in FILES}
        # Nodes outlive a launcher that is killed, and the next cluster needs their ports.
        launcher.terminate()
        launcher.wait()
        return found == LISTED


def of_nodes(image: Image) -> Image:
    return {path: it for path, it in image.items() if not path.startswith(".restoring")}


def starts_in_part(image: Image, whole: Image) -> bool:
    if of_nodes(image) in ({}, of_nodes(whole)):
        return False
    write_image(image, folder := site.path("left"))
    is_refused = site.attempt(*START, folder, seconds=20).returncode == 1 and not glob.glob(f"{folder}/*.log")
    shutil.rmtree(folder, ignore_errors=True)
    return not is_refused


def scenario() -> tuple[bool, str]:
    make_backup()
    traces = lambda: {*glob.glob(f"{DISK}/generations-*/*"), *glob.glob(NOTES)}
    records = traces()
    disk = WatchedDisk(DISK)
    site.run(*RESTORE, env=disk.env)
    live, synced = disk.live(), disk.image()
    whole = below("new", live)
    need(any("/image-" in path for path in whole), "no volume has a file of its own")
    if CONTROL:
        return not has_all_data(whole), "the restored files were started as they are"
    if unsynced := sorted({path for path, _ in live.items() - synced.items()}):
        return True, f"after a restore has succeeded, a power cut loses {len(unsynced)} paths, as {unsynced[-3:]}"
    if not has_all_data(below("new", synced)):
        return True, "the synced files lack some of the data"

    cuts = {frozenset(below("new", cut).items()) for cut in disk.cuts}
    for cut in map(dict, cuts):
        if starts_in_part(cut, whole):
            return True, f"`{START[0]}` starts after a crash that left {len(cut)} paths of {len(whole)}"

    for number in range(1, disk.syncs + 1):
        shutil.rmtree(NEW, ignore_errors=True)
        for record in traces() - records:
            os.remove(record)
        with contextlib.closing(WatchedDisk(DISK, like=disk, failing=number)) as bad:
            done = site.attempt(*RESTORE, env=bad.env)
            need(bad.syncs >= number, f"a restore ended before its sync {number}: {short(done.stderr)}")
            if done.returncode != 1 or "Input/output error" not in done.stderr:
                return True, f"after its sync {number} failed, the restore said: {short(done.stdout + done.stderr)}"
            # Each restore draws its own IDs, so only the paths can be compared with the first one's.
            images = [bad.image(), bad.image(all_names=True), bad.live()]
            for left in map(dict, {frozenset(below("new", it).items()) for it in images}):
                is_whole = left.keys() == whole.keys() and has_all_data(left)
                if not is_whole and starts_in_part(left, whole):
                    return True, f"`{START[0]}` starts after the restore's sync {number} failed"
    return False, f"all is synced, and nothing starts in part after {len(cuts)} crashes and {disk.syncs} failed syncs"


main(scenario)
