"""Clusters of real processes: `Launched` by `gridlog up`, or laid out on `Hosts`."""

import contextlib
import glob
import json
import os
import re
import shutil
import signal
import subprocess
import time
import tomllib

from .case import need, say, shell, short, wait_for, within
from .programs import Programs, end, site

# Layouts with one node of each role: ONE_OF_EACH throughout, and SMALL in all but the acceptors
# and replicas.
SMALL = "--batchers 1 --unbatchers 0 --proxies 1 --leaders 1".split()
ONE_OF_EACH = SMALL + "--grid 1x1 --replicas 1 --lanes 1".split()
THREE_HOSTS = ["127.0.1.1", "127.0.1.2", "127.0.1.3"]
A_HOST_FOR_EACH_NODE = [f"127.0.1.{number}" for number in range(1, 61)]


def tune(config, **settings):
    """Edits the `[settings]` of a configuration file. None removes a setting."""
    text = open(config).read()
    need("\n[settings]\n" in text, "the configuration has no [settings]")
    for name, value in settings.items():
        text = re.sub(rf"(?m)^{name} =.*\n", "", text)
        if value is not None:
            text = text.replace("\n[settings]\n", f"\n[settings]\n{name} = {value}\n")
    with open(config, "w") as file:
        file.write(text)


class Client:
    """One `gridlog pipe`, whose connection and session last. Calling it sends one request."""

    def __init__(self, process):
        self.process = process

    def __call__(self, op, **fields):
        self.send(op, **fields)
        return self.receive()

    def send(self, op, **fields):
        print(json.dumps({"op": op, **fields}), file=self.process.stdin, flush=True)

    def receive(self):
        return json.loads(need(self.process.stdout.readline(), "`gridlog pipe` has ended"))

    def must(self, op, **fields):
        answer = self(op, **fields)
        need(answer["ok"], f"{op} {str(fields)[:100]} gave {answer}")
        return answer

    def rename(self, source, target):
        return self("rename", **{"from": source, "to": target})

    def mkdirs(self, path):
        names = path.split("/")
        for depth in range(2, len(names) + 1):
            answer = self("mkdir", path="/".join(names[:depth]))
            need(answer["ok"] or answer["error"] == "exists", f"mkdir gave {answer}")


class Cluster(Programs):
    """What can be done with any cluster. A `with` block ends its processes and frees its disks."""

    def __init__(self, name=None):
        super().__init__()
        self.dir = site.path(name) if name else self.path("cluster")
        self.config = f"{self.dir}/cluster.toml"
        self.env["GRIDLOG_CONFIG"] = self.config
        self.running, self.mounts = {}, []
        # For each node, by name: its entry in the configuration, its address without the port, its
        # folder, and any further flags that it is started with.
        self.members, self.host, self.folders, self.flags = {}, {}, {}, {}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.started:
            end(process)
        for mount in reversed(self.mounts):
            subprocess.run(["umount", "--lazy", mount])

    def read_members(self):
        for node in tomllib.load(open(self.config, "rb"))["node"]:
            name = node["name"]
            self.members[name], self.host[name] = node, node["address"].rsplit(":", 1)[0]
            self.folders[name] = f"{self.dir}/{name}"

    def named(self, prefix):
        """The first members whose names begin so."""
        return [name for name in self.members if name.startswith(prefix)]

    def salvage(self, *without):
        """The command that copies all the replicas but these. The others must be running."""
        replicas = [it for name, it in self.members.items() if "replica" in it["roles"] and name not in without]
        command = ["backup", "--from-replicas", "--replicas", ",".join(it["address"] for it in replicas)]
        return command + (["--without", ",".join(without)] if without else [])

    def tune(self, **settings):
        tune(self.config, **settings)

    # Nodes that the case starts and stops one by one.

    def start(self, *names, folder=None, flags=(), env=None, after_reboot=True):
        """Starts nodes, and returns the last one's process.

        After a reboot an acceptor does not find what its last process left in the machine's memory.
        """
        for name in names:
            if after_reboot:
                self.forget_resume_record(name)
            data = folder or self.folders.setdefault(name, f"{self.dir}/{name}")
            command = ["node", "--name", name, "--data", data, *self.flags.get(name, []), *flags]
            with open(f"{self.dir}/{name}.log", "a") as log:
                self.running[name] = self.spawn(*command, env=env, stdout=log, stderr=log)
        return self.started[-1]

    def forget_resume_record(self, name):
        # Some cases start nodes with a file that is missing or spoilt.
        with contextlib.suppress(OSError, ValueError, KeyError):
            config = tomllib.loads(open(self.config).read())
            prefix = f"/dev/shm/gridlog-{int(config['cluster'], 16)}-"
            first = {node["name"]: f"{prefix}{node['id']}" for node in config["node"]}
            added = set(glob.glob(f"{prefix}*")) - set(first.values())
            for record in [first[name]] if name in first else added:
                os.remove(record)

    def send_signal(self, number, *names):
        for name in names:
            self.running[name].send_signal(number)

    def stop(self, *names, how=signal.SIGTERM):
        """Signals all these nodes at once, and waits until they have ended."""
        names = [name for name in names if name in self.running]
        self.send_signal(how, *names)
        for name in names:
            self.running.pop(name).wait(30)

    def kill(self, *names):
        self.stop(*names, how=signal.SIGKILL)

    def is_running(self, name):
        return name in self.running and self.running[name].poll() is None

    def log(self, name):
        return open(f"{self.dir}/{name}.log", errors="replace").read()

    def last_words(self, name):
        return self.log(name).strip().rpartition("\n")[2]

    # Their disks.

    def checkpoints(self, name):
        """The folder in which a replica keeps its checkpoint and its journal."""
        return f"{self.folders[name]}/replica"

    def empty(self, name):
        for entry in glob.glob(f"{self.folders[name]}/*"):
            shutil.rmtree(entry) if os.path.isdir(entry) else os.remove(entry)

    def mount(self, folder, *source):
        os.makedirs(folder, exist_ok=True)
        shell("mount", *source, folder)
        self.mounts.append(folder)

    def small_disk(self, folder, mib):
        """Puts a folder, with all that it holds, on a disk of its own in memory."""
        os.makedirs(folder, exist_ok=True)
        os.rename(folder, f"{folder}.before")
        self.mount(folder, "-t", "tmpfs", "-o", f"size={mib}m", "tmpfs")
        shutil.copytree(f"{folder}.before", folder, dirs_exist_ok=True)
        shutil.rmtree(f"{folder}.before")

    # What the cluster says of itself.

    def status(self):
        return json.loads(self.attempt("status", "--json").stdout or "{}")

    def nodes(self):
        """Each member's status, by name."""
        return {node["name"]: node for node in self.status().get("nodes", [])}

    def node(self, name):
        return self.nodes().get(name, {})

    def part(self, name, role):
        """What a node's status says of one of its roles."""
        return self.node(name).get(role) or {}

    def planner(self):
        return self.status().get("planner") or {}

    def leader(self):
        return wait_for(10, lambda: self.status().get("leader"), "there is no leader")

    def health(self):
        """The exit status of `gridlog health`, and the kinds of trouble that it names."""
        done = self.attempt("health", "--json")
        return done.returncode, sorted({it["kind"] for it in json.loads(done.stdout)["troubles"]})

    def is_well(self):
        return self.attempt("health").returncode == 0

    def is_whole(self):
        """Whether there is a leader, and every node is up and waits for nothing."""
        status = self.status()
        return status.get("leader") and all(it["up"] and not it["waiting"] for it in status["nodes"])

    def is_voter(self, name):
        return self.part(name, "acceptor").get("standing") == "voter"

    def has_diverged(self, name):
        return self.part(name, "replica").get("diverged")

    def full_acceptors(self):
        return [name for name, it in self.nodes().items() if "its disk is full" in json.dumps(it)]

    def serve(self, *names, seconds=30):
        """Waits until all these replicas serve, and returns whether they do."""

        def are_serving():
            nodes = self.nodes()
            return all((nodes.get(name, {}).get("replica") or {}).get("serving") for name in names)

        return within(seconds, are_serving)

    def wait_until_up(self, *names):
        wait_for(30, lambda: all(self.node(name).get("up") for name in names), "some node did not start")

    def wait_until_saved(self, *replicas):
        """Waits until all these replicas have saved the last slot that any of them has applied."""

        def slots(field):
            return [self.part(name, "replica").get(field, 0) for name in replicas]

        goal = max(slots("applied"))
        wait_for(30, lambda: min(slots("durable")) >= goal, "some replica saves nothing")

    def shard_of(self, volume):
        """The shard that holds a volume that is not split."""
        titles, *rows = [line.split() for line in self.run("volume", "list").splitlines()]
        column = next(n for n, title in enumerate(titles) if title.startswith("SHARD"))
        return next(int(row[column]) for row in rows if row[0].lstrip("/") == volume.lstrip("/"))

    def shard_sizes(self):
        return [" ".join(row.split()[4:6]) for row in self.run("shard", "list").splitlines()[1:]]

    def show(self):
        say(self.attempt("status").stdout)

    # Requests.

    def client(self, *options, timeout=10, **more):
        streams = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        return Client(self.spawn(*options, "pipe", "--timeout", timeout, **streams, **more))

    def once(self, op, timeout=3, group=None, **fields):
        """One request from a new client, which may fail to find the cluster."""
        line = json.dumps({"op": op, **fields}) + "\n"
        done = self.attempt("pipe", "--timeout", timeout, input=line, seconds=timeout + 20, group=group)
        return json.loads(done.stdout or "null") or {"ok": False, "error": short(done.stderr)}

    def ask(self, op, **fields):
        """One request from a new client, which must find the cluster."""
        return json.loads(self.run("pipe", input=json.dumps({"op": op, **fields}) + "\n"))

    def gateway(self, listen="127.0.0.1:0", **more):
        """Starts a gateway, and returns its address and its process."""
        process = self.spawn("gateway", "--listen", listen, stdout=subprocess.PIPE, **more)
        line = process.stdout.readline()
        need(line.startswith("ready"), "the gateway did not start")
        return line.split()[1], process

    def position(self, path):
        """Opens a watch, which makes the cluster record changes, and returns where it began."""
        said = self.attempt("watch", path, "--count", "0").stderr
        return int(re.search(r"after position (\d+)", said)[1])

    def put(self, volume, shard):
        """Moves a volume to this shard, unless it is there."""
        if self.shard_of(volume) != shard:
            self.run("volume", "move", volume, shard)

    def fill(self, volume, files, prefix="file"):
        """Imports this many files into a volume."""
        names = (f"{prefix}-{n:08}-{n * 2654435761 % 2**32:08x}" for n in range(files))
        entries = "".join(f"f {n} 644 0 1700000000 {name}\0" for n, name in enumerate(names))
        self.run("import", "-", "--into", volume, input="d 0 755 0 0 \0" + entries)

    def load(self, paths, must=True):
        """Imports these paths. A directory's ends with a slash. Returns whether all went in."""
        done = self.attempt("import", "-", input="".join(path + "\0" for path in paths))
        need(done.returncode == 0 or not must, f"an import failed: {short(done.stderr)}")
        return done.returncode == 0

    def spread(self, directory, partitions):
        """Gives a directory this many more partitions, or as many as it may have.

        The planner does the same to a large or busy one.
        """
        for number in range(partitions):
            if self.attempt("split", directory, "--at", f"{number:04}").returncode != 0:
                need(number >= 50, f"only {number} splits succeeded")
                return

    def checkpoint(self, *names):
        """Writes to the volume /churn until each of these replicas has made two more checkpoints."""

        def counts():
            return [self.node(name)["counts"]["compactions"] for name in names]

        goals = [count + 2 for count in counts()]
        for _ in range(60):
            self.fill("/churn", 2000)
            time.sleep(0.3)
            if all(count >= goal for count, goal in zip(counts(), goals)):
                return
        need(False, "the replicas made no checkpoint")


class Launched(Cluster):
    """A cluster that `gridlog up` runs. `name` is its folder in `site`, which may hold it already."""

    def __init__(self, *layout, name=None, settings=None, chooses_ports=False, in_memory=False):
        super().__init__(name)
        if in_memory:
            self.small_disk(self.dir, 4096)
        is_placed = chooses_ports or os.path.exists(self.config)
        self.up(*layout, *([] if is_placed else ["--base-port", site.ports()]))
        self.read_members()
        if settings:
            self.down()
            self.tune(**settings)
            self.up()

    def __exit__(self, *_):
        self.down()
        super().__exit__()

    def up(self, *flags):
        with open(self.path("up.log"), "w") as log:
            self.launcher = self.spawn("up", "--dir", self.dir, *flags, stdout=log, stderr=log)

        def is_ready():
            return re.search("^ready", self.said(), re.M)

        within(60, lambda: is_ready() or self.launcher.poll() is not None, pause=0.02)
        need(is_ready(), f"the cluster did not start: {short(self.said())}")

    def down(self):
        self.launcher.terminate()
        self.launcher.wait()

    def said(self):
        """The launcher's output."""
        return open(self.path("up.log")).read()

    def pid(self, name):
        return wait_for(10, lambda: self.node(name).get("pid"), f"{name} is not up")

    @contextlib.contextmanager
    def frozen(self, name):
        """Stops a node for a while, so that a case can speak in its name.

        A node keeps only the latest link from each ID. The real holder would call again, and so cut the case off.
        """
        pid = self.pid(name)
        os.kill(pid, signal.SIGSTOP)

        def has_stopped():
            return all("\nState:\tT" in open(it).read() for it in glob.glob(f"/proc/{pid}/task/*/status"))

        wait_for(10, has_stopped, f"{name} did not stop", pause=0.01)
        yield
        os.kill(pid, signal.SIGCONT)


class NodeByNode(Launched):
    """A cluster that `gridlog up` has made and stopped, whose nodes the case then runs itself."""

    def __init__(self, *layout, in_memory=False, **settings):
        super().__init__(*layout, in_memory=in_memory)
        self.down()
        self.tune(**settings)

    def start_all(self):
        self.start(*self.members)
        need(self.serve(*self.named("replica"), seconds=60), "the replicas do not serve")


class Hosts(Cluster):
    """A cluster that `gridlog init` lays out on addresses of this machine. Nothing runs at first.

    A node calls from its own address, and a client from 127.0.0.1. The nodes of a host have their
    folders in one folder, so that they can share a disk.
    """

    new_sessions = False

    def __init__(self, *layout, hosts=THREE_HOSTS, settings=None, in_memory=False):
        super().__init__()
        os.mkdir(self.dir)
        if in_memory:
            self.small_disk(self.dir, 4096)
        with open(self.path("hosts"), "w") as file:
            file.writelines(host + "\n" for host in hosts)
        self.run("init", "--hosts", file.name, "--output", self.config, *layout)
        self.tune(**settings or {})
        self.read_members()
        self.folders = {name: f"{self.dir}/{host}/{name}" for name, host in self.host.items()}

    def start(self, *names, flags=(), **more):
        # Some cases use addresses outside 127.0.0.0/8, though still on the loopback device.
        insecure = [] if "\n[tls]\n" in open(self.config).read() else ["--insecure"]
        return super().start(*names, flags=[*insecure, *flags], **more)

    def start_all(self, env=lambda name: None, ready=None):
        """Formats the acceptors, starts every node with its `env`, and waits until all is well."""
        for name, node in self.members.items():
            if "acceptor" in node["roles"]:
                self.run("format", "--name", name, "--data", self.folders[name])
        for name in self.members:
            self.start(name, env=env(name))
        wait_for(60, ready or self.is_well, "the cluster did not start")
