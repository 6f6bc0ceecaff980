"""A cluster on this machine whose processes, disks and links the check can break."""

import collections
import contextlib
import itertools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import tempfile
import time
from dataclasses import replace
from pathlib import Path

from firewall import Firewall
from hooks import Hooks
from program import Program

# A node's packets are told from another's by the user and the group that it runs as, which have the same number.
FIRST_UID = 61000
OWN_HOSTS_PORT = 7600
# What a node may be given at each start. `session_ttl_s` must be ignored.
MIXED_SETTINGS = {
    "patience_ms": [20, 50, 100, 200, 400], "messages_per_second": [2000, 20_000, 100_000],
    "quantum_us": [100, 1000, 20_000], "trim_slack_s": [1, 2, 5], "lanes": [1, 2, 3, 5],
    "memory_limit_mib": [512, 900, 4096], "journal_floor_kib": [64, 512, 8192], "feed_mib": [64, 256],
    "session_ttl_s": [1, 5, 90, 10_000], "short_path": ["true", "false"],
}


def wait_for(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return result


def ip(*commands):
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def prepare_network():
    """In a network namespace of our own, makes room for rules ahead of loopback's routes."""
    ip("link set lo up", "rule add pref 100 lookup local", "rule del pref 0")


def bring_up(binary, folder, *layout):
    with tempfile.TemporaryFile("w+") as errors:
        up = subprocess.Popen([binary, "up", "--dir", folder, *layout], stdout=subprocess.PIPE, stderr=errors, text=True)
        if not any(line.startswith("ready") for line in up.stdout):
            errors.seek(0)
            raise RuntimeError(f"`gridlog up --dir {folder}` ended without being ready: {errors.read()}")
    return up


def spares_open(pid):
    """The spare images that a process has open, as a compaction has the one that it is writing."""
    paths = set()
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            paths.add(descriptor.readlink())
    return {path for path in paths if path.match("spare-[ip]*")}


def freeze_overwriting(pids, folder, seconds):
    """Freezes a replica while it writes an image over an earlier one, and gives its pid, or None."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        earlier = set(folder.resolve().glob("*/*/spare-*")).difference(*map(spares_open, pids))
        for pid in random.choices(pids, k=50):
            if spares_open(pid) & earlier:
                os.kill(pid, signal.SIGSTOP)
                time.sleep(0.01)
                if spares_open(pid) & earlier:
                    return pid
                os.kill(pid, signal.SIGCONT)
            time.sleep(0.002)


class Cluster:
    def __init__(self, binary, folder, layout, can_cut, own_disks=None, settings=None, own_hosts=False, hooked=False):
        """`settings` gives the values from which each start of a node draws its own. `own_disks` is a class of disks.py."""
        self.layout, self.disks, self.firewall, self.diverged = layout, {}, Firewall(), set()
        self.settings, self.peaks, self.roles, self.counters = settings, [], {}, {}
        self.folder, self.can_cut, self.own_disks = Path(folder), can_cut, own_disks
        self.program = Program(binary, str(self.folder / "cluster.toml"))
        self.binaries = [binary]  # Each start of a node draws its program from these.
        self.processes, self.uids, self.rules, self.node_args = {}, {}, [], ["--log", "info,gridlog_replica=debug"]
        self.own_addresses = (f"127.0.0.{2 + n // 2}:{OWN_HOSTS_PORT + n}" for n in itertools.count()) if own_hosts else None
        if own_hosts:
            self.lay_out_on_hosts(layout)
        up = bring_up(binary, folder, *([] if own_hosts else layout))
        self.look()
        self.first_nodes = set(self.nodes)
        up.terminate()
        up.wait()
        self.forget(self.nodes)  # From now on they may run as other users, who could not open those files.
        self.hooks = Hooks(self.folder) if hooked else None
        self.share_authority()
        # Trim and compact within seconds, so that nodes come back to a log that has moved on.
        config = Path(self.program.config)
        config.write_text(config.read_text().replace("trim_slack_s = 20", "trim_slack_s = 1\njournal_floor_kib = 512"))
        for name in self.nodes:
            self.keep_image(name)
            self.start(name)

    def lay_out_on_hosts(self, layout):
        """Gives each node a loopback address of its own, since hedging and the like work only between hosts."""
        self.folder.mkdir()
        hosts, config = self.folder / "hosts", Path(self.program.config)
        hosts.write_text("127.0.0.1 zone\n" + "127.0.0.2 zone sidecar\n" * ("--sidecars" in layout))
        self.program.run("init", "--hosts", hosts, "-o", config, *layout).check_returncode()
        # A node has two addresses. Ports stay distinct, since links are cut by port.
        config.write_text(re.sub(r"127\.0\.0\.\d:\d+", lambda _: next(self.own_addresses), config.read_text()))
        for name in re.findall(r'name = "(acceptor.*)"', config.read_text()):
            self.program.run("format", "--name", name, "--data", self.folder / name).check_returncode()

    def places_for(self, count):
        """Flags that give new nodes hosts of their own, if the others have such. One host may not hold every copy of a write."""
        pairs = itertools.islice(self.own_addresses or [], 0, 2 * count, 2)
        return [flag for address in pairs for flag in ("--address", address)]

    def share_authority(self):
        """Nodes run as other users, who must reach their own folders and read what is common to all."""
        for path in [self.folder, *self.folder.glob("certs")]:
            path.chmod(0o755)
        for path in [Path(self.program.config), *self.folder.glob("certs/ca.pem")]:
            path.chmod(0o644)

    def look(self):
        answer = self.program.run("status", "--json")
        if not answer.stdout and hasattr(self, "nodes"):
            self.nodes = {name: node | {"up": False} for name, node in self.nodes.items()}
            return self.nodes
        self.status = json.loads(answer.stdout)
        self.nodes = {node["name"]: node for node in self.status["nodes"]}
        self.roles |= {name: node["roles"] for name, node in self.nodes.items()}
        self.diverged |= {name for name, node in self.nodes.items() if (node.get("replica") or {}).get("diverged")}
        for node in self.nodes.values():
            planned = (self.status.get("planner") or {}).get("counts", {}) if node["leading"] else {}
            for counter, value in ((node.get("counts") or {}) | planned).items():
                self.counters[counter, node["pid"]] = max(value, self.counters.get((counter, node["pid"]), 0))
        return self.nodes

    def counts(self):
        """The least that each counter has counted, over every process that has been seen."""
        totals = collections.Counter()
        for (counter, _), value in self.counters.items():
            totals[counter] += value
        totals["slots_on_the_short_path"] = totals["slots_chosen"] - totals["slots_relayed"]
        return totals

    def named(self, role):
        return [name for name, node in self.nodes.items() if role in node["roles"]]

    def is_whole(self):
        return all(node["up"] and not node["waiting"] and node["epoch"] == self.status["epoch"]
                   for node in self.look().values()) and self.status["leader"]

    def wait_until_whole(self, seconds):
        """Whole, and every replica's disk has what it had applied: only then may a disk go bad."""
        if not wait_for(self.is_whole, seconds):
            return False
        applied = {name: self.nodes[name]["replica"]["applied"] for name in self.named("replica")}
        durable = lambda name: (self.nodes.get(name, {}).get("replica") or {}).get("durable", 0)
        return wait_for(lambda: self.is_whole() and all(durable(n) >= applied[n] for n in applied), seconds)

    def start(self, name, is_untouched=False):
        """Whatever the check has done to the node's folder is flushed first, or a power cut would undo it."""
        data, certs = self.folder / name, self.folder / "certs"
        data.mkdir(exist_ok=True)
        if self.own_disks and name not in self.disks and {"acceptor", "replica"} & set(self.roles[name]):
            self.disks[name] = self.own_disks(data)
            self.roll_back(name)
        if certs.exists() and not (certs / f"{name}.pem").exists():
            self.program.run("certs", "node", name)
        uid = self.uids.setdefault(name, FIRST_UID + len(self.uids)) if self.can_cut else None
        if not is_untouched:
            self.hand_over(name, data)
            if name in self.disks:
                self.disks[name].flush()
        self.processes[name] = self.launch(name, data, uid)

    def hand_over(self, name, data):
        if self.can_cut:
            for path in [data, *data.rglob("*")]:
                os.chown(path, self.uids[name], -1)
            self.hand_over_key(name)

    def hand_over_key(self, name):
        for path in self.folder.glob(f"certs/{name}.pem"):
            os.chown(path, self.uids[name], -1)

    def launch(self, name, data, group, *args, wrapper=()):
        """Starts a process of the node, which may be a second one. A `wrapper` is run as root, and becomes the node's user itself."""
        uid = None if wrapper else self.uids.get(name)
        with open(self.folder / f"{data.name}.log", "a") as log:
            return self.configured(name, log).spawn("node", "--name", name, "--data", data, *self.node_args, *args,
                                                    stdin=subprocess.DEVNULL, stdout=log, stderr=log, user=uid, group=group, wrapper=wrapper,
                                                    env=self.hooks and self.hooks.environment(name))

    def last_words(self, name):
        return " ".join((self.folder / f"{name}.log").read_text().splitlines()[-2:])[-400:]

    def is_frozen(self, name):
        threads = Path(f"/proc/{self.processes[name].pid}/task").glob("*/stat")
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            return all(thread.read_text().rsplit(")", 1)[1].split()[0] == "T" for thread in threads)

    @contextlib.contextmanager
    def drawing_from(self, settings):
        usual, self.settings = self.settings, (self.settings or {}) | settings
        try:
            yield
        finally:
            self.settings = usual

    @contextlib.contextmanager
    def with_flags(self, flags):
        """For the nodes that start meanwhile."""
        usual, self.node_args = self.node_args, self.node_args + flags
        try:
            yield
        finally:
            self.node_args = usual

    def configured(self, name, log):
        """The program, with a configuration of the node's own if there are settings to draw."""
        program = replace(self.program, binary=random.choice(self.binaries))
        if not self.settings:
            return program
        drawn = {key: random.choice(values) for key, values in self.settings.items()}
        print(f"starting with {drawn}", file=log, flush=True)
        text = re.sub(rf"^({'|'.join(drawn)}) = .*\n", "", Path(self.program.config).read_text(), flags=re.M)
        own = self.folder / f"{name}.toml"
        own.write_text(text.replace("\n[settings]\n", "\n[settings]\n" + "".join(f"{k} = {v}\n" for k, v in drawn.items())))
        return replace(program, config=str(own))

    def keep_peak(self, name):
        """Keeps the most memory in which the node's present process has been resident."""
        with contextlib.suppress(FileNotFoundError):
            if peak := re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{self.processes[name].pid}/status").read_text()):
                self.peaks.append({"name": name, "roles": self.roles[name], "mib": int(peak[1]) // 1024})

    def start_newcomers(self):
        for name in self.look().keys() - self.uids.keys() - self.processes.keys():
            self.start(name)

    def send(self, names, number):
        for name in names:
            self.processes[name].send_signal(number)

    def kill(self, names, number=signal.SIGKILL):
        for name in names:
            self.keep_peak(name)
        self.send(names, number)
        for name in names:
            self.processes.pop(name).wait()

    def resume_record(self, name):
        cluster = int(re.search(r'^cluster = "(\w+)"', (self.folder / "cluster.toml").read_text(), re.M)[1], 16)
        return Path(f"/dev/shm/gridlog-{cluster}-{self.nodes[name]['id']}")

    def forget(self, names):
        """Removes what these nodes' processes have left in the machine's memory, as a reboot does."""
        for name in names:
            self.resume_record(name).unlink(missing_ok=True)

    def close(self):
        self.kill(list(self.processes))

    def keep_image(self, name):
        image = self.folder / f"{name}.image"
        shutil.rmtree(image, ignore_errors=True)
        shutil.copytree(self.folder / name, image)

    def wipe(self, name):
        for path in (self.folder / name).iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()

    def roll_back(self, name):
        self.wipe(name)
        if (image := self.folder / f"{name}.image").exists():
            shutil.copytree(image, self.folder / name, dirs_exist_ok=True)

    def damage(self, name):
        """Flips a byte of, cuts short or deletes one file of votes or of a checkpoint."""
        files = [p for p in (self.folder / name).glob("*/*") if p.stat().st_size and "spare" not in p.name]
        if not files:
            return
        path = random.choice(files)
        data = bytearray(path.read_bytes())
        at = random.randrange(len(data.rstrip(b"\0")) or 1)
        data[at] ^= 0x40
        random.choice([lambda: path.write_bytes(data), lambda: path.write_bytes(data[:at]), path.unlink])()

    def compactions(self):
        return sum(log.read_text().count(" compacted ") for log in self.folder.glob("*.log"))

    def port(self, name):
        return self.nodes[name]["address"].rsplit(":", 1)[1]

    def cut(self, senders, receivers):
        """Drops what `senders` send to the ports of `receivers`. The sender None is the clients."""
        uids = [self.uids[name] if name else os.getuid() for name in senders]
        rules = [f"pref 10 uidrange {uid}-{uid} dport {self.port(name)} blackhole" for uid in uids for name in receivers]
        ip(*(f"rule add {rule}" for rule in rules))
        self.rules += rules

    def heal(self):
        if self.rules:
            ip(*(f"rule del {rule}" for rule in self.rules))
        self.rules = []
