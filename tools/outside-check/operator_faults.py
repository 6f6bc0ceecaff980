"""What operators and other tenants do to a cluster under load, rightly or by mistake."""

import contextlib
import random
import re
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from cluster import wait_for
from faults import RECOVERY_SECONDS, Faults
from program import Pipe

SHORT_TTL_SECONDS = 2
# Enough to outlast the crash that `order` puts in the way.
IMPORTED_FILES = 500_000
NEWCOMER_SECONDS = 10


class OperatorFaults(Faults):
    greedy = None

    def set_ttl(self, seconds):
        since, order = self.recorder.now(), ("settings", "set", "session-ttl", f"{seconds}s")
        if not self.order(*order, crash=random.random() < 0.3):
            self.order(*order)
        self.recorder.note("ttl", since=since, seconds=seconds)
        if self.recovers("changing the TTL") and self.cluster.status["settings"]["session_ttl_ms"] != seconds * 1000:
            self.trouble(f"the TTL was set to {seconds} s, but status shows {self.cluster.status['settings']}")

    def change_ttl(self):
        """Sessions that are open keep their term, and new ones expire. Then every replica replays all that."""
        with self.clients.long_ttl:
            self.set_ttl(SHORT_TTL_SECONDS)
            time.sleep(3 * SHORT_TTL_SECONDS)
            self.set_ttl(random.choice([90, 300]))
        self.restart(self.cluster.named("replica"))

    def first_acceptors(self):
        """Only those that the configuration names can be formatted."""
        return [name for name in sum(self.cluster.status["grid"]["columns"], []) if name in self.cluster.first_nodes]

    def format_again(self):
        """A wiped acceptor is formatted while its peers serve, which must be refused."""
        cluster = self.cluster
        name = random.choice(self.first_acceptors())
        cluster.kill([name])
        cluster.wipe(name)
        said = cluster.program.run("format", "--name", name, "--data", cluster.folder / name)
        if said.returncode == 0:
            self.trouble(f"{name} was formatted a second time: {said.stdout}{said.stderr}")
        cluster.start(name)

    def format_unseen(self, name):
        """Formats with no network and no neighbouring folder, so that nothing can refuse it."""
        with tempfile.TemporaryDirectory() as folder:
            command = self.cluster.program.command("format", "--name", name, "--data", f"{folder}/{name}")
            subprocess.run(["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "-", *command], check=True, capture_output=True)
            self.cluster.wipe(name)
            shutil.copytree(f"{folder}/{name}", self.cluster.folder / name, dirs_exist_ok=True)

    def formatted_quorum(self):
        """As `forgetful_quorum`, but the disk claims that its acceptor has never voted."""
        if self.cluster.can_cut:
            self.forget_in(self.column_led_by(random.choice(self.first_acceptors())), self.format_unseen)

    def replace_acceptor(self):
        """Keeps one of the first acceptors for the faults above."""
        seated = sum(self.cluster.status["grid"]["columns"], [])
        kept = self.first_acceptors()[:1] if self.format_again in self.extras else []
        old = random.choice([name for name in seated if name not in kept])
        self.order("member", "replace", old, *self.cluster.places_for(1), crash=random.random() < 0.5)

    def race_orders(self):
        """A replica is replaced while its shard is drained. Either may fail, but a drained shard stays gone."""
        cluster, shard = self.cluster, random.choice(self.shards())
        if not (self.order("shard", "add") and self.recovers("adding a shard")):
            return
        replica = next(name for name in cluster.named("replica") if cluster.nodes[name]["shard"] == shard)
        commands = {}
        for args in random.sample([("shard", "drain", shard), ("member", "replace", replica)], 2):
            commands[args[0]] = cluster.program.spawn(*args, "--timeout", RECOVERY_SECONDS)
            time.sleep(random.uniform(0, 0.3))
        if random.random() < 0.5:  # The new replica is late, so that the drain overtakes the replacement.
            wait_for(lambda: commands["shard"].poll() is not None, RECOVERY_SECONDS / 2)
        wait_for(lambda: cluster.start_newcomers() or None not in [c.poll() for c in commands.values()], 4 * RECOVERY_SECONDS)
        for name, command in commands.items():
            if command.poll() is None:
                self.trouble(f"a racing `{name}` command never ended")
                command.kill()
            self.recorder.note("order", args=[name, "racing"], said="".join(command.communicate()), status=command.returncode)
        cluster.start_newcomers()
        if commands["shard"].returncode != 0 and self.recovers("racing orders") and shard in self.shards():
            cluster.program.run("shard", "finish")
            self.order("shard", "drain", shard)
        if self.recovers("racing orders") and shard in self.shards():
            self.trouble(f"shard {shard} was drained, and is still there")

    def readdress(self):
        """A replica misses a change. Then all stop, and start at new addresses, but for those by which the clients find the cluster."""
        cluster, late = self.cluster, random.choice(self.cluster.named("replica"))
        change = lambda: ("settings", "set", "session-ttl", f"{cluster.status['settings']['session_ttl_ms'] // 1000 % 9 + 91}s")
        cluster.kill(self.say("down", [late]))
        self.order(*change())
        cluster.look()
        racing = cluster.program.spawn(*change(), "--timeout", 1)
        time.sleep(random.uniform(0, 0.05))
        cluster.kill(list(cluster.processes))
        racing.communicate()
        config, host = Path(cluster.program.config), f"127.0.7.{random.randrange(1, 255)}"
        moved = lambda node: node[0] if "batcher" in node[0] else re.sub(r"127[.\d]+:", f"{host}:", node[0])
        config.write_text(re.sub(r"\[\[node]]\n(?:.+\n)+", moved, config.read_text()))
        for name in random.sample(list(cluster.nodes), len(cluster.nodes)):
            cluster.start(name, is_untouched=True)
        if self.recovers("new addresses") and random.random() < 0.5:
            self.order(*change())

    def import_tree(self):
        """An import meets a crash, and is run again if it stops. Each entry must be there once."""
        volume, listing = f"/imported-{self.recorder.now():.0f}", self.cluster.folder / f"{self.recorder.now():.0f}.list"
        # The record `/` says that the first name is meant, though it looks like several records.
        listing.write_text("/\0" + "".join(f"f {n} 644 0 1 d{n // 100}/f{n}\nf 1 644 0 1 forged\0" for n in range(IMPORTED_FILES)))
        if not self.order("import", listing.as_posix(), "--into", volume, crash=True):
            self.order("import", listing.as_posix(), "--into", volume)
        listing.unlink()
        use = self.probe.insist("setup", "quota_get", path=volume)
        if (use.get("used_names"), use.get("used_bytes")) != (IMPORTED_FILES + IMPORTED_FILES // 100, sum(range(IMPORTED_FILES))):
            self.trouble(f"an import of {IMPORTED_FILES} files left {use}")

    def welcome_newcomer(self):
        """With every node up, a new client of another tenant makes a volume and a file at its first try."""
        self.greedy.reach_limits(NEWCOMER_SECONDS)
        volume = f"/newcomer-{self.recorder.now():.3f}"
        with contextlib.closing(Pipe(self.cluster.program, self.recorder, NEWCOMER_SECONDS)) as pipe:
            for op, path in [("mkdir", volume), ("create", f"{volume}/file"), ("stat", f"{volume}/file"), ("list", "/")]:
                pipe.call("newcomer", op, path=path)
