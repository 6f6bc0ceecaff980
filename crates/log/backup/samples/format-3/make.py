#!/usr/bin/env python3
"""Makes `sample.tar.xz` with the program of commit 766c1b1c: make.py PROGRAM OUTPUT.

../README.md says what the sample holds. It uses the ports from 7400 up.
"""

import json
import os
import signal
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
from pathlib import Path
from typing import Any

Json = dict[str, Any]

PROGRAM, OUTPUT = (Path(argument).resolve() for argument in sys.argv[1:])
DATA = Path("gridlog-data")
DAY_MS = 86_400_000
# Each writer makes files in one directory, and renames them to another.
ROUTES = [
    ("/here/w0", "/there/w0"),
    ("/there/w1", "/here/w1"),
    ("/here/w2", "/there/w2"),
    ("/wide/b-w3", "/wide/y-w3"),
    ("/wide/j-w4", "/here/w4"),
    ("/moving/from", "/moving/to"),
    ("/here/from", "/here/to"),
    ("/here/from-too", "/here/to-too"),
]
started: list[subprocess.Popen[str]] = []


def run(line: str, feed: str = "", check: bool = True) -> str:
    done = subprocess.run([PROGRAM, *line.split()], input=feed, capture_output=True, text=True, check=False)
    assert done.returncode == 0 or not check, done
    return done.stdout + done.stderr


def start(line: str) -> subprocess.Popen[str]:
    pipe, nowhere = subprocess.PIPE, subprocess.DEVNULL
    started.append(subprocess.Popen([PROGRAM, *line.split()], stdin=pipe, stdout=pipe, stderr=nowhere, text=True))
    return started[-1]


def record(request: Json, answer: Json) -> Json:
    return {"request": request, "answer": answer}


class Pipe:
    """A client with a session, whose numbered writes may be repeated for the same answer."""

    def __init__(self) -> None:
        self.process, self.seq = start("pipe --timeout 60"), 0
        self.client = self.ask({"op": "open_session"})["client"]
        self.acknowledged: list[Json] = []

    def ask(self, request: Json) -> Json:
        assert self.process.stdin and self.process.stdout
        print(json.dumps(request), file=self.process.stdin, flush=True)
        if not (line := self.process.stdout.readline()):
            raise BrokenPipeError
        answer: Json = json.loads(line)
        return answer

    def write(self, op: str, error: str | None = None, **fields: Any) -> Json:
        self.seq += 1
        self.last: Json = {"op": op, **fields, "client": self.client, "seq": self.seq}
        answer = self.ask(self.last)
        assert answer.get("error") == error, (self.last, answer)
        answer.pop("message", None)
        self.acknowledged.append(record(self.last, answer))
        return answer

    def read_tree(self, path: str) -> list[Json]:
        requests = [{"op": op, "path": path} for op in ("stat", "quota_get", "list")]
        records = [record(request, self.ask(request)) for request in requests]
        for entry in records[-1]["answer"]["entries"]:
            below = f"{path}/{entry['name']}"
            stat = {"op": "stat", "path": below}
            records += self.read_tree(below) if entry["kind"] != "file" else [record(stat, self.ask(stat))]
        return records


class Writer(threading.Thread):
    """Creates, renames and edits one file after another, until its process is killed."""

    def __init__(self, source: str, target: str) -> None:
        super().__init__()
        self.pipe, self.source, self.target = Pipe(), source, target
        self.finished: list[Json] = []
        self.pause_s = 0.15
        for directory in (source, target):
            self.pipe.write("mkdir", path=directory)

    def run(self) -> None:
        try:
            while True:
                time.sleep(self.pause_s)
                size = len(self.finished) + 1
                old, new = f"{self.source}/{size}", f"{self.target}/{size}"
                made = self.pipe.write("create", path=old)
                self.pipe.write("rename", **{"from": old, "to": new})
                edited = self.pipe.write("set_attr", path=new, size=size)
                attributes = {"ok": True, "id": made["id"], "size": size, "version": edited["version"]}
                self.finished.append(record({"op": "stat", "path": new}, attributes))
        except BrokenPipeError:
            pass

    def after_the_kill(self) -> list[Json]:
        """The write that got no answer succeeds when it is repeated, whether or not it had run."""
        return [*self.finished, *self.pipe.acknowledged[-3:], record(self.pipe.last, {"ok": True})]


def write_every_kind(pipe: Pipe, name: str) -> list[str]:
    """Returns the directories that it has filled, and that nothing changes afterwards."""
    east, west, wide = directories = [f"/{volume}/{name}" for volume in ("east", "west", "wide")]
    for directory in directories:
        pipe.write("mkdir", path=directory, mode=0o750, owner=7)
        pipe.write("quota_set", path=directory, names=150, bytes=1 << 20)
    run(f"split {wide} --at h")
    run(f"split {wide} --at p")
    for directory in directories:
        for file in ("edited", "leased", "released", "renamed", "deleted", "travels"):
            pipe.write("create", path=f"{directory}/{file}", size=10)
        pipe.write("create", "exists", path=f"{directory}/edited")
        pipe.write("create", "quota_exceeded", path=f"{directory}/huge", size=2 << 20)
        pipe.write("set_attr", path=f"{directory}/edited", size=11, if_version=1)
        pipe.write("set_attr", path=f"{directory}/edited", mode=0o600, owner=8)
        token = pipe.write("lease_acquire", path=f"{directory}/leased", ttl_ms=DAY_MS)["token"]
        pipe.write("lease_renew", path=f"{directory}/leased", token=token)
        pipe.write("set_attr", path=f"{directory}/leased", size=12, token=token)
        pipe.write("delete", "lease_held", path=f"{directory}/leased")
        token = pipe.write("lease_acquire", path=f"{directory}/released", ttl_ms=DAY_MS)["token"]
        pipe.write("lease_release", path=f"{directory}/released", token=token)
        pipe.write("rename", **{"from": f"{directory}/renamed", "to": f"{directory}/after-renaming"})
        pipe.write("delete", path=f"{directory}/deleted")
    pipe.write("rename", **{"from": f"{east}/travels", "to": f"{west}/from-east"})
    pipe.write("rename", **{"from": f"{west}/travels", "to": f"{wide}/travels"}, replace=True)
    listing = [f"d 0 700 3 1000 {letter}-dir" for letter in "ziaq"]
    listing += [f"f {n} 640 4 2000 {letter}{middle}{n}" for n in range(6) for letter in "ziaq" for middle in ("-", "-dir/")]
    for directory in (east, wide, wide):
        run(f"import - --newlines --into {directory}", "\n".join(listing) + "\n")
    pipe.write("rename", **{"from": f"{east}/a-dir", "to": f"{wide}/k-from-east"})
    # This import into the split directory is stopped by the quota.
    too_many = "".join(f"f 1 644 0 3000 {letter}-more-{n}\n" for n in range(40) for letter in "ziaq")
    run(f"import - --newlines --into {wide}", too_many, check=False)
    return directories


def start_nodes() -> dict[str, subprocess.Popen[str]]:
    """The first replica of each shard takes checkpoints all the time, and the second takes none."""
    up = start("up --shards 2 --replicas 2 --lanes 2 --unbatchers 0 --base-port 7400")
    assert up.stdout and up.stdout.readline().startswith("ready")
    up.terminate()
    up.wait()
    usual = DATA / "cluster.toml"
    Path("eager.toml").write_text(usual.read_text().replace("\n[settings]\n", "\n[settings]\njournal_floor_kib = 4\n"))
    nodes = {}
    for name in sorted(folder.name for folder in DATA.iterdir() if folder.is_dir()):
        config = "eager.toml" if name in ("replica-0-0", "replica-1-0") else usual
        nodes[name] = start(f"node --config {config} --name {name} --data {DATA / name}")
    return nodes


def save(name: str, records: list[Json]) -> None:
    Path(name).write_text("".join(json.dumps(it) + "\n" for it in records))


def make() -> None:
    nodes = start_nodes()

    def send(number: signal.Signals, *names: str) -> None:
        for name in names:
            nodes[name].send_signal(number)

    pipe = Pipe()
    run("settings set session-ttl 24h")
    run("split --pause")
    pipe.write("mkdir", path="/wide")
    for volume, shard in {"east": 0, "west": 1, "here": 0, "there": 1, "moving": 0}.items():
        pipe.write("mkdir", path=f"/{volume}")
        run(f"volume move {volume} {shard}")
    run("split /wide --at h")
    run("split /wide --at p")
    start("watch /east")
    writers = [Writer(*route) for route in ROUTES]
    for writer in writers:
        writer.start()
    directories = write_every_kind(pipe, "early")
    pipe.write("mkdir", path="/gone")
    pipe.write("delete", path="/gone")
    directories += write_every_kind(pipe, "late")
    settled = [it for directory in directories for it in pipe.read_tree(directory)]

    # A backup records a state hash, against which a restore checks its replay.
    run("verify")
    save("backups.jsonl", settled + [it for writer in writers for it in writer.finished])
    for name, absent in {"checkpoints": 1, "journals": 0}.items():
        send(signal.SIGSTOP, f"replica-0-{absent}", f"replica-1-{absent}")
        run(f"backup --to backup-of-{name}")
        send(signal.SIGCONT, f"replica-0-{absent}", f"replica-1-{absent}")
    run("verify")

    # The move cannot finish, since one replica of its target has stopped.
    send(signal.SIGSTOP, "replica-1-1")
    start("volume move moving 1")
    while "Volumes are moving" not in run("shard list"):
        time.sleep(0.1)
    for writer in writers:
        writer.pause_s = 0
    time.sleep(0.2)
    # Renames between shards now lack votes, and shard 0 takes checkpoints while they wait.
    send(signal.SIGSTOP, "replica-1-0")
    time.sleep(0.3)
    # The last slots reach only one acceptor.
    send(signal.SIGSTOP, "acceptor-0-1", "acceptor-0-2")
    time.sleep(0.05)
    for process in started:
        process.kill()
    for writer in writers:
        writer.join()

    snapshots = b"".join(path.read_bytes() for path in (DATA / "replica-0-0/replica").glob("[bp]a*"))
    assert b"/there/w" in snapshots, "no checkpoint holds an undecided rename; try again"
    save("folders.jsonl", settled + pipe.acknowledged + [it for writer in writers for it in writer.after_the_kill()])
    with tarfile.open(OUTPUT, "w:xz", preset=9) as archive:
        for path in sorted(Path().iterdir()):
            archive.add(path, filter=lambda it: None if it.name.endswith((".log", "eager.toml")) else it)


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    try:
        make()
    finally:
        for process in started:
            process.kill()
