"""Machines that were taken for dead and replaced, and that wake on one side of a partition.

A node with two live processes counts as a bad disk, so a column has at most Q - 1 of them and a shard one.
"""

import contextlib
import random
import shutil
import signal
import time
from dataclasses import replace

from faults import RECOVERY_SECONDS, Faults, linger
from history import grouped
from program import Pipe

TWIN_HOST = "127.0.9.1"
# The groups of the clients that stay on one side. A twin's group is its node's plus `TWIN_GROUPS`.
NEW_SIDE, OLD_SIDE, TWIN_GROUPS = 60001, 60002, 1000
CLIENTS = 0
OTHER_ROLES = ["leader", "proxy", "batcher", "unbatcher"]


class TwinFaults(Faults):
    def machine(self, with_every_role):
        """Nodes that freeze together: up to Q - 1 acceptors of some columns, and perhaps one node of every other role."""
        grid = self.cluster.status["grid"]
        columns = random.choice([grid["columns"], grid["columns"], [random.choice(grid["columns"])]])
        names = [name for column in columns for name in random.sample(column, random.randint(1, grid["write_quorum"] - 1))]
        if with_every_role:
            names += [random.choice(self.cluster.named(role)) for role in [*OTHER_ROLES, "replica"]]
        return list(dict.fromkeys(names))

    def old_side(self, frozen):
        """Who ends up beside the old machine: the acceptors that the new side can spare, and some of each other role."""
        cluster, grid = self.cluster, self.cluster.status["grid"]
        side = []
        for column in grid["columns"]:
            side += random.sample([name for name in column if name not in frozen], len(column) - grid["write_quorum"])
        shards = grouped(cluster.named("replica"), lambda name: cluster.nodes[name]["shard"]).values()
        for names in [*map(cluster.named, OTHER_ROLES), *shards]:
            if not set(names) & set(frozen):
                side.append(random.choice(names))
        return list(dict.fromkeys(side))

    def groups(self, names):
        return [self.cluster.uids[name] for name in names]

    def start_twin(self, name):
        cluster, data = self.cluster, self.cluster.folder / f"{name}.twin"
        source = random.choice([None, cluster.folder / name, cluster.folder / f"{name}.image"])
        shutil.copytree(source, data) if source and source.exists() else data.mkdir()
        self.say(f"start a second process on a copy of {source and source.name}", [name])
        cluster.hand_over(name, data)
        return cluster.launch(name, data, cluster.uids[name] + TWIN_GROUPS, *self.twin_addresses(name))

    def twin_addresses(self, name):
        address, http = (f"{TWIN_HOST}:{self.cluster.nodes[name][key].split(':')[1]}" for key in ("address", "http"))
        return ["--listen", address, "--http-listen", http]

    def to_twins(self, twins, callers):
        return [self.cluster.firewall.redirect(callers, self.cluster.nodes[name]["address"], TWIN_HOST) for name in twins]

    def divide(self, frozen, beside, twins, is_cut=True):
        """Each side finds its own process at a twin's address. The usual clients reach both sides."""
        firewall, old = self.cluster.firewall, self.groups(frozen + beside)
        new = [group for group in self.cluster.uids.values() if group not in old] + [group + TWIN_GROUPS for group in self.groups(twins)]
        refusal = random.choice(["drop", "meta l4proto tcp reject with tcp reset"])
        firewall.apply(firewall.between([*old, OLD_SIDE], [*new, NEW_SIDE], refusal) * is_cut, self.to_twins(twins, [*new, NEW_SIDE, CLIENTS]))

    def partition_and_wake(self, frozen, beside, twins=()):
        """Clients of their own work on each side. Then nodes restart or change sides, an epoch ends, or the partition heals."""
        cluster = self.cluster
        new_side, old_side = (replace(cluster.program, group=group) for group in (NEW_SIDE, OLD_SIDE))
        others = [name for name in cluster.processes if name not in frozen]

        def restart_one():
            name = random.choice([name for name in cluster.processes if {"leader", "acceptor"} & set(cluster.roles[name])])
            cluster.kill(self.say("restart", [name]))
            cluster.start(name, is_untouched=True)

        def change_sides():
            self.divide(frozen, self.say("beside the old machine", random.sample(others, len(others) // 2)), twins)

        def end_epoch():
            said = random.choice([new_side, old_side]).run("settings", "set", "session-ttl", f"{random.randint(90, 99)}s", "--timeout", 2)
            self.say(f"changing a setting ended with {said.returncode}", [])

        def heal():
            self.divide(self.say("heal while the old processes live", frozen), beside, twins, is_cut=False)

        self.divide(frozen, beside, twins)
        with self.clients.more(new_side), self.clients.more(old_side):
            with contextlib.closing(Pipe(new_side, self.recorder, 5)) as pipe:
                self.say("a write on the new side", pipe.call("setup", "open_session"))
            linger()
            cluster.send(self.say("wake", frozen), signal.SIGCONT)
            time.sleep(random.uniform(2, 6))
            for step in random.choices([restart_one, change_sides, end_epoch, heal], k=random.randrange(6)):
                step()
                linger()

    def replaced_host_wakes(self):
        """A new machine takes over a frozen one's addresses, with empty folders or copies. In the end either one is switched off."""
        cluster, firewall = self.cluster, self.cluster.firewall
        frozen = self.say("freeze", self.machine(with_every_role=random.random() < 0.5))
        beside = self.say("beside the old machine", self.old_side(frozen))
        others = [name for name in cluster.nodes if name not in frozen]
        twin_groups = [group + TWIN_GROUPS for group in self.groups(frozen)]
        cluster.send(frozen, signal.SIGSTOP)
        everybody = [*self.groups(others), *twin_groups, CLIENTS]
        firewall.apply(firewall.between(self.groups(frozen), everybody, "drop"), self.to_twins(frozen, everybody))
        twins = {name: self.start_twin(name) for name in frozen}
        if random.random() < 0.2:
            linger()
        elif not cluster.wait_until_whole(RECOVERY_SECONDS):
            self.trouble(f"the new processes of {frozen} did not catch up: {self.waiting()}", "catches up by itself")
        self.partition_and_wake(frozen, beside, twins)
        self.keep_one_machine(twins, keeps_new=random.random() < 0.6)

    def keep_one_machine(self, twins, keeps_new):
        cluster = self.cluster
        self.say(f"keep the {'new' if keeps_new else 'old'} machine", list(twins))
        for name, twin in twins.items():
            if twin.poll() is not None:
                self.trouble(f"the second process of {name} ended by itself with status {twin.returncode}", "no crash")
            twin.kill()
            twin.wait()
        if keeps_new:
            cluster.kill(list(twins))
        cluster.firewall.apply()
        for name in twins:
            if keeps_new:
                cluster.wipe(name)
                shutil.copytree(cluster.folder / f"{name}.twin", cluster.folder / name, dirs_exist_ok=True)
                cluster.start(name)
            shutil.rmtree(cluster.folder / f"{name}.twin")
        # An old process counts as a bad disk until it has heard that it was replaced, and has caught up.
        time.sleep(2)

    def removed_member_wakes(self):
        """An acceptor freezes and is replaced by a new member. It wakes among nodes that were frozen too, and missed the change."""
        cluster = self.cluster
        old = random.choice(sum(cluster.status["grid"]["columns"], []))
        frozen = self.say("freeze", [old, *(random.choice(cluster.named(role)) for role in OTHER_ROLES)])
        beside = self.say("beside the old machine", self.old_side(frozen))
        cluster.send(frozen, signal.SIGSTOP)
        cluster.firewall.apply(cluster.firewall.between(self.groups(frozen), [*self.groups(cluster.nodes.keys() - frozen), CLIENTS], "drop"))
        self.order("member", "replace", old)
        self.partition_and_wake(frozen, beside)
        cluster.firewall.apply()
