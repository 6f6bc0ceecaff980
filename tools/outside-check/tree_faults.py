"""Faults for spread volumes, sidecars and slow machines."""

import random
import signal
import time

from cluster import wait_for
from faults import RECOVERY_SECONDS, linger
from history import grouped
from operator_faults import OperatorFaults

# An undecided transaction is aborted after a second, so a longer freeze makes late votes.
LONG_FREEZE_SECONDS = 1.5


class TreeFaults(OperatorFaults):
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
