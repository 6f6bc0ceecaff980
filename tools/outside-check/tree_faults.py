"""Faults for spread volumes, sidecars and slow machines."""

import contextlib
import random
import signal
import time

from cluster import wait_for
from faults import RECOVERY_SECONDS, linger
from history import DOUBTS, grouped
from operator_faults import OperatorFaults
from program import Pipe
from tree import scattered

# An undecided transaction is aborted after a second, so a longer freeze makes late votes.
LONG_FREEZE_SECONDS = 1.5
SLOW_SYNCS_MS = [40, 120, 240, 400, 700, 1100]
SLOW_MOVE_SECONDS = 30


class TreeFaults(OperatorFaults):
    sync_delays = None

    def during_split(self, fault):
        """Strikes while `gridlog split` is moving the names of one of the largest directories."""
        name = str(random.randrange(10, 100))
        command = self.cluster.program.spawn("split", random.choice(self.places.kept), "--at", name, "--timeout", RECOVERY_SECONDS)
        time.sleep(random.uniform(0.01, 0.1))
        self.recorder.note("interrupted", command="split", was_running=command.poll() is None)
        fault()
        command.communicate()

    def kill_shard_in_transfer(self):
        """One side of the transfers under way dies. Its first replica back has an old, empty or damaged disk."""
        def fault():
            first, *rest = names = self.say("kill", self.a_shard())
            self.cluster.kill(names)
            self.spoil(first)
            self.cluster.start(first)
            linger()
            for name in rest:
                self.cluster.start(name)
        self.during_split(fault)

    def freeze_shard_in_transfer(self):
        def fault():
            names = self.say("pause", self.a_shard())
            self.cluster.send(names, signal.SIGSTOP)
            time.sleep(random.uniform(0.5, 1.5) * LONG_FREEZE_SECONDS)
            self.cluster.send(names, signal.SIGCONT)
        self.during_split(fault)

    def kill_all_in_transfer(self):
        self.during_split(self.kill_all)

    def freeze_planner(self):
        """The planner runs on the leader. It wakes in the middle of a move that its successor has overtaken."""
        self.during_split(self.pause_leader)

    def move_on_slow_syncs(self):
        """While every acceptor's syncs are slow, a large directory is renamed to another volume and then split. It must arrive whole, or stay whole."""
        self.sync_delays = self.sync_delays or random.sample(SLOW_SYNCS_MS, len(SLOW_SYNCS_MS))
        cluster, delay_ms = self.cluster, self.sync_delays.pop()
        source, target = (f"{volume}/once-large-{self.recorder.now():.0f}" for volume in random.sample(self.places.volumes, 2))
        paths = [f"{source}/{scattered(n, 200)}" for n in range(random.choice([40, 200, 500]))]
        self.probe.insist("setup", "mkdir", path=source)
        for path in paths:
            self.probe.insist("setup", "create", path=path)
        entries = lambda path: self.probe.insist("setup", "list", path=path, limit=1000).get("entries")
        before = entries(source)
        with cluster.hooks.ordering(self.say(f"syncs of {delay_ms} ms", cluster.named("acceptor")), sync_delay_us=delay_ms * 1000):
            linger()
            with contextlib.closing(Pipe(cluster.program, self.recorder, SLOW_MOVE_SECONDS)) as pipe:
                renamed = pipe.call("setup", "rename", **{"from": source, "to": target})
            split = cluster.program.run("split", target if renamed["ok"] else source, "--at", "8", "--timeout", SLOW_MOVE_SECONDS)
        self.recorder.note("slow-move", delay_ms=delay_ms, files=len(before), renamed=renamed, split=split.returncode)
        if not renamed["ok"] or split.returncode != 0:
            self.trouble(f"with syncs of {delay_ms} ms, a rename of {len(before)} files gave {renamed}, and a split said: {split.stderr}",
                         "moves large directories on slow disks")
        # A rename that is in doubt may yet take effect, and so the source is looked at again.
        while (places := [entries(source), entries(target)])[0] != entries(source):
            pass
        allowed = [[None, before]] * (renamed["ok"] or renamed["error"] in DOUBTS) + [[before, None]] * (not renamed["ok"])
        if places not in allowed:
            self.trouble(f"a rename of {source} gave {renamed}, and left {[place and len(place) for place in places]} of {len(before)} files", "directories move whole")

    def stutter(self):
        """A node of each role keeps stalling, too briefly to be taken for dead."""
        names = self.say("stutter", [self.leader(), *(random.choice(self.cluster.named(r)) for r in ("proxy", "acceptor", "replica"))])
        for name in random.choices(names, k=80):
            self.cluster.send([name], signal.SIGSTOP)
            time.sleep(random.uniform(0.01, 0.06))
            self.cluster.send([name], signal.SIGCONT)

    def hedge_to_laggard(self):
        """Reads are late at one replica of each shard, while another hears them but not the log."""
        cluster = self.cluster
        by_shard = grouped(cluster.named("replica"), lambda name: cluster.nodes[name]["shard"])
        for _ in range(20):
            late, lagging = zip(*(random.sample(names, 2) for names in by_shard.values()))
            if cluster.can_cut:
                cluster.cut([name for role in ("proxy", "acceptor", "replica") for name in cluster.named(role)], lagging)
            cluster.send(late, signal.SIGSTOP)
            time.sleep(random.uniform(0.03, 0.1))
            cluster.send(late, signal.SIGCONT)
            cluster.heal()
            time.sleep(0.2)

    def sidecars(self):
        """One or all of them, once clients are using them."""
        names = self.cluster.named("sidecar")
        admitted = lambda: sum(self.cluster.look()[name].get("counts", {}).get("writes_admitted", 0) for name in names)
        before = admitted()
        if not wait_for(lambda: admitted() > before, RECOVERY_SECONDS):
            self.trouble(f"no client went back to a sidecar in {RECOVERY_SECONDS} s")
        return random.choice([names, [random.choice(names)]])

    def kill_sidecars(self):
        names = self.sidecars()
        self.cluster.kill(self.say("kill and wipe", names))
        self.must_serve(names)
        for name in names:
            self.cluster.wipe(name)
            self.cluster.start(name)

    def freeze_sidecars(self):
        """They wake with writes that their clients have since sent elsewhere, or given up."""
        names = self.say("pause", self.sidecars())
        self.cluster.send(names, signal.SIGSTOP)
        self.must_serve(names)
        linger()
        self.cluster.send(names, signal.SIGCONT)

    def cut_off_sidecars(self):
        """Their clients still reach them, by the Unix socket."""
        if self.cluster.can_cut:
            names = self.say("cut off", self.sidecars())
            rest = [name for name in self.cluster.nodes if name not in names]
            self.cluster.cut(names, rest)
            self.cluster.cut(rest, names)
            self.must_serve(names)
            linger()
            self.cluster.heal()
