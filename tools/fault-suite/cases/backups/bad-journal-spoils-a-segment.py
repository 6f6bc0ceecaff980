"""One replica's bad journal must not leave an archive that looks well and cannot be restored.

After the base, one command goes wrong in one journal, under a valid checksum. The archiver is paused only so that
the case can alter the journal before it is read. The archiver reads any replica, so each is tried in turn.

CONTROL=1 pauses it, and spoils nothing.
"""

import os
import signal
import time

from harness.archives import catch_up
from harness.case import CONTROL, main, need, say, short, wait_for
from harness.cluster import SMALL, Launched
from harness.disks import files_with, journal_frames, xxh3
from harness.programs import site

FOLDER = site.path("vault", "prod")


def spoil(folder, old, new):
    (path,) = wait_for(30, lambda: files_with(old, f"{folder}/journal-*"), "the command is never saved")
    with open(path, "r+b") as file:
        data = file.read()
        for at, length, salt in journal_frames(path, data):
            if old in (payload := data[at + 16 : at + 16 + length]):
                payload = payload.replace(old, new)
                os.pwrite(file.fileno(), xxh3(payload, salt).to_bytes(8, "little") + payload, at + 8)
    need(files_with(new, path), "the command is not in the journal")


def scenario():
    with Launched(*SMALL, "--lanes", 1, "--replicas", 3) as cluster:
        cluster.run("mkdir", "/acme")
        archiver = cluster.spawn("archive", "run", "--to", FOLDER)
        catch_up(cluster, FOLDER)
        for turn, replica in enumerate(2 * cluster.named("replica")):
            archiver.send_signal(signal.SIGSTOP)
            cluster.run("create", f"/acme/report-{turn}")
            time.sleep(1)
            if not CONTROL:
                spoil(cluster.checkpoints(replica), b"report-%d" % turn, b"resort-%d" % turn)
            archiver.send_signal(signal.SIGCONT)
            time.sleep(3)
            catch_up(cluster, FOLDER)
            check = ["restore", "--check", "--from", FOLDER, "--at", "latest"]
            if site.attempt(*check).returncode != 0:
                say(f"the archiver has read {replica}")
                time.sleep(20)
                break
        checks = [["health"], ["verify"], ["archive", "status", FOLDER, "--max-lag", "10s"]]
        statuses, done = [cluster.attempt(*it).returncode for it in checks], site.attempt(*check)
    said = f"`health`, `verify` and `archive status` exit {statuses}; `latest` exits {done.returncode}"
    return done.returncode != 0 and not any(statuses), f"{said}: {short(done.stderr)}"


main(scenario)
