#!/usr/bin/env python3
"""Makes `sample.tar.xz` of format 4 with the program of release 0.2.0, or of a later format with its release: make.py PROGRAM OUTPUT.

../README.md says what the sample holds. It uses the ports from 7400 up.
"""

import base64
import json
import os
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path
from typing import Any

Json = dict[str, Any]

PROGRAM, OUTPUT = (Path(argument).resolve() for argument in sys.argv[1:])
DATA, SAMPLE = Path("gridlog-data"), Path("sample")
YEAR_S = 365 * 86_400
VOLUMES = ("/whole", "/wide")
started: list[subprocess.Popen[str]] = []


def run(line: str, feed: str = "") -> str:
    done = subprocess.run([PROGRAM, *line.split()], input=feed, capture_output=True, text=True, check=False)
    assert done.returncode == 0, done
    return done.stdout


def start(line: str) -> subprocess.Popen[str]:
    pipe, nowhere = subprocess.PIPE, subprocess.DEVNULL
    started.append(subprocess.Popen([PROGRAM, *line.split()], stdin=pipe, stdout=pipe, stderr=nowhere, text=True))
    return started[-1]


def ask(op: str, **fields: Any) -> Json:
    """Returns the request and its answer, without the parts that depend on the time or on wording."""
    request = {"op": op, **fields}
    line = run("pipe --timeout 60", json.dumps(request) + "\n")
    passing = ("age_ms", "remaining_ms", "message")
    answer = json.loads(line, object_hook=lambda it: {key: it[key] for key in it if key not in passing})
    return {"request": request, "answer": answer}


def encoded(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


class Session:
    """Numbers its writes, so that a repeat must get the same answer."""

    def __init__(self) -> None:
        self.client = ask("open_session")["answer"]["client"]
        self.acknowledged: list[Json] = []

    def write(self, op: str, error: str | None = None, /, **fields: Any) -> Json:
        self.acknowledged.append(ask(op, **fields, client=self.client, seq=len(self.acknowledged) + 1))
        answer: Json = self.acknowledged[-1]["answer"]
        assert answer.get("error") == error, self.acknowledged[-1]
        return answer


def write_every_kind(session: Session, top: str) -> None:
    def ends(source: str, target: str) -> Json:
        return {"from": f"{top}/{source}", "to": f"{top}/{target}"}

    write = session.write
    write("mkdir", path=f"{top}/a/deep/path", parents=True, group=3, xattrs={"user.kind": encoded("directory")})
    if top.startswith("/wide"):
        run(f"split {top} --at h")
        run(f"split {top} --at p")
    for name in ("a/edited", "a/upload", "deleted", "leased", "replaced", "undeleted"):
        xattrs = {"user.kept": encoded("1"), "user.removed": encoded("2")}
        made = write("create", path=f"{top}/{name}", size=10, mtime_ms=2000, data=encoded(name), xattrs=xattrs)
    write("symlink", path=f"{top}/link", target="../elsewhere")
    write("set_attr", path=f"{top}/a/edited", group=9, data=encoded("x" * 4096), xattrs={"user.removed": None})
    write("delete", "version_mismatch", path=f"{top}/deleted", if_id=made["id"])
    write("delete", path=f"{top}/deleted")
    write("delete", path=f"{top}/undeleted", if_version=made["version"])
    write("undelete", id=made["id"], to=f"{top}/back")
    token = write("lease_acquire", path=f"{top}/a/upload", ttl_ms=YEAR_S * 1000)["token"]
    upload = ask("stat", path=f"{top}/a/upload")["answer"]["id"]
    write("rename", **ends("a/upload", "replaced"), replace=True, token=token)
    write("lease_release", path=f"{top}/a/upload", id=upload, token=token)

    lock = write("lease_acquire", path=f"{top}/leased", ttl_ms=YEAR_S * 1000)["token"]
    check = {"op": "check", "path": f"{top}/leased", "token": lock}
    write("txn", ops=[check, {"op": "mkdir", "path": f"{top}/z"}, {"op": "create", "path": f"{top}/b"}])
    write("txn", ops=[check, {"op": "rename", **ends("a", "z"), "exchange": True}])
    write("txn", "lease_lost", ops=[{"op": "delete", "path": f"{top}/b"}, {**check, "token": 1}])
    # Freeing these takes the reaper two steps.
    run(f"import - --newlines --into {top}/purged", "".join(f"/{n % 3}/{n}\n" for n in range(4500)))
    write("delete", path=f"{top}/purged", recursive=True, permanent=True)
    write("delete", path=f"{top}/z/deep", recursive=True)
    write("quota_set", path=top, names=1)


def write_kinds_of_format_5(session: Session, top: str) -> None:
    write, tokens = session.write, {}
    for name in ("by-token", "by-force"):
        write("mkdir", path=f"{top}/{name}/below", parents=True)
        write("create", path=f"{top}/{name}/below/leased")
        tokens[name] = write("lease_acquire", path=f"{top}/{name}/below/leased", ttl_ms=YEAR_S * 1000)["token"]
        write("delete", "lease_held", path=f"{top}/{name}", recursive=True)
    write("delete", path=f"{top}/by-token", recursive=True, lease_tokens=[tokens["by-token"]])
    write("delete", path=f"{top}/by-force", recursive=True, break_leases=True)


def read_tree(path: str) -> list[Json]:
    records = [ask("quota_get", path=path), ask("list", path=path, full=True)]
    for entry in records[-1]["answer"]["entries"]:
        if entry["kind"] == "directory":
            records += read_tree(f"{path}/{entry['name']}")
    return records


def read_dead_files(volume: str) -> list[Json]:
    records = [ask("collect_list", path=volume)]
    while receipt := records[-1]["answer"].get("receipt"):
        records.append(ask("collect_list", path=volume, after=receipt))
    return records


def start_nodes() -> dict[str, subprocess.Popen[str]]:
    """The first replica of each shard takes checkpoints all the time."""
    usual = DATA / "cluster.toml"
    Path("eager.toml").write_text(usual.read_text().replace("\n[settings]\n", "\n[settings]\njournal_floor_kib = 4\n"))
    nodes = {}
    for name in sorted(folder.name for folder in DATA.iterdir() if folder.is_dir()):
        config = "eager.toml" if name in ("replica-0-0", "replica-1-0") else usual
        nodes[name] = start(f"node --config {config} --name {name} --data {DATA / name}")
    return nodes


def fill(session: Session) -> list[Json]:
    """Returns reads of all that it has written."""
    run("settings set session-ttl 24h")
    run("split --pause")
    session.write("mkdir", path="/there")
    for shard, volume in enumerate(VOLUMES):
        session.write("mkdir", path=volume)
        run(f"volume move {volume[1:]} {shard}")
        session.write("trash_set", path=volume, keep_s=YEAR_S)
        session.write("collect_set", path=volume, on=True, overwrites=True)
    start("watch /there")
    tops = [f"{volume}/{name}" for name in ("early", "late") for volume in VOLUMES]
    for top in tops:
        write_every_kind(session, top)
    if json.loads(run("status --json"))["format"] >= 5:
        for volume in VOLUMES:
            write_kinds_of_format_5(session, f"{volume}/ended")
        run("member add proxy --name passing --no-wait")
        run("member remove passing")
    reads = [it for top in tops for it in read_tree(top)]
    for volume in VOLUMES:
        for page in read_dead_files(volume):
            if len(page["answer"]["entries"]) == 1000:
                session.write("collect_forget", path=volume, receipt=page["answer"]["receipt"])
        reads += [ask("trash_list", path=volume), *read_dead_files(volume)]
    return reads


def make() -> None:
    up = start("up --shards 2 --replicas 2 --lanes 2 --unbatchers 0 --base-port 7400")
    assert up.stdout and up.stdout.readline().startswith("ready")
    up.terminate()
    up.wait()
    nodes, session = start_nodes(), Session()
    reads = fill(session)
    SAMPLE.mkdir()
    for name, absent in {"checkpoints": 1, "journals": 0}.items():
        # A backup records a state hash, against which a restore checks its replay.
        run("verify")
        for shard in (0, 1):
            nodes[f"replica-{shard}-{absent}"].send_signal(signal.SIGSTOP)
        run(f"backup --to {SAMPLE}/backup-of-{name}")
        for shard in (0, 1):
            nodes[f"replica-{shard}-{absent}"].send_signal(signal.SIGCONT)
    run("verify")

    # An exchange between the shards lacks a vote at the kill, and must succeed when it is repeated.
    for volume in VOLUMES:
        session.write("create", path=f"{volume}/swapped", data=encoded(volume))
    for name in ("replica-1-0", "replica-1-1"):
        nodes[name].send_signal(signal.SIGSTOP)
    last = {"op": "rename", "from": "/whole/swapped", "to": "/wide/swapped", "exchange": True}
    last |= {"client": session.client, "seq": len(session.acknowledged) + 1}
    assert '"unknown"' in run("pipe --timeout 1", json.dumps(last) + "\n")
    for process in started:
        process.kill()
    for process in started:
        process.wait()
    undecided: list[Json] = [
        {"request": last, "answer": {"ok": True}},
        {"request": {"op": "stat", "path": "/wide/swapped", "full": True}, "answer": {"data": encoded("/whole")}},
    ]
    for name, records in {"backups": reads, "folders": reads + session.acknowledged + undecided}.items():
        (SAMPLE / f"{name}.jsonl").write_text("".join(json.dumps(it) + "\n" for it in records))
    shutil.move(DATA, SAMPLE)
    with tarfile.open(OUTPUT, "w:xz", preset=9) as archive:
        for path in sorted(SAMPLE.iterdir()):
            archive.add(path, path.name, filter=lambda it: None if it.name.endswith(".log") else it)


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    try:
        make()
    finally:
        for process in started:
            process.kill()
