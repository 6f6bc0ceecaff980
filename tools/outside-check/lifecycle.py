"""Tries what the documents say of a cluster's life: formatting, resuming, importing and upgrading."""

import contextlib
import json
import re
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path

from cluster import Cluster, bring_up, wait_for
from faults import RECOVERY_SECONDS
from interface import Expectations
from program import Pipe, Program

IDENTITY_VERSION_OFFSET = 24
HOSTS = ["127.0.0.81", "127.0.0.82", "127.0.0.83"]
PORTS_PER_CLUSTER = 40


def free_ports(first):
    """The first of a free range, below the ports that the kernel or `gridlog up` picks."""
    for base in range(first, first + 1000, PORTS_PER_CLUSTER):
        with contextlib.suppress(OSError):
            for port in range(base, base + PORTS_PER_CLUSTER):
                socket.create_server(("", port)).close()
            return str(base)
    raise RuntimeError(f"no free ports from {first}")


def ask(program, op, patience=RECOVERY_SECONDS, **fields):
    with contextlib.closing(Pipe(program, None, patience)) as pipe:
        return pipe.exchange({"op": op, **fields})


def run_plain(binary, *args):
    return subprocess.run([binary, *map(str, args)], capture_output=True, text=True, timeout=120)


@contextlib.contextmanager
def running(binary, folder, *layout):
    up = bring_up(binary, folder, *layout)
    try:
        yield Program(binary, f"{folder}/cluster.toml")
    finally:
        up.terminate()
        up.wait()


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def resumes_on_its_ports(t, folder):
    """So does a restored cluster, which keeps the settings in the log."""
    with running(t.binary, folder / "first", "--base-port", free_ports(11_000), "--lanes", "1") as program:
        made = ask(program, "mkdir", path="/v")
        for value, is_allowed in [("0s", False), ("25h", False), ("soon", False), ("24h", True), ("5m", True)]:
            said = program.run("settings", "set", "session-ttl", value)
            t.holds((said.returncode == 0) == is_allowed, f"a TTL of {value}: {said}")
        program.run("backup", "--to", folder / "backup")
    run_plain(t.binary, "restore", "--from", folder / "backup", "--dir", folder / "restored", "--generation", "1", "--base-port", free_ports(12_001))
    for name in ("first", "first", "restored", "restored"):
        with running(t.binary, folder / name) as program:
            t.holds(ask(program, "stat", path="/v").get("id") == made["id"], f"{name} lost /v")
            t.holds(re.search(r"session-ttl +5m ", program.run("settings").stdout), f"{name} lost its TTL")


def machines_are_named(t, folder):
    with running(t.binary, folder / "kv", "--machine", "kv", "--lanes", "1") as program:
        t.holds(program.run("kv", "put", "key", "value").returncode == 0, "kv put failed")
        wrong = Program(t.binary, f"{folder}/wrong.toml")
        Path(wrong.config).write_text(Path(program.config).read_text().replace('machine = "kv"', 'machine = "metadata"'))
        said = wrong.run("mkdir", "/v", "--timeout", 3)
        t.holds(said.returncode != 0 and "kv@" in said.stderr, f"a client of another machine got {said}")
        program.run("backup", "--to", folder / "backup")
    for name in ("replica-0-0", "acceptor-0-0"):
        before = contents(folder / "kv" / name)
        said = wrong.run("node", "--name", name, "--data", folder / "kv" / name, timeout=30)
        t.holds(said.returncode != 0 and "kv@" in said.stderr and "metadata@" in said.stderr, f"{name} as another machine: {said}")
        t.holds(contents(folder / "kv" / name) == before, f"another machine changed the folder of {name}")
    said = run_plain(t.binary, "restore", "--from", folder / "backup", "--dir", folder / "new", "--generation", "1", "--machine", "metadata")
    t.holds(said.returncode != 0 and not (folder / "new").exists(), f"a restore as another machine: {said}")


def imports_are_truthful(t, folder):
    tree, listing = folder / "tree", folder / "tree.list"
    (tree / "private").mkdir(0o700, parents=True)
    names = ["a\nf 1 644 0 1 forged", "private", "z"]
    for name in (names[0], names[2]):
        (tree / name).touch()
    (tree / "link").symlink_to("z")
    find = lambda end: listing.write_bytes(subprocess.check_output(["find", tree, "-printf", f"%y %s %m %U %T@ %P{end}"]))
    with running(t.binary, folder / "cluster", "--lanes", "1") as program:
        find(r"\n")
        t.holds(program.run("import", listing, "--into", "/lines").returncode != 0, "a listing with newlines was taken")
        find(r"\0")
        for volume, flags, status in [("/strict", [], 1), ("/strict", [], 1), ("/lenient", ["--allow-dropped"], 0)]:
            said = program.run("import", listing, "--into", volume, *flags)
            t.holds(said.returncode == status and "link" in said.stderr, f"an import that drops a link: {said}")
            entries = ask(program, "list", path=volume).get("entries", [])
            t.holds([e["name"] for e in entries] == names and entries[1]["mode"] == 0o700, f"{volume} has {entries}")
        t.holds(len(program.run("ls", "/strict").stdout.splitlines()) == len(names), "a name forged a line of `ls`")
        listing.write_bytes(listing.read_bytes()[:-2])
        t.holds(program.run("import", listing, "--into", "/cut", "--allow-dropped").returncode != 0, "a cut listing was taken")


def closed_sessions_are_freed(t, folder):
    """A tenant fills its share of a small table but for one entry, which its commands then use in turn."""
    layout, settings = ["--lanes", "4", "--tls"], {"memory_limit_mib": [16]}
    with contextlib.closing(Cluster(t.binary, folder / "cluster", layout, can_cut=False, settings=settings)) as cluster:
        t.holds(cluster.wait_until_whole(RECOVERY_SECONDS), "not whole")
        cluster.program.run("certs", "client", "shop", "--volume", "v")
        shop = cluster.program.of_tenant("shop")
        with contextlib.closing(Pipe(shop, None, RECOVERY_SECONDS)) as holder, contextlib.closing(Pipe(shop, None, 2)) as hoarder:
            holder.exchange({"op": "mkdir", "path": "/v"})
            answers = (hoarder.exchange({"op": "open_session"}) for _ in range(5000))
            refusal = next((answer for answer in answers if not answer["ok"]), {})
            t.holds(refusal.get("error") == "overloaded" and "sessions" in refusal["message"], f"beyond its share: {refusal}")
            t.holds(ask(cluster.program, "mkdir", path="/other")["ok"], "one tenant's sessions stopped another")
            t.holds(holder.exchange({"op": "create", "path": "/v/f"})["ok"], "an open session was taken away")
        for n in range(20):
            said = shop.run("create", f"/v/{n}")
            t.holds(said.returncode == 0, f"command {n} found no session: {said}")


class Hosts:
    """Three machines, as three loopback addresses."""

    def __init__(self, binary, folder):
        self.folder, self.program, self.processes = folder, Program(binary, f"{folder}/cluster.toml"), {}
        (folder / "hosts").write_text("\n".join(HOSTS))
        run_plain(binary, "init", "--hosts", folder / "hosts", "-o", self.program.config, "--lanes", 1,
                  "--base-port", free_ports(13_000)).check_returncode()

    def start(self, host, *flags):
        self.processes[host] = self.program.spawn("host", "--host", host, "--data", self.folder / host, *flags,
                                                  stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        return self.processes[host]

    def stop(self, hosts):
        for host in hosts:
            self.processes[host].terminate()
        for host in hosts:
            self.processes.pop(host).wait()

    def close(self):
        self.stop(list(self.processes))

    def nodes(self):
        return json.loads(self.program.run("status", "--json").stdout)["nodes"]


def a_host_formats_once(t, hosts):
    for host in HOSTS:
        hosts.start(host, "--format")
    made = ask(hosts.program, "mkdir", path="/v")
    hosts.stop(HOSTS[:1])
    shutil.rmtree(hosts.folder / HOSTS[0])
    again = hosts.start(HOSTS[0], "--format")
    t.holds(wait_for(again.poll, RECOVERY_SECONDS), "a wiped host of a live cluster was formatted")
    hosts.stop(HOSTS[:1])
    hosts.start(HOSTS[0])
    t.holds(wait_for(lambda: all(n["up"] and not n["waiting"] for n in hosts.nodes()), RECOVERY_SECONDS), "the host did not catch up")
    t.holds(ask(hosts.program, "stat", path="/v").get("id") == made["id"], "a wiped host lost /v")
    t.holds(hosts.program.run("verify").returncode == 0, "verify failed after a host was wiped")


def a_new_log_is_noticed(t, hosts):
    """Every acceptor is lost, and two are formatted unseen. The replica that is left must answer nothing."""
    hosts.close()
    for path in [hosts.folder / HOSTS[0], hosts.folder / HOSTS[1], *(hosts.folder / HOSTS[2]).glob("acceptor*/")]:
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    for host in HOSTS[:2]:
        hosts.start(host, "--format")
    wait_for(lambda: sum(n["up"] and "acceptor" in n["roles"] for n in hosts.nodes()) == 2, RECOVERY_SECONDS)
    hosts.start(HOSTS[2])
    t.holds(ask(hosts.program, "mkdir", path="/w")["ok"], "the new log does not serve")
    for _ in range(30):
        page = ask(hosts.program, "list", path="/")
        t.holds([entry["name"] for entry in page.get("entries", [])] == ["w"], f"the new log's / is {page}")
    t.holds(wait_for(lambda: "OF ANOTHER LOG" in hosts.program.run("status").stdout, RECOVERY_SECONDS), "status does not say so")
    t.holds(hosts.program.run("verify", "--timeout", 5).returncode != 0, "verify passed with a replica of another log")


def second_formats(t, folder):
    with contextlib.closing(Hosts(t.binary, folder)) as hosts:
        a_host_formats_once(t, hosts)
        a_new_log_is_noticed(t, hosts)


def old_folders_are_refused(t, folder, old_binary):
    with running(old_binary, folder, "--lanes", "1") as old:
        ask(old, "mkdir", path="/v")
        talks = Program(t.binary, old.config).run("stat", "/v", "--timeout", 3).returncode == 0
        if " 0.4." in old.run("--version").stdout:
            t.holds(talks, "this release's client cannot use a cluster of the last release")
        else:
            t.holds(not talks, "two wire versions talked")
    if (folder / "proxy-0/identity").read_bytes()[IDENTITY_VERSION_OFFSET] >= 3:
        return  # The layout `upgrade-in-place` takes such folders over.
    for name in ("replica-0-0", "acceptor-0-0"):
        before = contents(folder / name)
        said = Program(t.binary, old.config).run("node", "--name", name, "--data", folder / name, timeout=30)
        t.holds(said.returncode != 0 and contents(folder / name) == before, f"the old folder of {name}: {said}")


def run(binary, old_binary):
    t = Expectations(binary)
    for part in (resumes_on_its_ports, machines_are_named, imports_are_truthful, closed_sessions_are_freed, second_formats):
        with tempfile.TemporaryDirectory() as folder:
            part(t, Path(folder))
    if old_binary:
        with tempfile.TemporaryDirectory() as folder:
            old_folders_are_refused(t, Path(folder), old_binary)
    return t.report("lifecycle")
