"""Tries the names and shapes that scripts rely on, and the odd input that scripts send."""

import contextlib
import errno
import json
import os
import random
import re
import signal
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

from cluster import bring_up, wait_for
from history import DOUBTS, is_settled
from program import Pipe, Program

FLAGS = {
    "demo": "",
    "up": "--dir --base-port --restart --batchers --leaders --proxies --grid --write-quorum --shards --replicas --unbatchers --plain",
    "init": "--hosts --grid --plain",
    "node": "--config --name --data",
    "status": "--json",
    "bench": "--workload --files --rate --seconds --connections --seed --json",
    "backup": "--to",
    "restore": "--from --dir --generation --shards --plain",
    "chaos": "--seed --seconds",
    "pipe": "--timeout",
    **dict.fromkeys(["verify", "mkdir", "create", "stat", "ls", "mv", "rm", "lease", "quota"], ""),
}
ROLES = {"batcher", "leader", "proxy", "acceptor", "replica", "unbatcher"}
ATTRIBUTES = {"kind", "id", "size", "mode", "owner", "group", "mtime_ms", "ctime_ms", "version"}
LIMIT = 2**53

BAD_LINES = [
    b"", b" ", b"{", b"null", b"[]", b"7", b'"stat"', b"{}", b"\xff\xfe", b"\0", b"[" * 100_000, b"x" * 5_000_000,
    b'{"op":"stat"}', b'{"op":"STAT","path":"/"}', b'{"op":7}', b'{"op":"stat","path":7}', b'["stat","/"]',
    b'{"op":"stat","path":"/"} x', b'{"op":"stat","path":"/\\ud800"}', b'{"op":"stat","path":"/\xff"}',
    b'{"op":"create","path":"/v/bad","size":-1}', b'{"op":"create","path":"/v/bad","size":1.5}',
    b'{"op":"create","path":"/v/bad","size":"7"}', b'{"op":"create","path":"/v/bad","size":1e999}',
    b'{"op":"create","path":"/v/bad","size":9007199254740992}', b'{"op":"create","path":"/v/bad","mode":4294967296}',
    b'{"op":"create","path":"/v/bad","seq":1}', b'{"op":"create","path":"/v/bad","client":1}',
    b'{"op":"create","path":"/v/bad","client":1,"seq":0}', b'{"op":"lease_acquire","path":"/v/f"}',
    b'{"op":"lease_acquire","path":"/v/f","ttl_ms":0}', b'{"op":"list","path":"/","limit":-1}',
    b'{"op":"rename","from":"/v/f","to":"/v/bad","replace":"yes"}', b'{"op":"delete","path":"/v/f","if_verison":9}',
]
BAD_PATHS = ["", "v", "/v/", "//v", "/v//f", "/v/.", "/v/..", "/v/a\0b", "/v/" + "x" * 256, "/v/" + "é" * 128, "/v" + "/x" * 2048]
ODD_NAMES = ["x" * 255, "é" * 127, " ", "a\nb", '"\\', "...", "-", "\U0001f600", "\uffff", "Z", "\x01"]
ERRNO = {"ENOENT": "not_found", "EEXIST": "exists", "ENOTDIR": "not_a_directory", "EISDIR": "is_a_directory",
         "ENOTEMPTY": "not_empty", "EINVAL": "invalid"}


class Expectations:
    def __init__(self, binary):
        self.binary, self.count, self.failures = binary, 0, []

    def holds(self, condition, what):
        self.count += 1
        if not condition:
            self.failures.append(what[:400])

    def report(self, title):
        print(f"{title}: {self.count - len(self.failures)} of {self.count} expectations met", *self.failures[:20], sep="\n  ")
        return not self.failures


class Trial(Expectations):
    def __init__(self, program):
        super().__init__(program.binary)
        self.program = program
        self.pipe = subprocess.Popen(program.command("pipe", "--timeout", 30), stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def line(self, line, error):
        self.pipe.stdin.write(line + b"\n")
        self.pipe.stdin.flush()
        answer = json.loads(self.pipe.stdout.readline())
        shaped = answer["ok"] is True if error is None else answer["ok"] is False and answer["message"]
        self.holds(shaped and answer.get("error") == error, f"{line[:200]} gave {answer}, not {error or 'ok'}")
        return answer

    def ask(self, op, path=None, error=None, gives=(), **fields):
        ends = {"from": path[0], "to": path[1]} if op == "rename" else {} if path is None else {"path": path}
        answer = self.line(json.dumps({"op": op, **ends, **fields}).encode(), error)
        self.holds(dict(gives).items() <= answer.items(), f"{op} {path} gave {answer}, without {gives}")
        return answer


def odd_input(t):
    t.ask("mkdir", "/v", mode=0o700, owner=5)
    made = t.ask("create", "/v/f", size=7)
    stat = t.ask("stat", "/v/f", gives={"kind": "file", "id": made["id"], "size": 7, "version": made["version"]})
    t.holds(ATTRIBUTES <= stat.keys(), f"stat gave {stat}")
    t.ask("stat", "/v", gives={"kind": "directory", "mode": 0o700, "owner": 5})
    for line in BAD_LINES:
        t.line(line, "invalid")
    t.line(b' {"path":"/v/f", "op":"stat"}\r', None)
    t.ask("set_attr", "/v/f", "invalid", size=1, if_version=None, token=None)
    second = t.ask("set_attr", "/v/f", size=LIMIT - 1)["version"]
    t.holds(second > made["version"], "a version did not rise")
    t.ask("set_attr", "/v/f", size=7, if_version=second)
    t.ask("stat", "/v/bad", "not_found")
    t.ask("create", "/top", "invalid")
    for path in BAD_PATHS:
        for op in ("mkdir", "stat", "delete", "list"):
            t.ask(op, path, "invalid")
        t.ask("rename", ("/v/f", path), "invalid")
    t.ask("stat", "/v" + "/x" * 2047, "not_found")


def pages(t):
    t.ask("mkdir", "/pages")
    names = sorted(ODD_NAMES + [f"n{i}" for i in range(1000)], key=str.encode)
    for name in names:
        t.ask("create", f"/pages/{name}")
    for limit in ({}, {"limit": 1000}, {"limit": 5000}, {"limit": LIMIT - 1}):
        page = t.ask("list", "/pages", gives={"more": True}, **limit).get("entries", [])
        t.holds([entry["name"] for entry in page] == names[:1000], f"the first page with {limit}")
    rest = t.ask("list", "/pages", after=names[999], limit=len(ODD_NAMES), gives={"more": False})["entries"]
    t.holds([e["name"] for e in rest] == names[1000:] and ATTRIBUTES <= rest[0].keys(), f"the last page is {rest}")
    t.holds([e["name"] for e in t.ask("list", "/", after="")["entries"]] == ["pages", "v"], "the list of volumes")


def leases_and_quotas(t):
    for path in ("/a", "/b", "/a/d", "/a/d/e"):
        t.ask("mkdir", path)
    first = t.ask("create", "/a/d/f", size=10)["version"]
    t.ask("create", "/a/g")
    token = t.ask("lease_acquire", "/a/d/f", ttl_ms=LIMIT - 1)["token"]
    t.holds(t.ask("stat", "/a/d/f")["lease"]["remaining_ms"] < LIMIT, "a number reached 2^53")
    t.ask("lease_acquire", "/a/d/f", "lease_held", ttl_ms=1)
    t.ask("set_attr", "/a/d/f", "version_mismatch", if_version=first + 1)
    t.ask("delete", "/a/d/f", "lease_held")
    t.ask("delete", "/a/d/f", "lease_lost", token=token - 1)
    t.ask("rename", ("/a/g", "/a/d/f"), "lease_held", replace=True)
    t.ask("rename", ("/a/d", "/b/d"))
    t.ask("rename", ("/b/d", "/a/d"))
    t.ask("rename", ("/a/d", "/c"), "cross_volume")
    t.ask("rename", ("/a", "/c"), "cross_volume")
    t.ask("rename", ("/a/d", "/a/moved"))
    t.ask("quota_set", "/b", bytes=9)
    t.ask("rename", ("/a/moved/f", "/b/f"), "lease_held")
    t.ask("rename", ("/a/moved/f", "/b/f"), "quota_exceeded", token=token)
    t.ask("quota_set", "/b")
    t.ask("rename", ("/a/moved/f", "/b/f"), token=token)
    t.ask("lease_renew", "/b/f", token=token)
    t.ask("lease_renew", "/b/f", token=token, ttl_ms=60_000)
    t.ask("stat", "/b/f", gives={"version": first})
    t.ask("quota_set", "/b", names=0, bytes=0)
    t.ask("quota_get", "/b", gives={"names": 0, "bytes": 0, "used_names": 1, "used_bytes": 10})
    t.ask("set_attr", "/b/f", size=5, token=token)
    t.ask("lease_release", "/b/f", token=token, ttl_ms=5)
    t.ask("lease_release", "/b/f", "lease_lost", token=token)
    last = t.ask("lease_acquire", "/b/f", ttl_ms=60_000)["token"]
    t.holds(last > token, "a token did not rise")
    t.ask("rename", ("/a/g", "/b/f"), replace=True, to_token=last)
    t.ask("quota_get", "/b", gives={"used_names": 1, "used_bytes": 0})


def guards(t):
    t.ask("mkdir", "/guards")
    old, new = (t.ask("create", f"/guards/{name}") for name in "at")
    t.ask("rename", ("/guards/t", "/guards/a"), "version_mismatch", replace=True, to_if_version=new["version"])
    t.ask("rename", ("/guards/t", "/guards/a"), replace=True, to_if_version=old["version"], gives={"version": new["version"]})
    for guard in {"if_version": old["version"]}, {"if_id": old["id"]}:
        for op, path in ("delete", "/guards/a"), ("set_attr", "/guards/a"), ("rename", ("/guards/a", "/guards/b")):
            t.ask(op, path, "version_mismatch", **guard)
    t.ask("lease_acquire", "/guards/a", "version_mismatch", ttl_ms=1, if_id=old["id"])
    t.ask("quota_set", "/guards", "version_mismatch", if_id=old["id"])
    t.ask("delete", "/guards/a", if_id=new["id"], if_version=new["version"])


def records(t):
    t.ask("mkdir", "/records", xattrs={"a": "AQ=="})
    t.ask("create", "/records/f", group=3, mtime_ms=4, data="/wA=", xattrs={"a": "AQ==", "b": ""})
    t.holds("data" not in t.ask("stat", "/records/f", gives={"group": 3, "mtime_ms": 4}), "a plain stat gave data")
    t.ask("set_attr", "/records/f", xattrs={"a": None, "c": "Ag=="})
    kept = {"group": 3, "data": "/wA=", "xattrs": {"b": "", "c": "Ag=="}}
    for fields in {"data": "A" * 5464}, {"data": "not base64"}, {"xattrs": {"d": "A" * 5460}}, {"xattrs": {"": ""}}, {"xattrs": []}:
        t.ask("set_attr", "/records/f", "invalid", **fields)
    t.ask("symlink", "/records/l", target="../f")
    t.ask("stat", "/records/l/x", "not_a_directory")
    file, link = t.ask("list", "/records", full=True)["entries"]
    t.holds(kept.items() <= file.items() and (link["kind"], link["target"]) == ("symlink", "../f"), f"a full page has {file}, {link}")
    t.ask("rename", ("/records/f", "/guards/f"))
    t.ask("stat", "/guards/f", full=True, gives=kept)


def identities(t):
    client = t.ask("open_session")["client"]
    first = t.ask("mkdir", "/gone", client=client, seq=1)
    t.ask("delete", "/gone")
    t.ask("mkdir", "/gone", client=client, seq=1, gives=first)
    t.ask("stat", "/gone", "not_found")
    t.ask("create", "/v/counter")
    order = random.Random(1).sample(range(2, 1026), 1024)
    answers = [t.ask("set_attr", "/v/counter", client=client, seq=seq) for seq in order]
    for seq, answer in zip(order, answers):
        t.ask("set_attr", "/v/counter", client=client, seq=seq, gives=answer)
    t.ask("stat", "/v/counter", gives=answers[-1])
    t.holds(len({answer["version"] for answer in answers}) == len(order), "two writes made one version")
    t.ask("create", "/v/never", "session_expired", client=LIMIT - 1, seq=1)
    # A script may number its writes by the clock, or leave gaps for any other reason.
    client = t.ask("open_session")["client"]
    answers = {seq: t.ask("set_attr", "/v/counter", client=client, seq=seq) for seq in (1, 5000, 10**12, LIMIT - 1)}
    for seq, answer in answers.items():
        t.ask("set_attr", "/v/counter", client=client, seq=seq, gives=answer)
    t.ask("stat", "/v/counter", gives=answers[LIMIT - 1])


def credentials(t):
    t.program.run("certs", "client", "shop", "--volume", "v")
    t.holds(t.program.run("--as", "shop", "stat", "/v/f").returncode == 0, "a client was kept from its own volume")
    client = t.ask("open_session")["client"]
    forbidden = [{"op": "list", "path": "/"}, {"op": "stat", "path": "/b"}, {"op": "mkdir", "path": "/v2"},
                 {"op": "rename", "from": "/v/f", "to": "/b/loot"}, {"op": "rename", "from": "/b/f", "to": "/v/loot"},
                 {"op": "create", "path": "/v/loot", "client": client, "seq": 1}]
    said = t.program.spawn("--as", "shop", "pipe").communicate("\n".join(map(json.dumps, forbidden)))[0]
    t.holds([json.loads(line).get("error") for line in said.splitlines()] == ["denied"] * len(forbidden), said)
    for path in ("/v2", "/b/loot", "/v/loot"):
        t.ask("stat", path, "not_found")
    for args in (["watch", "/"], ["watch", "/b"], ["verify"], ["backup", "--to", f"{t.program.config}.loot"]):
        t.holds(t.program.run("--as", "shop", *args, "--timeout", 2).returncode != 0, f"a client may {args}")


def feed(t):
    """A watch of a directory that does not exist yet sees each kind of write below it, and no other."""
    t.ask("mkdir", "/feed")
    watch = t.program.spawn("watch", "/feed/d", "--json")
    opened_at = watch.stderr.readline().split()[-1]
    expected = []

    def expect(op, now_at, **fields):
        """The event's `entry` is what `stat` now gives, with `null` for no lease."""
        entry = {"lease": None} | {name: value for name, value in t.ask("stat", now_at).items() if name != "ok"}
        expected.append({"op": op, **fields, "entry": entry})

    expect("mkdir", "/feed/d", path="/feed/d", id=t.ask("mkdir", "/feed/d")["id"])
    t.ask("mkdir", "/feed/dd")
    expect("create", "/feed/d/f", path="/feed/d/f", id=t.ask("create", "/feed/d/f", size=3)["id"], size=3)
    t.ask("create", "/feed/d/f", "exists")
    expect("set_attr", "/feed/d/f", path="/feed/d/f", version=t.ask("set_attr", "/feed/d/f", mode=1)["version"], mode=1)
    t.ask("quota_set", "/feed/d", names=5)
    expected.append({"op": "quota_set", "path": "/feed/d", "names": 5})
    t.ask("rename", ("/feed/d/f", "/v/fed"))
    expect("rename", "/v/fed", **{"from": "/feed/d/f"})
    t.ask("rename", ("/feed/d", "/feed/away"))
    expect("rename", "/feed/away", **{"from": "/feed/d", "to": "/feed/away"})
    t.ask("create", "/feed/away/g")
    expect("mkdir", "/feed/d", path="/feed/d", id=t.ask("mkdir", "/feed/d")["id"])
    said = t.program.run("watch", "/feed/d", "--json", "--from", opened_at, "--count", len(expected)).stdout
    changes = [{name: value for name, value in json.loads(line).items() if name != "position"} for line in said.splitlines()]
    differences = [(change, wanted) for change, wanted in zip(changes, expected) if change != wanted]
    t.holds(changes == expected, f"the feed gave {len(changes)} changes, and these differ from what was expected: {differences}")
    watch.kill()
    watch.communicate()
    beyond = t.program.run("watch", "/feed", "--from", LIMIT - 1)
    t.holds(beyond.returncode != 0 and "invalid" in beyond.stderr, f"a watch from beyond the log gave {beyond}")


def backups(t):
    """A restored cluster keeps files and leases but no sessions or watches. A damaged backup restores nothing."""
    attributes, client = t.ask("stat", "/v/f"), t.ask("open_session")["client"]
    with tempfile.TemporaryDirectory() as folder:
        t.ask("create", "/v/held")
        t.program.run("watch", "/v", "--count", 0)
        token = t.ask("lease_acquire", "/v/held", ttl_ms=600_000)["token"]
        t.holds(t.program.run("backup", "--to", f"{folder}/copy").returncode == 0, "backup failed")
        restore = lambda to, generation: subprocess.run(
            [t.program.binary, "restore", "--from", f"{folder}/copy", "--dir", to, "--generation", generation], capture_output=True)
        t.holds(restore(f"{folder}/new", "1").returncode == 0 and restore(f"{folder}/new", "2").returncode != 0, "a restore, and one over it")
        up = bring_up(t.program.binary, f"{folder}/new")
        try:
            new = Trial(Program(t.program.binary, f"{folder}/new/cluster.toml"))
            new.ask("stat", "/v/f", gives=attributes)
            new.ask("delete", "/v/held", "lease_held")
            new.ask("delete", "/v/held", token=token)
            new.ask("create", "/v/old", "session_expired", client=client, seq=1)
            new.holds("trimmed" in new.program.run("watch", "/v", "--from", token, "--count", 1).stderr, "an old watch went on")
            t.holds(new.ask("create", "/v/new")["id"] > 2**42 and not new.failures, f"after a restore: {new.failures}")
            new.pipe.communicate()
        finally:
            up.terminate()
            up.wait()
        part = max((p for p in Path(folder, "copy").rglob("*") if p.is_file() and p.suffix != ".json"), key=lambda p: p.stat().st_size)
        data = bytearray(part.read_bytes())
        data[len(data) // 2] ^= 1
        part.write_bytes(data)
        t.holds(restore(f"{folder}/bad", "2").returncode != 0 and not os.path.exists(f"{folder}/bad"), "a damaged backup was restored")


def rename_with_progress(t, ends):
    """Each ancestor is split in a trip of its own, which may outlast a timeout. A repeat must then get further."""
    split = lambda: (json.loads(t.program.run("status", "--json").stdout)["planner"] or {}).get("split_directories", 0)
    request = {"op": "rename", "from": ends[0], "to": ends[1]}
    with contextlib.closing(Pipe(t.program, None, 30)) as pipe:
        reached, may_be_done = split(), False
        while not is_settled(answer := pipe.exchange(request)) and split() > reached:
            reached, may_be_done = split(), may_be_done or answer.get("error") in DOUBTS
    # A repeat after an answer in doubt may find it done. The reads that follow say whether it was.
    t.holds(answer.get("error") is None or (may_be_done and answer["error"] == "not_found"), f"a rename stopped at {reached} split directories, with {answer}")


def deepest_rename(t):
    """A directory that is too large to copy moves from another volume to the deepest path there is, and back."""
    deepest = "/y" + "/x" * 2047
    for path in ["/y", "/z", "/z/large", *(deepest[:end] for end in range(4, len(deepest), 2))]:
        t.ask("mkdir", path)
    for number in range(400):
        t.ask("create", f"/z/large/{random.Random(number).randbytes(100).hex()}", size=1)
    for ends, used in [(("/z/large", deepest), {"/y": 400, "/z": 0}), ((deepest, "/z/large"), {"/y": 0, "/z": 400})]:
        rename_with_progress(t, ends)
        t.ask("stat", ends[0], "not_found")
        t.holds(len(t.ask("list", ends[1]).get("entries", [])) == 400, "a directory lost files on its way")
        for volume, count in used.items():
            t.ask("quota_get", volume, gives={"used_bytes": count})


def like_linux(t):
    """The same random operations on this machine's own file system must end the same way."""
    def remove(path):
        (os.rmdir if os.path.isdir(path) else os.unlink)(path)

    calls = {"mkdir": os.mkdir, "create": lambda p: open(p, "x").close(), "delete": remove,
             "stat": os.stat, "list": os.listdir, "rename": os.rename}
    draw = random.Random(1)
    t.ask("mkdir", "/linux")
    with tempfile.TemporaryDirectory() as root:
        os.mkdir(f"{root}/linux")
        for op in draw.choices(list(calls), [2, 1, 2, 1, 1, 4], k=2000):
            paths = ["/linux/" + "/".join(draw.choices("ab", k=draw.randint(1, 3))) for _ in range(1 + (op == "rename"))]
            try:
                calls[op](*(root + path for path in paths))
                error = None
            except OSError as failure:
                error = ERRNO[errno.errorcode[failure.errno]]
            t.ask(op, paths, error, replace=True) if op == "rename" else t.ask(op, paths[0], error)


def commands(t):
    for command, flags in FLAGS.items():
        said = t.program.run(command, "--help")
        t.holds(said.returncode == 0 and set(flags.split()) <= set(re.findall(r"--[a-z-]+", said.stdout)), f"{command} --help")
    missing = t.program.run("stat", "/v/missing")
    t.holds(missing.returncode != 0 and missing.stderr and not missing.stdout, f"a failing stat gave {missing}")
    by_default = subprocess.run([t.program.binary, "ls", "/v"], capture_output=True, env={"GRIDLOG_CONFIG": t.program.config})
    t.holds(by_default.returncode == 0 and by_default.stdout, f"with GRIDLOG_CONFIG, {by_default}")
    t.holds(t.program.run("verify").returncode == 0, "verify failed")
    nodes = json.loads(t.program.run("status", "--json").stdout)["nodes"]
    t.holds({role for node in nodes for role in node["roles"]} == ROLES, "the roles in status")
    t.holds(sum(node["leading"] is True for node in nodes) <= 1, "several nodes lead")
    for node in nodes:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{node['http']}/metrics") as page:
            t.holds(b"gridlog_" in page.read() and node["up"] is True and node["pid"] > 0, f"{node['name']} in status")
    return nodes


def when_stopped(t, nodes):
    t.holds(wait_for(lambda: not any(os.path.exists(f"/proc/{node['pid']}") for node in nodes), 10), "nodes outlived `up`")
    status = json.loads(t.program.run("status", "--json").stdout)["nodes"]
    t.holds(all({"name", "roles", "pid", "http"} <= n.keys() and n["up"] is n["leading"] is False for n in status), f"{status}")
    t.holds(t.program.run("verify", "--timeout", 1).returncode != 0, "verify passed with nothing running")
    t.holds(t.program.run("watch", "/", "--timeout", 0.5).stderr.startswith("error: unavailable"), "a watch with nothing running")
    last_line = '{"op":"create","path":"/v/late"}'
    said = t.program.spawn("pipe", "--timeout", 0.5).communicate(last_line)[0]
    t.holds(json.loads(said).get("error") == "unavailable", f"with nothing running, pipe said {said}")


def when_idle(t):
    """A session outlives 60 idle seconds. Meanwhile a node dies, which `up` must leave dead."""
    identity = {"client": t.ask("open_session")["client"], "seq": 1}
    first, since = t.ask("mkdir", "/idle", **identity), time.monotonic()
    nodes = lambda: json.loads(t.program.run("status", "--json").stdout)["nodes"]
    victim = next(node for node in nodes() if "leader" in node["roles"] and node["pid"])
    os.kill(victim["pid"], signal.SIGKILL)
    time.sleep(since + 60 - time.monotonic())
    t.ask("mkdir", "/idle", **identity, gives=first)
    t.holds(not next(node["up"] for node in nodes() if node["name"] == victim["name"]), "`up` restarted a node unasked")


def run(binary):
    with tempfile.TemporaryDirectory() as folder:
        up = bring_up(binary, folder, "--shards", "2", "--lanes", "2", "--tls")
        try:
            t = Trial(Program(binary, f"{folder}/cluster.toml"))
            for part in (odd_input, pages, leases_and_quotas, guards, records, identities, credentials, feed, backups, deepest_rename, like_linux):
                part(t)
            nodes = commands(t)
            before = t.ask("stat", "/v/f")
            up.send_signal(signal.SIGINT)
            t.holds(up.wait() == 0, "`up` failed on SIGINT")
            when_stopped(t, nodes)
            up = bring_up(binary, folder)
            t.ask("stat", "/v/f", gives=before)
            t.ask("stat", "/v/late", "not_found")
            when_idle(t)
            t.pipe.communicate()
        finally:
            up.terminate()
            up.wait()
    return t.report("interface")
